# Rare stalls, and leaders that pause

**Problem.** [Real one-core machines](larkspur-on-90-machines.md) had 4 to 21 needless elections a minute for each 100 zones. The aim is one. Followers gave a calm leader about 15 ms.
Those runs' histories show 43 stalls of an agents' machine that lasted 50 ms or more. The longest were 96, 99 and 116 ms. Most elections fell beside shorter ones, which are not recorded.

**In virtual time** each agent of 12 zones stalls twice a minute, for 15 ms and an exponential draw with a mean of 20 more. That is somewhat worse than the real machines.
Elections are of three seeds of 120 s, which no design was tuned on. The other columns are the p99 of a save in ms, with every leader struck each 2 s.

| Design | Needless elections | A minute for 100 zones | Process killed | Machine lost |
|---|---|---|---|---|
| f361695 | 20 | 28 | 62 | 62 |
| Every stall is remembered, and halves in an hour (`rare-stalls-long-memory.patch`, on the commit that adds it) | 9 | 12 | 60 | 62 |
| A grace of 100 ms for every silence. This is the next design where nothing bounces, and was not run apart | 1 | 1.4 | 163 | 163 |
| **That grace, unless a probe bounces** | 1 | 1.4 | 61 | 163 |

Memory cannot reach the aim, because each stall that is the worst so far costs an election. A stalled virtual machine and one without power look alike, so waiting for one means waiting for the other.
**That is the price: a lost machine costs 100 ms more.** A process or a node that has ended is told apart by its machine, which refuses the probe.

A kill in `sim` used to be silent. It now bounces, as a kill of a real process always has, and "machine lost" is a kill with a partition. On real processes with a port each, the p99 of a save under kills was 72 ms before and 66 after, in one run each.
On 30 feeders in `sim`, the p99 of `feeder-kill` went from 83 to 86 down to 76 to 78, and those of `storm-kill` and `slow-leader` did not change.

With 764 real processes on six cores and an order every 2 s, two runs of 10 s had 3 and 2 needless elections before, and none after. On one core, where a feeder takes 2 s, they had 9 and 3 before, and one run had 9 after.

Kernels ration ICMP, by default to about one a second for each receiver after a burst of six. Loopback has no such limit, so a machine on which many agents' processes end at once was not measured. Under `serve` one refusal serves all.

**A wrong guess.** I first sent the first probe at once however late the leader had been, so that it would bounce sooner. Together with frequent calls to [count](bad-links.md), that overfilled a link of 256 kbit/s among five agents.

## Leaders that pause

With every leader paused for 300 ms in each 2 s, the followers took each pause for lateness and waited the next one out. The p99 of `switching` on those 12 zones was 291 ms, and is now 148.
A stall that may have been longer than any wait earns no patience, as in `any-majority-pauses.patch`, but only if it outlasted the grace too. Two such stalls within 10 s end the grace.
What is left of the p99 is the first pauses, which still get it.

**Tests.** `TestRareStallsCostNoElection`, `TestLeadersThatKeepPausingAreNotWaitedFor`, `TestALeaderWhoseDatagramsBounceGetsNoGrace`, `TestFalseBouncesDeposeNoLeaderThatAnswers`,
`TestADatagramForAnAgentThatHasEndedBounces` and `TestRefusalsCostNoDatagramForTheLiving`.
