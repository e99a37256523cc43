# The figures of a18a4408

Unless it says otherwise, a run is under `serve`, on 32 virtual EPYC cores that ran nothing else. Pairs are a run's median and p99, in ms. All but one kept every promise that they tested.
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

## The other lines

These are `-short` runs on grid 7, with `-seed` 9410000, 9521000 and 9632000. Time ran out in our third round, and the rival played only the first seed, straight after us.
There a star is for the two runs together. 4cca65ba played on another machine of the same kind, 40 minutes earlier.

| Line | a18a4408 | The rival | 4cca65ba | Worst over 4cca65ba's worst | The same on the second seed |
|---|---|---|---|---|---|
| `roomy-storm` | 23/52*, 18.5/33, 20/38* | 20/40* | 19/37*, 18/32, 18/32 | **1.41** | 1.03 |
| Its saving | 21/55*, 16.5/23, 18/44* | 15/32* | 16/28*, 15/21, 15/21 | 1.96 | 1.10 |
| `storm-kill` | 76/187*, 61/118 | 66/178* | 104/205*, 81/142*, 64/98 | 0.91 | 0.83 |
| `slow-leader` | 34/117*, 23/41 | 25/63* | 23/52*, 22/40, 21/38 | **2.25** | 1.03 |
| `flood-32000` | 21/136, 25/177 | 47/147 | 158/386*, 115/250, 86/197 | 0.46 | 0.71 |
| `restoration` | 68/100, 67/91 | 64/80 | 79/97, 81/108, 83/112 | 0.89 | 0.84 |
| `storm-lte` | 132/314, 133/313 | 152/279 | 124/324, 127/271, 125/280 | 0.97 | **1.15** |
| `restoration-lte` | 430/575, 420/581 | 435/586 | 536/705, 528/760, 531/787 | 0.74 | 0.76 |
| `feeder-radio` | 811/1,418, 799/1,056 | 2,430/2,711 | 2,311/2,908, 2,358/2,893, 2,346/2,752 | 0.49 | 0.37 |
| `slow-relays` | 3,056/3,056*, 3,056/3,056 | 3,041/3,041* | 3,072/3,087, 3,056/3,072, 3,056/3,087 | 0.99 | 0.99 |
| `server-death` | 57/186* | 121/232* | | | |
| `server-return`, at full length | 54/114* | | | | |
| `overload`: moves afterwards; all saves | 18/20; 94/183 | | | | |

The aim was to be at most a tenth slower than 4cca65ba. By the worst runs, **`roomy-storm` and `slow-leader` miss it**. Their hosts kept back about 300 s, against 56 to 93 from 4cca65ba's, so that may be the host's doing.
On the quiet second seed they meet it, and `storm-lte` does not. Its median is 5 to 6% slower on both seeds. These three need more runs, in turn.

## A process for each node

`feeder` took 269/335 and 296/363*, on 6.5 cores, against a goal of 200. On the second seed the host kept back 901 s in a run of 91 s. **That run broke P4**: 3,783 of 5,144 moves took over 500 ms, and some feeders never finished within it.

The baseline, a2e7ce1, has no `serve` and no modes. One run of `roomy-storm` in turn with it, by `-source`, gave 18.4/35 against its 15.5/36*. That is a ratio of 0.97, and of 0.64 for `all` (21 against 33).
It made its own plan, and moved three times as many relays. Its other lines were not run.

The nodes' mean cores on the other lines, ours and then the rival's: `roomy-storm` 4.3, 4.9; `storm-kill` 9.1, 21; `slow-leader` 6.1, 18; `flood-32000` 17, 22; `restoration` 2.4, 2.6; `storm-lte` 5.5, 3.7; `restoration-lte` 3.0, 2.3; `feeder-radio` 2.8, 2.2; `slow-relays` 2.0, 2.0; `server-death` 3.6, 14.
