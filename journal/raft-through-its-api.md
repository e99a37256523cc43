# Driving Raft through its API

**Problem.** The replica fed Raft two messages that no peer had sent, and ended a term by starting Raft again. Its role was spread over four fields.

**A term's first epoch.** Raft sends a new leader's empty entry, and nothing more until that is answered. Forged answers to a heartbeat made it send the first epoch too. It has no call for that.

| `storm-kill` in `sim`, 30 feeders, median / p99 in ms of `all` that met a kill | |
|---|---|
| Forged answers | 58 / 67 |
| Nothing in their place | 63 / 72 |
| The epoch is added to Raft's own opening message | 59 / 67 |

The last was taken. It changes a message on its way out, to one that Raft could have sent from the same log. Every answer is real.

**A promised base** is now put in Raft's storage, and Raft starts from that.

**Handing over** uses `TransferLeader`. In the story of a full disk the heir leads 6 ms after the leader gives up, where it took 38, or 25 with today's detector.
Raft tells the heir once, so the call is repeated. The term ends after one repeat and two round trips in any case, since its coordinator has stopped.
That end, and that of a leader with no majority, still start Raft again: it has no call to step down without an heir. The followers are still told the heir first,
or a worse one could win after the heir's campaign is lost.

**One role** replaces the four fields, and 150 seeds' digests were the same before and after. They missed one mistake: the role was changed before a question that read it,
so an agent that gave its log up took it for a stranger's. `TestALogThatWasBegunTooLowWithoutTheFieldIsBegunAgain` caught that.

**Code for older releases' nodes** went at the same time, since they refuse today's datagrams. One flag, which said that a leader answers calls, had come to mean also that the site is a switch.
Without it a plain tie waited for a leader for ever. The search found that in one of 600 seeds, and so did `TestARolloutWithholdsTransfers`. The site now asks itself whether it is a switch.

**Tests.** `TestATermsFirstEpochGoesWithItsEmptyEntry`, `TestALeaderThatCannotWriteHasAnHeirWithinAFewHops`, `TestAHandoverIsRepeated` and `TestATermEndsThoughItsHeirHasDied`.
