# A search for one instant stopped at a damaged line

**Found by** an independent test. It failed, though a sound passage later in the file had the answer.

**Cause.** Only histories went on at the next header.

**Fix.** Both use one reader that does. The answer names the damage in its doubt, and leaves holds and the mode unknown, since the lines that were skipped may have changed them.

Test: `TestASearchForAnInstantGoesOnAfterADamagedLine`.
