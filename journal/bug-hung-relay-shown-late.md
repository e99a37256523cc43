# A relay whose link hung was shown as sound for up to 5.3 s

**How it showed.** On real processes, a DNP3 relay whose packets were dropped was still shown in fast trip 3.6 s later. P7 says about 3 s.

**Cause.** A node calls its relay silent once a reading has taken 2 s. So the true bound was those 2 s, plus the time to the next reading, plus the time until the leader asked, since only then did the node say so.
That suits a relay that is read every second, and the tests had only such relays. Others were read less often:

| Relay | Between readings | Longest seen, in virtual time |
|---|---|---|
| In a mode, having moved, once the change is some seconds old | 1 s | 3.1 s |
| With no lease, resting on its process's beat since normal | 2 s | 4.3 s |
| With no lease, in a process of its own | 3 s | 5.3 s |

A short timeout hides this, since the gateway then reports the failure by itself. A direct DNP3 relay has 3 s, and when packets are dropped the next reading waits 3 s more for a connection.
My first two reproductions showed nothing: one had leased relays, and in the other the new connection was made at once.

**Options.**

| Option | Verdict |
|---|---|
| Give up on a reading sooner if the last one is old | A relay may take a second over each of two requests, so a sound one would be called silent |
| Read every relay once a second | Most have a short timeout, and would pay for nothing |
| Have the gateway watch its own polls | A relay that sends events is not polled there |
| **Read a relay with a long timeout 1.1 s after its last answer, and report an overdue reading unasked** | Chosen. The longest is now 3.11 s |

The tenth of a second keeps these readings from doubling a leader's polls in a mode. The leader takes the node's word at once, where it used to wait out 0.3 s or more from its own question.

**Cost.** An idle relay of that kind is read about once a second in normal, where it was read every 2 or 3 s. Quiet relays and those behind a front end are as they were.
At 276 bytes a reading with TLS, and a round trip of 120 ms, that is 590 MB a month on a cellular link, where it was 240 to 360. In a mode it was [644 already](quiet-relays.md). These are sums. [`deploy`](sizing.md) counts the readings in a machine's traffic.

The rule only says when a relay is shown as silent, and no safety rests on it, so it has no model. The simulator's relays do not have a long timeout. With the rule forced on for all of them, 600 seeds passed, and so did the protocol's tests of slow reclosers.

**Test.** `TestARelayThatHangsIsNoticedInAboutThreeSeconds`.
