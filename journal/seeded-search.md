# Making the search find things

**Problem.** A search that passes proves little until it is known to fail. We planted 20 bugs and changed the
search until it found them. `planted/` has today's list.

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

## What a seed draws

These shares were counted over 20,000 seeds, and stood in the manual at cc2ab66. They say what a scenario asks for, which its run may not bring about.

| What a seed draws | Share |
|---|---|
| A standing order | 19.3% |
| A crew that goes from one API to another | 7.8% |
| Gateways behind NAT | 7.7% |
| Metered links | 7.7% |
| An agent away for long enough to be logged out | 5.0% |
| A link that stays cut, slow or lossy | 3.8% |
| Ties that come and go on a fire day | 3.6% |
| Silent relays under an order for fast trip, so that the others take side steps | 2.0% |

## The hardest planted bugs

| Bug | Name | Caught by |
|---|---|---|
| A fallback passes for a selection of the default | `fallback-passes-for-a-selection` | P1 or `Early`, once in several thousand seeds |
| A permit without a usable stamp | `permit-without-a-stamp` | P1 |
| A permit while leases are out of order | `permit-with-leases-out-of-order` | Lease order |
| An earliest deadline counted from a report's arrival | `earliest-from-arrival` | The invariants |
| No allowance for drift between two clocks | `no-allowance-for-drift` | The invariants |
| A restarted tie reports itself open | `restarted-tie-reports-itself-open` | Permits |
| A leader names an older epoch to a relay that is ahead of it | `older-epoch-to-a-relay-ahead` | P3 |
| A restarted relay takes up an epoch before its first grant | `epoch-before-the-first-grant` | P3 |
| A node answers a grant without reading its device | `answer-without-reading` | `Stale` |
| A leader takes in a relay's report from an earlier term | `report-from-an-earlier-term` | P1 or `Unforeseen` |

## Sweeps

The first and last rows are of commit 6f7b20d, on virtual machines of 8 cores whose speeds differ by up to a factor of 2. The second is of 36cfe9b.

| What | Figure | Command |
|---|---|---|
| 200,000 seeds, and 10,000 of each operation | 2,320 and 1,190 simulated hours, in 2.5 minutes on 400 cores | `epochrelay search --seed 76000000 --seeds 200000 --most-failures 0`, and the same with `--operation` |
| Planted bugs that the search finds | All 170 within 10,000 seeds, and at least 126 of them within 1,000. [Most were found by playing only the likely seeds](planted-cases.md#all-bugs-in-one-build) | `go test ./planted -plant -search -seed 91000000 -seeds 10000 -v -run FindsEach -timeout 0` |
| Conditions of the safety rules that nothing misses | [20 of 225](mutants.md) | `go test ./planted -mutate -run Mutants -v` |
