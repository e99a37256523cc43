# One failed MMS reading ended the comparison of groups

**Found by** an independent test of the fixes to devices.

**How it showed.** The protection's `ActSG` was missing for 2 s. Fast trip was then confirmed with the protection on its reclosing group.

**Cause.** A failed reading forgot each `ActSG`, and the next search did not find the missing one.

**Fix.** While an association lasts, a search only adds to them.

**Cost.** No reading counts until the block is back, or the association is made again.

**Test.** `TestGroupsAreComparedAfterABlockWasMissing`.
