# A relay that could not hear passed for heard

**Found by** a reading of the audit's excuses. The audit had once failed on three cases, and been [relaxed](audit.md#its-own-false-alarms).

| Case | The product | The audit now |
|---|---|---|
| A relay is heard, but cannot hear | Any report ended its silence, even one that answered no grant. So as it told of its fallback it was shown as heard for 0.3 s, and assigned a lease. That was seen on real processes | Wants it shown as silent |
| A relay can be read, but not written | Shows it as `unwritable`. Its group is true, so it is not stale | Wants that, in `unwritable shown` |
| A pickup meets a move | Answers throughout: `TestARelayIsNotSilentThroughAPickupThatMeetsItsMove` | Excuses no silence in a pickup |

**Fix.** Only a report that answers a newer grant restarts the time for which a relay has owed an answer. What it says is still taken in.

**Test.** `TestARelayThatCannotHearStaysSilent`. The audit's own run had missed so short a spell.

**Cost.** None is known.
