# The figures of febebc6

These are p99s in ms, of the benchmark's short form on grid 7, on 32 virtual EPYC cores. Ours and the rival took turns, on `-seed` 9100000, 9211000 and 9322000.
The host was busiest in the first round, and time ran out in the third.

| Line | Aim: `serve`; each | `serve` | The direct rival | A process each |
|---|---|---|---|---|
| `feeder` | 45; 70 | 75, 66, 68 | 48, 45, 45 | 418, 433, 384 |
| `feeder-kill` | 90; 160 | 139, 122, 122 | 240, 180, 166 | 2,618, 831, 819 |
| `roomy-storm` | 32; 35 | 34, 33, 32 | 32, 31, 31 | 51, 33, 34 |
| Its `all` | 20; 25 | 21, 19.9, 19.8 | 17.4, 16.5, 16.0 | 45, 19.3, 19.9 |
| Its saving | 20; 25 | 22, 21, 21 | 17.3, 16.3, 15.8 | 48, 20, 21 |
| `storm-kill` | 75; 120 | 111, 98, 97 | 295, 314, 161 | 607, 430, 2,406 |
| `slow-leader` | 36; 42 | 40, 38, 41 | 50, 83, 42 | 59, 38, 41 |
| `mass-trip` | 42; 65 | 157, 124, 73 | 62, 53, 53 | 749, 200, 341 |
| `restoration` | 90; 105 | 110, 110, 108 | 84, 88, 82 | 107, 114, 108 |
| `storm-lte` | 350 | 246, 302, 287 | 249, 282, 275 | |
| `feeder-lte` | 390 | 388, 395, 414 | 420, 392, 363 | |
| `restoration-lte` | 780 | 720, 698 | 578, 558 | |
| `feeder-radio` | 2,950 | 2,922, 3,072 | 2,752, 2,671 | |
| `slow-relays` | 3,100 | 3,056, 3,072 | 3,041, 3,041 | |
| `flood-32000` | | 287, 235 | 169, 202 | |

By their worst runs, only `storm-lte`, `restoration-lte` and `slow-relays` meet their aims. Run for run, we are 1.4 to 1.7 times as fast as the rival on `feeder-kill`, and 1.0 to 2.2 times on `slow-leader`, where the aim is 2.
The run of 749 broke P4. The flood's floor in the manual is that of the other storms on its plan.

## Against earlier versions

Only a process for each node can be compared, since they have no `serve`. These runs were of 2f9a532, on another machine of the same kind, in turn with each version, on `-seed` 8211000, 8322000 and 8433000.
Each version made its own plan, and in the storm the two oldest moved up to three times as many relays. a2e7ce1 has no modes. Ratios are our worst run over theirs.

| Line | 2f9a532 | a2e7ce1 | 253d071 | f9ef0a8 | Ratios |
|---|---|---|---|---|---|
| `roomy-storm` | 32, 33, 33 | 42, 44, 77 | 49, 93, 99 | 88, 57, 59 | 0.43; 0.33; 0.38 |
| `feeder` | 264, 260, 273 | | 102, 100, 101 | 446, 403, 424 | 2.7; 0.61 |
| `feeder-kill` | 914, 966, 749 | | 397, 424, 386 | 2,010, 2,442, 2,113 | 2.3; 0.40 |

**In this layout 253d071 still moves a feeder sooner.** It neither read a relay before a move nor stored each step of a change, and both were added to fix wrong answers.

`feeder` took half as long again at febebc6 as here. Those runs did not take turns, and this line mostly times the machine's disk, so they do not show whether the code slowed.
Later cc2ab66 and 8e11b95 took turns. With a process each they gave 335, 466 and 292 against 500, 335 and 671, and under `serve` 88, 68 and 67 against 63, 83 and 95.
The runs of 500 and 671 broke P4. They and that of 466 had the busiest host, so this does not settle it either.
