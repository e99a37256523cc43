# The figures of a18a4408

All runs are under `serve`, on 32 virtual EPYC cores that ran nothing else. Pairs are a run's median and p99, in ms. Every run kept every promise that it tested.
The host was sometimes busy. A star marks a run from whose cores it kept back over 50 s in all. None was left out or repeated.

## The four lines with goals

`go run ./bench -serve -moves 1 -seed 9743000 -only LINE` played grids 7, 4177 and 6422, in that order. Tuning had used only the first.
Ours and the rival took turns run by run. 4cca65ba played each line with its own benchmark just before them. Ratios are our worst p99 over theirs.

| Line | a18a4408 | The rival | 4cca65ba | Ratios | Goal |
|---|---|---|---|---|---|
| `feeder` | 47/58, 41/52, 39/48* | 43/46, 42/46, 41/47 | 55/69, 56/70, 54/93 | 1.23; 0.62 | 39 |
| `mass-trip` | 29/73, 27/63, 28/65 | 26/53, 26/53, 28/59* | 33/120, 41/147, 35/124 | 1.24; 0.50 | 44 |
| Its `all` | 32/95, 29/86, 29/89 | 20/39, 17/35, 21/46* | 47/160, 63/167, 55/152 | 2.1; 0.57 | |
| `feeder-kill` | 47/99, 42/83, 45/99 | 95/184, 109/290, 101/200 | 268/446*, 144/933*, 119/168* | 0.34; none | 80 |
| `feeder-lte` | 127/186, 128/161, 127/182 | 304/371, 307/362, 304/386 | 299/382, 301/378, 293/382 | 0.48; 0.49 | 180 |

**Every goal is missed in the worst run, and the rival is ahead on `feeder` and `mass-trip`.** `feeder-lte` is under half of the rival's time.
The host spoilt all of 4cca65ba's runs of `feeder-kill`, so they give no ratio. On quieter hosts it had taken 111 to 139.

| Line | The nodes' cores: ours, the rival's, 4cca65ba's | MB a relay a day: the same | Floor: without routes between relays, with them, and in one process |
|---|---|---|---|
| `feeder` | 2.1, 2.0, 2.7 | 19, 17, 16 | 30, 26, 20 |
| `mass-trip` | 5.0, 5.4, 7.4 | 47, 78, 45 | 29, 25, 20 |
| `feeder-kill` | 5.0, 13.9, 7.1 | 66, 34, 51 | 30, 26, 20 |
| `feeder-lte` | 2.9, 2.3, 4.1 | 39, 22, 29 | 295, 233, 121 |

The goal of half the rival's cores is missed on both of its lines. Traffic is above 4cca65ba's on all four, by up to a third.
