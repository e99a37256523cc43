# Importing OpenDSS: replay the assignments

**Problem.** In OpenDSS a property's effect depends on what came before it: `switch=y` overwrites impedances, `r1`
forgets the units, `kva` on one winding sets the others, and `kw` after `kvar` goes back to the power factor.

**Options.** A map from property to last value is simpler, but cannot express any of those. The script layer
therefore keeps each object's assignments in order, with file and line, and each class replays them. The rules were
taken from the engine's source, and then compared with the engine on 258 public circuits.

**What the comparison found.**

- The first run had 55 circuits off by more than 0.1%, and the guess was that the importer was wrong. Most of that
  was the comparison: the engine's loads were not yet constant impedances.
- The engine's fault study was up to 18% away from its own fault element at some buses (692 of the 13-node feeder).
  The fault element agrees with this product, so it is the reference wherever the two differ.
- Real mistakes: variables inside arithmetic, `model=ideal`, a NUL after `reduce=y`, and a floor on switch
  impedance that cost 4.3% on a 208 V network.

Public circuits use only the common orders of assignment. Another 68 small edits of one circuit, each in an odd order,
found three more mistakes: the winding or conductor that follows `like` (up to 9%), one `kvar` for several steps (7%),
and load growth, which was passed over.

**Regulators.** Leaving them on the file's neutral tap is simpler, but the 13-node feeder's settle at +9, +7 and +9,
which is about 5% more voltage behind every fault. They are settled at peak load, nearest the source first.

**Curves.** A tabulated curve that fits no standard one is an error for `import`, not a note: a plan that left out
a fuse would not be graded against it.
