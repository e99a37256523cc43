# Six sweeps, and what each failing seed was

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 2f9a532 | 110000000 | 40,000 | 3 |
| 2c5b8b6 | 110040000 | 15,000 | 0 |
| b742ebd | 110055000 | 12,500 | 1 |
| 1148a79 | 110067500 | 22,500 | 5 |
| febebc6 | 110090000 | 27,500 | 2 |
| ffe515e | 110117500 | 95,000 | 16 |

## Passing now

- **110021146:** the test bed's operator [kept a bad network](bug-starter-kept-a-bad-network.md).
- **110034934:** a metered relay was refused a lease for a trip that spanned a pause, and was not asked again.
- **110083895:** an island was followed late. The seed passes at 32302ae4; we did not trace it.
- **110129382 and 110175805:** "a copy of an old datagram has moved the route". The simulator was wrong. An operator's desk that is made deaf drops datagrams, which the simulator took for read, and copied at once. No node can tell such a copy from its original, so it now waits like that of any unread datagram (`TestACopyOfAnUnreadDatagramIsKeptBack`).
  We first suspected `Summon`, since both seeds pass at 1148a79. But no zone is begun in the shrunk case. 110208825 has the same message, and was not replayed.
- **Restarting inverters:** [110112026 and 110119026](bug-recanting-is-overtaken.md) broke P1 for 5 ms. 110189826 shrinks to the same failure, and broke it for 105 ms, by 2 A.

Nine seeds have no kept case: 110083895, 110163624, 110170553, 110175805, 110176078, 110208825 and, from later sweeps, 770014166, 770045808 and 880008869.
Each was drawn again by a build at which it failed, and failed there. That scenario passes now.

## Open

Shrunk cases are in `internal/testbed/search/testdata/open`. Only the first cause has been traced.

**An island that [forms as it is withdrawn](bug-island-forms-as-it-is-withdrawn.md):** 110028603.

**Metered nodes behind NAT** ([since fixed](bug-metered-node-is-found-late.md)). Nine seeds broke convergence, or left an island unfollowed: 110071649, 110073560, 110080918, 110083700, 110107802, 110123077, 110128485, 110144878 and 110058493.
Each has such nodes, and agents that were cut off or lost their disks. We ran the first three with only NAT and with only metering, and all then passed.
110163624, 110170553 and 110176078 have such nodes too, and pass without NAT. We did not shrink them.
Our guess is that the leader has no route to the node, which tries only one peer every 4.6 s.

**A late move of such a relay** ([since fixed](bug-metered-node-is-found-late.md)). In 110142889 one takes over 500 ms, 5 s after every agent has restarted. It needs both NAT and metering, so the cause may be the same.

**A deaf leader on metered links** ([since fixed](bug-metered-node-is-found-late.md)). In 110161450 each leader stops hearing the field for good. Others are elected, but the checker never counts the zones as healed. It does without metering. We do not know whether the product or the checker is wrong.
The shrinker turned the cut into a full one, which fails for the plain reason that it never ends. The kept case has the drawn cut.

**Fast trip after late writes** ([since fixed](bug-reclosing-beside-a-person.md)). In 110131798, writes to three relays of a feeder land late, after an order for fast trip has been taken back. Fast trip is ordered again 21 s later, and the head relay still recloses after 5 s.
The feeder does not log that it is in fast trip.

**Fast trip after local control** ([since fixed](bug-reclosing-beside-a-person.md)). In 110156222 a person takes a relay while its feeder enters fast trip. Its connection drops as it is given back, and the head relay still recloses 5 s later.

**An island amid faults** ([the checker's bug](bug-checker-forgets-the-top-of-a-ladder.md)). In 110165228 an island is asked for 0.5 s after the head relay has tripped, and one relay has not moved 500 ms later. No node or link fails.
