# The record was lost with a minority of disks

**Found by** an independent test of the clients, and by reading the manual's own limits.

**How it showed.** With 1% of datagrams lost, a leader's disk took the last 57 s of the record with it, where 10 s is promised. And after each of a zone's machines
had been replaced in turn, the older record was gone, though a majority had never been lost.

**Cause.** A copy moved one piece for each round trip and repeated nothing, so one lost datagram stopped it for 10 s. And an agent copied only what the others had written
themselves, so a new agent never got the copies of a disk that had gone.

**Fix.** A question is answered with up to 16 pieces, each of which says where it belongs, and is repeated until it is answered. Rounds are 2 s apart, and copies are synced.
Each agent also walks through the others' copies, and fetches every file that none of its own starts with. `RecordBehind` shows one that is catching up.

**Options.**

| Option | Why not |
|---|---|
| One large reply, which the link cuts up | It arrives only if every part does, so it fails where it is needed |
| Give a new agent its own old files back | With five agents, one may stay dead while the rest are replaced |
| A folder for each peer's copies | Each generation of disks would multiply the files |

A wrong guess was that each file could be fetched exactly once. An original and a peer's copy of it can arrive at the same time, into two files. That costs a day's file and no answer.

**A bug that the fix caused.** An independent test of it replaced a disk on links of 256 kbit/s. Heartbeats waited behind 16 pieces, the leader was deposed, and relays fell back.
Answers now start at one piece, and grow only while the time between two pieces shows that they take the link for under 40 ms (`TestACopyLeavesRoomForHeartbeatsOnANarrowLink`).
Timing a whole answer, and halving on a loss, was tried first: jitter and loss then looked like a narrow link, and 150 KB took over a minute.

**Cost.** Four more small datagrams for each agent every 2 s, and a sync of each copy that has grown every 10 s.

**Tests.** `TestALostDiskCostsTheRecordTenSecondsOnABadLink`, `TestTheRecordOutlivesEveryMachineIfTheyGoInTurn`, and `TestEveryAgentComesToHoldEachFile`. Copies no longer go on beside an earlier release: see `TestAPeerOfAnotherVersionIsRefusedByNameAndAForgeryIsNot`.
