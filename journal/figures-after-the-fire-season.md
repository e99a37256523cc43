# The figures after the fire season's features

Runs are the benchmark's short form at full size, on 32 virtual EPYC cores that ran nothing else, and on the [corrected plans](frozen-plans.md#the-first-ones-were-wrong), which f361695 was given too.
The commits took turns, on `-seed` 3170000, 4281000 and 5392000. The host was noisy in the third round. Pairs are median / p99, in ms.

| | `feeder` | `feeder-kill` |
|---|---|---|
| f361695, `serve` | 58 / 67, 60 / 75, 60 / 75 | 110 / 133, once, on the earlier plans |
| e173812, `serve` | 53 / 70, 55 / 66, 55 / 67 | 92 / 113, 94 / 116, 100 / 117 |
| The direct rival, served | 42 / 46, 42 / 45, 41 / 46 | 102 / 192, 98 / 185, 111 / 252 |
| f361695, a process each | 283 / 353, 298 / 382, 386 / 480 | |
| e173812, a process each | 261 / 280, 258 / 275, 271 / 332 | 480 / 951, 485 / 799, 354 / 648 |

Under `serve` the median gained a twelfth, and the p99s overlap. Up to 3 ms of that is the test bed's, which now delivers bundles more promptly, for the rival too.

The other lines have one run of f6e5d11 each, on `-seed` 7720000, and were in the manual at cc2ab66. The corrected plans make storms move 680 to 2,200 relays, where they moved 9 to 71.
**`mass-trip` had seemed to meet its aim, with 28 ms, and takes 138.** It is now the line furthest from its floor, with `storm-kill`, and both were [traced later](where-the-milliseconds-go.md).

These single runs were on the earlier plans, and were not repeated:

| Commit | Line | p99 |
|---|---|---|
| 332300c, `serve` | `slow-relays` | 3,072 |
| 2a6332c, a process each | `restoration`; `crowded` | 108; 367 |
| The same, with only 16 to 44 moves | `roomy-storm`; `slow-leader`; `mass-trip`; `storm-kill` | 19; 26; 134; 304 |

In the same run as [today's processor times](figures-not-repeated.md#processor-time), f9ef0a8 took 4.6 ms for a move, 19 for a status and 24 for a second of polling, with a process each and its own plan.
Today's are 0.76, 0.92 and 0.05 of those, and under `serve` 0.17, 0.38 and 0.03. An idle zone's agents took 11.7, and now take 15.4 with a process each. That rise is untraced, and may be noise.
