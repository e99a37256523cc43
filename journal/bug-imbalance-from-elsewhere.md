# Relays tripped on what they carried for loads and sites elsewhere

**Found by** an independent test of the fixes in `bug-uneven-states.md`. Each grid is in `TestUnevenCornersHoldOnTheTrueGrid`.

| How it showed | Cause | Fix | Grid |
|---|---|---|---|
| On a resistance-earthed busbar, a relay with only balanced load in wye tripped on a neighbour's single-phase solar, or its profiles | Only banks and machines were taken to return those | Every relay's share is solved, from no load to cold load | `wye-returns-solar`, `wye-returns-profiles` |
| With another feeder's bank cut off, a relay carried 76 A against a pickup of 60 A | Its share was solved once, with every bank in | It is solved in each state of banks, machines and tuning, as faults are. So is the share of level loads | `bank-returns-alone` |
| Profiles that were even in all were not with a neighbour's recloser open | Only branches below the relay were opened | Each device elsewhere is too | `bank-returns-an-open-branch` |
| A pickup of 84 A was proven under 97 A of load | Leading kvar was netted against lagging | Each is also solved without the other, for every duty | `leading-load` |
| An import dropped the lagging peak of a load whose kvar changes sign | It kept the kvar that is furthest from zero | Each peak is a load | `TestKvarThatChangesSignHasAPeakEachWay` |

Each was a special case of one quantity, so `bounds/foreign.go` now has it once. A relay deep in a feeder takes a smaller share of other feeders' loads than of its own,
so the share is solved at each section on the way. Sites elsewhere were missing from cold load, and are now in it.
The first fix left out the third of that current which each phase carries, and a phase element tripped on cold load.

**Cost.** A grid with both leading and lagging loads takes three times as long to plan.
On 24 mixed feeders of seed 7, planning takes a sixth longer and 47 of 3,708 rows change. None of 73 proven grids of the new family `shifted` failed.
