# Making the search find things

**Problem.** A search that passes proves little until it is known to fail. We planted 20 bugs and changed the
search until it found them. [Simulation](../docs/simulation.md#planted-bugs) has today's list.

## Shape

Short runs on small grids take about 80 ms each, so 100,000 fit in minutes. Planning is shared by 25
seeds at a time. Each run has only a few kinds of failure, since with all kinds at once a zone spends the
run without a leader, and nothing is switched. Lengths are drawn evenly in the logarithm, from 1 ms to 18 s.

## What the planted bugs taught

The first test accepted any failure, and 18 of 20 passed it. Three of those were accidents: the bug
shifted the timing, and an unrelated promise broke. The test now names the promise that must break, and
replays the seed without the bug.

| Missed in 3,000 to 4,000 seeds | What it takes | Added |
|---|---|---|
| Skipping the stagger | Leases out of step, and a pickup at the deadline | Relays cut off in turn, under faults |
| Trusting a promise that is about to lapse | A site cut off for 13 s, and its relays just before the end | That sequence found it once in 14,000 seeds. Stalling every disk instead, so that leases are renewed but no epoch is certified, finds it at once. |
| Obeying an older grant | Jitter small enough to keep the leader, and quick retargeting | Jitter of 5 to 80 ms with a burst of churn |
| Renewing without a majority | A leader that reaches its relays but not its fellows | A new partition, `agents_only` |

Two bugs were at first replaced, not found: a restarted transfer that reports a cap of 0, and no allowance for
drift between clocks. [Aims and invariants](aims-and-invariants.md) tells how they were found in the end.

The stalled disks failed 1% of seeds without any bug: a write that began under a 12 s delay kept it after
the heal, so the healed phase was not healed. A heal now ends the write under way too.

Two recovery bugs made agents flood each other, and one search took 7 minutes. A run now fails at a
million datagrams.

## What it found

No run broke P1, P2, P3 or P5. Four faults cost time:

| Fault | Seen as | Fix |
|---|---|---|
| A flapping relay rested for 10 s | Not converged 10 s after a bad network | 5 s |
| Election waits came from round trips that no longer held | No leader for 11 s on a 0.1 ms network | Time them from the present round trip |
| A relay did not report the end of its dwell time | A move down took 535 ms | It does |
| One round trip measured across a pause | A new leader asked a site once, and not again for 20 s | The wait is at most 2 s |

The last appeared once in 12,000 seeds.

The search and the shipped scenarios also found four false alarms in the checker: one-way cuts that overlap, dwell times, a group
changed after the fault was gone, and a relay that crosses from above the oracle's group to below it.

Failing seeds were first kept as numbers. The next change to the draw made them other scenarios, so they are
kept as files.
