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

**Curves.** A tabulated curve is kept point for point. Fitting a standard curve within 5% refused OpenDSS's own `D`.

## Used or refused

**Problem.** The reader looked up what it wanted and ignored the rest, so `Breakertime`, `Normal` and a recloser's fast
curve vanished. It also replayed assignments without the ends of commands, where the engine works out dependent values: an
edit of a source's `r0` gave 1,087 A for 9,117 A.

**Options.** A list of unsupported properties fails open: whatever is forgotten is dropped. So reading a value marks it, and at
the end anything unmarked is an error unless one table says why it cannot matter. The same holds for commands and options.

**Generated scripts.** The 68 hand-made edits had missed all of the above. After a rewrite from the engine's source, the first
1,890 generated scripts still had 73 differences; later rounds of 20,000 had 14, 3 and 0. The causes that were ours: a
geometry takes its spacing as it is then, a relay opens its terminal only at the end of a command, `lmh` uses the frequency so far,
and `like` lost the end of a command. A wrong guess: that `BuildY` builds the matrix. It only marks it, which made the
engine's stale matrices look like our mistakes.

**When the engine slips.** Its `like` drops a line's units, and a `~` after it edits the original. Following it would give
a wrong grid, and refusing would break scripts whose meaning is plain and which the manual allowed. The reader replays a copied
line both ways, keeps the whole copy, and notes a difference. That leaves 6.5% of the scripts uncompared.

**A first rule for cut numbers** refused any three digits after a whole number, and with it EPRI's `normamps=619 743`. It now
spares harmless properties.
