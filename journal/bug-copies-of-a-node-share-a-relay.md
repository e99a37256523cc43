# Copies of a node shared its relay

Left open by [an earlier fix](bug-old-node-moves-a-relay.md), and found by independent tests and a second reader. Four tests had been marked as open.

## How it showed

1. One folder was started twice. Both copies got grants in turn, and each moved the relay.
2. A moved node's old copy got no grant, but kept the relay's only connection. A fast trip stayed unmet.
3. A log was lost just after a standby had been removed, of which the first node had never heard. The standby moved a relay that the new log had confirmed.
4. A standby that was removed and added elsewhere had the same count of moves as its old copy.

## Cause

Each part forgot a process as soon as another had replaced it: the link its last boot (1), and `deploy` a removed standby (3, 4). And nothing told a copy that it had been replaced (2).

## Fix

**What has been replaced is remembered.** No single rule covers all four, since the three parts know different things.

- **The link remembers replaced boots.** One that speaks again proves that two run. Every agent then keeps to the higher boot, so an election changes nothing. It turns back only once the higher
  has ignored three probes. Before any such turn it stops passing grants on, and waits out the rights and leases that it has passed.
- **A new copy waits out an old one's moves.** Its first word passes for a restart, so the leader tells each new boot how long the unanswered moves of earlier ones can still land.
  A node waits for that only if it is not in its last life's place, and the leader leaves it out if those moves go where it wants the relay now. So a reboot delays no order that was under way.
- **An API answers the presence of a process that runs a node twice.** A node that is told so, and has had no grant for 7 s, hangs up until its next grant. That serves the losing copy of 1 too.
- **Removing a standby counts as a move,** which the deployment and the agents' folders keep. One that is added again goes on from that count. A new log's leader sees it there, and has the first node wait 20 s.

| Option | Why not |
|---|---|
| The newer boot always wins | An agent that restarts meets both in any order, so each election could change the copy. The idle one has seen the other's moves, and reports a person |
| Any node that hears no leader hangs up, as one with a twin does | A node that is only cut off would stop watching for people, and the record would have a gap for each outage |
| The agents tell the old copy | They do not send to its address, and its keys should be revoked. Only the API hears it |
| A copy that hangs up forgets what it saw, as in a new stint | A forged or mistaken word would then make a node forget a real person |
| Every new log waits 20 s | Each first installation and each lost log would pay for it, where no standby ever was |

None of these was built.

The model showed that the link's wait alone is too little: a copy that is met, left and met again has outlived the link's note of the other's right. The leader's account covers that.

At first that wait put off the one for a write that a converter may hold, which starts with a reading. `TestANodeThatRestartsWaitsForTheMoveThatItRemembers` showed it. The node now reads at once.

## Three faults of that fix

An independent test found them, and 08fc99c9 had none of them in the same scripts.

- **The agents kept to a copy that could not reach its relays.** They turned only from a silent one, and the sound copy hung up. Up to 5 of 9 reclosers still reclosed a minute after the order, where 08fc99c9 had none.
  A boot that has not read its relay for 10 s now ranks below any other. If neither can, they take turns. Each new leader must find that out again, so an election can cost another 10 s (`TestTheOtherCopyServesIfOneCannotReachTheRelay`).
- **A cold spare that had run once did not wait.** Its memory named its own place, so it took the frozen server's moves for those of its own last life. The leader now says where the node ran that got them
  (`TestASpareThatHasRunBeforeWaitsOutAFrozenCopysMove`). To have every new boot wait was tried first, as it removes a state. It put a plain restart's next move off by up to 5 s.
- **On a metered link the idle copy kept taking the relay's connection.** The API hears of two copies only after half an hour there. An agent now tells each boot that it refuses, in the challenge that it sends to that boot's address.
  The copy hangs up at once if that agent is its leader, and otherwise as on the API's word (`TestTheCopyThatItsAgentsRefuseHangsUp`).

An independent test then found a copy that could read its relay, and whose controls were refused. It was kept for good. A move that has failed for 10 s now makes a copy unfit too, by the test that ends a stint.

## What is left

Only a leader learns that a copy cannot reach its relay. A later test had 3 to 6 of 18 reclosers reclose for 9.5 s after an election, where 08fc99c9 took 1 s (`TestANewLeaderKeepsToTheCopyThatCanReachTheRelay`, marked as open).
No fix has been tried. The next is for a node to say in each header that it has long been unable to read, so that every agent ranks it low.

The same test saw the idle copy redial about every 25 s, for minutes after a modem outage of 20 s, in 2 of 5 runs with answers of 0.8 s. It did not with answers of 0.1 s, or with no outage. That has not been traced.

A new leader does not know its predecessor's moves. If the first copy is frozen with one, the second starts, the leader is replaced and the order is turned round, all within that right, the first can still make it.
Every node that has rebooted would have to wait 20 s after each election to close that. Test, marked as open: `TestACopyWaitsOutTheMoveThatAnEarlierLeaderGaveAFrozenOne`.

## Cost

- If the copy that serves is stopped, the other took over after 6.6 s in virtual time. On real processes a fast trip then took 10.7 s, where it had taken 1.5 s. A right that the first has just been given adds up to 5 s, or 20 s on slow links.
  The other may then show a person, having seen moves that were not its own.
- The old copy hangs up only with the alarm: within about 30 s, or 45 minutes on a metered link, and only if it reaches an API. A site's old copy does not hang up.
- A relay that once had a standby is not read for 20 s after a lost log, however long ago that was. That delays a fast trip then.
- A node that has just rebooted or moved waits up to 5 s if its last life left a move unanswered, and the order has been turned round since.
- A grant is two bytes longer if it is sent in full, and a send makes one more comparison.

## On real processes

One run of each, on a busy machine, with reclosers that keep only their newest connection.

| | 81497b17 | With the fix |
|---|---|---|
| Six orders, 35 s after a folder that dials out was started twice | Three took 6 to 19 s, and three failed | Each took about 1 s |
| A moved node's old copy last dialled, in 50 s | After 48 s | After 25 s |

## Tests

Those in `protocol/copies_test.go`, `link/copies_test.go` and `systemtest/upkeep/old_copies_test.go`. The models are `copies` and `rights`.
The marked test of 1 gave both copies every datagram, which no network does. It now has them dial out, in both orders of their boots, and restarts the agents. That of 3 now gives the agents the folder that `deploy` writes.

One seed in 17 of the search starts a second copy while a node is cut off. That copy only speaks on the link, so the search tries a boot's return, and not two writers. With no turn back to the lower boot, 9 of the first 61 such seeds failed. It does not draw the hang-up, which needs the real API, nor a removed standby's count.
