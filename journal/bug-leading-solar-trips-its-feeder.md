# Solar that leads can trip a healthy feeder

**Found by** an independent test with a solver of its own. **It is still open.**

**How it shows.** The proof allows solar's current to turn by 30 degrees in a fault. At 29 or 30 degrees of lead, 3 MVA on a light feeder gave its head 81 A forward in a neighbour's fault, against a pickup of 72 A. No margin is broken. The inverters of our own solver never lead.

**Cause.** `bounds/sympathy.go` adds export at that angle only to a current that is more than load. Otherwise `drawn` takes export to be exactly reverse, and so to swell the load's current by half at most. At 30 degrees it can nearly quadruple it.

**Tried.** Adding export to every phase current in `addSympathy` mends the case. Of 300 plain and 100 mixed small utilities, none then lost its plan, and one lost a transfer. But the settings changed in 292 and 75, and the number of groups or modes in 185.
Most kept scenarios, and the figures for gain, rest on those plans. They must be made again with the fix, and that has not been done.

**Test.** `TestSolarThatLeadsTripsNoHealthyFeeder`.
