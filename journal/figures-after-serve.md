# The figures after `serve` and the new rules

These runs had [easier plans than was meant](frozen-plans.md#the-first-ones-were-wrong), but for those of 0c0f3fb.

Runs are the benchmark's short form at full size, on 32 virtual EPYC cores that ran nothing else. Pairs are median / p99, in ms.
The host was uneven: in the first round of the table below, the machine's cores waited over 360 s for it with each commit, and in the second at most 26.

## The feeder lines

The commits took turns, on `-seed` 8422000, 5530000 and 7190000. The first of those had broken P4 in every [earlier run](figures-after-the-slots.md).

| | `feeder` | `feeder-kill` |
|---|---|---|
| 0c0f3fb, a process each | 441 / 695 with P4 broken, 184 / 267, 251 / 278 | Not run again; earlier p99s were 1,490 to 2,000 |
| c4caa2b, a process each, without [the thread for stores](a-lone-store.md) | 390 / 547, 210 / 307, 310 / 412 | 441 / 1,191, 246 / 604, 344 / 595 |
| c4caa2b, `serve` | 79 / 126, 57 / 77, 57 / 76 | 115 / 152, 109 / 140, 109 / 148 |
| The direct rival, served | 44 / 48, 43 / 48, 42 / 47 | 108 / 187, 112 / 204, 138 / 308 |
| Cores: a process each; `serve`; the rival | 6.5 to 8.5; 2.4 to 3.0; 2.0 | 14 to 17; 6.2; 15.5 |

No run of c4caa2b broke a promise. The likely cause of that seed's breaches is [the first stores of 6,100 new nodes](one-writer.md#a-machines-start), which ran on into the scenario. It was not isolated.

**A healthy feeder with a process each has not become faster, and may have become slower.** Its runs were behind 0c0f3fb's in two rounds of three, though the host was also noisier for them. 4624f1f had taken 172 / 250.
Nothing took away its 1,440 separate stores before the moves, which alone take 50 to 130 ms on one disk. [Smaller runs](a-lone-move.md) later showed no difference.

## On the way

| Line, under `serve` | eccc6a2: the new rules, with the old pacing | 4624f1f: the scheduler, and the cheaper start | 5b07e4f |
|---|---|---|---|
| `feeder` | 66 / 1,209, P4 broken | 64 / 79 | |
| `feeder-kill` | 107 / 1,722 | 111 / 142 | |
| `slow-leader`, saving | 73 / 353 | 17 / 26 | 17 / 26 |
| `mass-trip`, `all` | 39 / 227 | 31 / 90 | 31 / 94 |
| `restoration` | 102 / 1,551, P4 broken | 83 / 108 | 91 / 129 |

## What is left

- `feeder` under `serve` is 2.5 times its floor. Virtual time gives 40 ms, so the rest is processor time and the disk.
- A status costs more than it did, since fewer now share an epoch. Every target for processor time is missed.
- A mass trip with a process each had six needless elections, and [real machines](larkspur-on-90-machines.md) have too many.
- `crowded`, the floods and the slow links have not been timed on real processes at full size, nor has any earlier release beside these.
