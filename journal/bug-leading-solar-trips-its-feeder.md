# Solar that leads could trip a healthy feeder

**Found by** an independent test with a solver of its own.

**How it showed.** The proof allows solar's current to turn by 30 degrees in a fault. At 29 or 30 degrees of lead, 3 MVA on a light feeder gave its head 81 A forward in a neighbour's fault, against a pickup of 72 A. No margin was broken. The inverters of our own solver never lead.

**Cause.** Export was added at that angle only to a current that was more than load. Otherwise it was taken to be exactly reverse, and so to swell the load's current by half at most. At 30 degrees it can nearly quadruple it.
Nor did the proof see that export advances the site's own voltage, and its current with it.

**Fix.** `bounds/leading.go` finds the largest forward sum on each phase, for any load and any share of each site's export. A pickup must clear that by a tenth.
Adding all export to every phase, with a load's security, was simpler. But it changed the settings of 97% of plain and 75% of mixed utilities, and the groups or modes of 46%.

**Cost.** Of 70 plain and 30 mixed utilities of two feeders, none lost its plan. The settings changed in about nine plain ones of ten, and in one mixed one.
Most of those plain ones really were exposed: 52 changed even with no allowance at all. An earlier plan that is exposed fails `verify`, and needs a successor by `plan --after`.

Some relay gained or lost a group or a mode in 26 kept scenarios, and in four planted cases. Those four still show their bugs. Nobody has checked that the 26 still reach the states that they were kept for.

| Test | Change |
|---|---|
| `TestAPlanMadeAfterAnotherCanAlwaysBeReachedFromIt` | Its seeds are 103 to 152, since none of 100 to 149 withholds a transfer now |
| Those of faint faults beside export | Higher pickups hid the bound that they test, so they check it directly too. One grid is planned to 3 ohms, and has no plan to 5 |
| `TestVerifyRebuildsThePlanFromItsGroups` | Leases no longer improve its median reach, so that must only be no worse. The least must be better |

**Test.** `TestSolarThatLeadsTripsNoHealthyFeeder`.
