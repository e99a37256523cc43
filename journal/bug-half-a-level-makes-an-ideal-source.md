# Half a second level made a CYME source ideal

**Found by** an independent test of the importer's fixes.

**How it showed.** A second level with only a zero sequence gave a source of 0.0001 ohms. One with only a positive sequence was refused.

**Cause.** The empty sequence counted as zero ohms, and so as the strongest.

**Fix.** Each sequence counts only where it is filled. A spare level with a resistance and no reactance is refused, and so is a level in use that lacks either sequence.

**Cost.** None.

**Test.** `TestASecondLevelCountsOnlyWhereItIsFilledAndDiffers`.
