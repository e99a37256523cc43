# Export tripped a backup backwards, between two sampled resistances

**Found by** an independent test of the proofs. With 2 MVA of solar between two relays, an `ab` fault of 54 to 58 ohm beyond both gave the backup 156 A reverse.
Its proven reverse element of 138 A tripped in 0.10 s, and the primary in 0.41 s.

**Cause.** The leading phase of such a fault turns reverse once export just outweighs it, and its reverse current peaks there, at up to 1.9 times the export.
The bound tried twelve resistances and missed that peak. The [15 degrees of slack](current-bounds.md) had hidden the gap, and we took them out beside the relay as needless.

**Fix.** Where a phase is forward at one sample and reverse at the next, the bound halves the gap down to 1%. One more sample, ten times fainter, serves small exports.
That element now gets 240 A. We did not restore the slack, which gave it 1,032 A and cost fast groups. The test is `TestExportTripsNoBackupBackwardsAtAnyFaultResistance`.

**Cost.** About eight more fault solutions for each such edge. We did not time them.
