# The shape of generated utilities

Every figure for gain rests on the generator, so its choices came from practice and were fixed before
any plan existed. Two were changed afterwards; they are the last below.

- **Sites** total the feeder's peak load, whatever their number. A fixed size for each site would give a
  feeder with 100 sites nine times the infeed of one with 11, and inflate the gain from adapting.
- **Transfers** open the third trunk section, as a loop scheme opens at its midpoint. That moves two
  sections of four, or one of three. A test holds every transferred trunk under its ampacity, with the
  least phase fault 2.5 times its load, in the weakest state.
- **Ties** stay within a substation, and have no relay. Ties between substations would join the whole
  utility into one network, which could no longer be solved or planned piece by piece. The solver and
  the grid file do allow them.
- **Loads** were grounded-wye impedances. In an upstream ground fault they fed 200 to 300 A of residual
  current backwards through the trunk, more than the 230 A of a 20 Ω fault. No reverse ground element
  could be set, and the planner refused transfers. They are now deltas, as behind the delta-wye
  transformers of three-phase customers. This is kinder to ground elements than a four-wire feeder
  with single-phase customers, such as the IEEE feeders, and it doubles the gain. `docs/gain.md` gives both, and the parent of
  commit b41c212 generates the first.
- **Batteries** had no limit, and a utility of 5,000 feeders with two sites each was refused for one feeder.
  Among small grids whose largest storage on a feeder was over 4 MVA, 29 of 2,383 had no plan; from 3 to
  4 MVA, 3 of 5,031; from 2.2 to 3 MVA, none of 7,290. The refusals are right, so the generator now stops at
  2.5 MVA, and a further battery becomes solar. Lowering the fault resistance instead would have weakened
  every plan. Larkspur is unchanged; in ten times Larkspur, 8 of 13,000 sites differ.

## The mixed utility

Its shares were fixed in advance. These choices were left open, and were made before any plan of it existed.

- **Shares are quotas,** not a coin for each feeder. With a coin, 5% of 120 feeders is 6 ± 2.4 islands, and the worst of
  five seeds would measure the draw.
- **Service transformers are real ones,** with the load behind them. A rating on each load would have halved the buses,
  but then no checker could put a fault behind one, and imported feeders would need a second code path.
- **Substations are paired off** for the ties between them. Drawn freely, 11 such ties among 31 substations would chain
  several into one network, and planning would no longer grow linearly.
- **An island's battery stands by on the grid.** As a site, 9 MVA would double a feeder's sites, which are to be "as today, in total",
  and is nearly four times the storage at which the plain utility stopped having plans. This is kinder to the normal
  groups of those 5% of feeders than a battery that trades. `site` on an island describes one that does.
