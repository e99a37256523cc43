# An import lost what an earlier `Solve` drew

**Found by** an independent test of the importers' fixes. The last row was its lead.

| The script, after a `Solve` | The grid had | Cause |
|---|---|---|
| Opened a load of 3,000 kW, or a motor | 100 kW, and a proven pickup of 24 A under 144 A | Only `Disable` made a new case of an element. `Open` changed them all |
| Set `Year` back to 0, with a growth shape | The default growth | Only the last `Year` could refuse the shape |
| Edited a generator that had pumped, or absorbed kvar | No load there | Only its last case was read |

**Fix.** `Open`, `Close` and switchgear keep the case that a solution saw, as an edit does, and one function says whether an element draws in a case. A growth shape is refused if any solution had a year.
A generator's load is the most of all its cases.

**Left.** Lines, transformers and generators are in the grid or not as the script ends, since a grid has one topology. The expected figures were worked out by hand, without the OpenDSS engine.

**Test.** `TestWhatAnEarlierSolutionDrewIsKeptHoweverItEnds`.

**A slip in the fix,** which the next test found: it refused a script that had one conductor open in an earlier solution only. Such an element now counts as connected there.
A generator that ends switched off, or with a smaller rating, still loses its earlier load.
