# Choosing settings

A relay operates at the earliest of its curve, its stages and its backstop, so each must clear the primaries' need
by itself and has a least setting in closed form. What remains for one element is a choice of curve and two delays,
which is enumerated. Against an exhaustive search over every delay, judged by the proof, it is 0.4% slower on average.

Between relays the choices interact: what a primary leaves slow, its backups must leave slower. Each relay's
objective therefore includes its backups' faults, with a weight that is tried at 0, 0.5 and 1.5 for the whole tree.
The fixed setting and the ladders get the same three tries.

Mean operate time on 24 feeders, seed 7, before the last change described below:

| Variant | Fixed, ms | Adaptive, ms |
|---|---|---|
| As built | 352.5 | 320.7 |
| Each relay for itself | 357.9 | 325.0 |
| Eight weights | 352.0 | 320.2 |
| One stage | 353.7 | 322.3 |
| No stages | 364.6 | 332.5 |
| Cuts only where a lease runs out | 352.5 | 325.4 |
| Delays in steps of 1 ms | 348.0 | 317.9 |
| No factor of 1.2 (not allowed) | 326.8 | 299.8 |
| Unlimited stages with that factor, and no curve | 362.3 | 321.4 |
| Lower bound: any characteristic | 314.1 | 280.7 |

Two thirds of the gap to the bound is the factor of 1.2, and without it the fixed setting is within 4% of the bound
and the groups within 7%. That suggests how little a better search could find. Curves earn their place: they beat unlimited stages, because the factor does not apply to them.

Each row is a change of one or two lines, and none is kept as an option. `Options.Uncut` is, for the benchmark.

## Wrong guesses

- We expected curves to carry the gain. With ground faults spread up to 20 ohms, most currents lie in a range that
  every relay on the path shares. There the best characteristic is flat, and the backstop is what operates.
  A long backstop would have made a slower fixed setting, which is padding.
- Backstops were first graded on their own, 0.31 s apart, even where the primary's backstop could not operate at any
  current that the backup sees. That used up a stage and added 70 ms to every stagger. They are now graded as part
  of the whole characteristic.
- Cuts were first compared on the night group alone. On seeds 101 to 105, four groups then gained 6.7% and six only
  6.3%: the rung for "every site off" ordered more pairs and forced a cut nearer the source. Cuts are now compared on
  whole ladders, and the published figures use fresh seeds.

## When the fit fails

`verify` proved settings for a grid with a 100T link on which `plan` found none. The fit takes each element's lowest
pickup and its best mean time, and neither need meet a limit.

| Tried | Result |
|---|---|
| Weigh late faults in the objective, down the chain | Cheap, and rescues many. It left the 8500-node feeder with 6 late faults, as before |
| A search from the leaves up that kept six settings, and others only for a lower pickup | Complete for curves alone (450 of 450). With a stage it missed 7 of 120, and 3 mixed feeders with machines |
| The same, keeping whatever no other beats at the currents that bear on some limit | 0 of 120, those feeders, and the 8500-node feeder once one backup is waived |

We keep the first and the last. An ideal relay's bound comes before the search, so a grid that no settings could
protect costs none. What the search finds is only safe: it gave backstops of 0.01 s, and pickups just over a link's
largest current. So each relay then has its usual setting back wherever its backups allow. HiGHS was not used: with
stages and shared primaries the choices are discrete, and a small exhaustive search is exact and needs no other program.

## Groups that are not worth their changes

Two in five steps of the ladders differed by under 5% in every setting. Mean time alone is a poor judge of a step, since it
would drop those that buy only sensitivity. So a step must buy 5% of any one thing, and 2.5% for each daily change that it
adds. That halves the steps, and costs a tenth of a point of gain. The daily changes are estimates. `--every-group` is the other side, kept for measuring.

## The aim that was missed

The aims were 25% with ties and 5% without. The results are in `docs/gain.md`, with the bound: even ideal adaptive
relays set against the real fixed setting stay under 25%. A generated transfer moves two trunk sections, but the first
one's relay is the open point, so only one more relay comes into series. A recloser on the tie would add another,
and eight in series cannot clear in 2 s. The generator was left as it is.

## Completeness, as last measured

On feeders of 3 to 5 relays whose type has few settings, an exhaustive search finds the tightest limits on time that any
settings meet. `verify` confirms those settings, and `plan` must then find a plan at 1, 1.1 and 1.5 times those limits (commit 3767442).

    go test ./internal/planning/planner -run '^$' -bench Completeness -benchtime 1x -timeout 0

| Type | Limits with a plan | Missed |
|---|---|---|
| Two curves, and no stage | 450 | 0 |
| One curve, a stage and a backstop | 120 | 0 |

That is a test and no theorem. Where a type has more than a few dozen pickups the search tries only some, and it stops after a fixed amount of work.
