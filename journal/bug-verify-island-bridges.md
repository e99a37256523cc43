# `verify` refused `plan`'s own table for an island

**Found by** the sweep of random grids, and again by an independent test of the planner, on about 1 in 1,000 proven grids.

**How it showed.** `verify` said that a relay before the island's boundary, on the island's group, did not trail the next one on its normal default.

**Cause.** The planner gives a live island bridges where its order needs them. `verify` tried bridges for every kind of mode but an island.
Where the bridge lay inside the island, it would instead have made the island return through an outage.

**Fix.** One search for bridges serves every mode. An island is first tried live, and then with only the rest of its feeder fed.

**Test.** `TestVerifyCrossesTheBridgesOfALiveIsland`. The three grids that showed it now pass `plan` and then `verify`.

**Cost.** None at run time. `verify` tries up to 2,000 choices of bridges for an island, as for any mode.
