# A blind time that was dropped was said to be kept

**Found by** an independent test of the importer's fixes.

**How it showed.** A `switch_time` of 4 ms gave way to a slower type's. The note said that it was kept, and named an unedited relay too.

**Cause.** The first marks have a type's blind time as a number. So a relay that only followed its type passed for edited.

**Fix.** Those marks are translated. The 4 ms still goes, as early imports wrote it on every relay, and the note says that it is replaced.

**Cost.** None.

**Test.** `TestABlindTimeThatGoesIsNotSaidToBeKept`.
