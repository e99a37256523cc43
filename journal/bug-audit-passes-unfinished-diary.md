# The audit passed a diary that had no end

**Found by** an independent review of the code.

**How it showed.** An audit that was interrupted at its first failure exited with 2, and `audit check` on its folder with 0, though no check of P4 or P6 had been made.

**Cause.** Only the last entry of a whole audit made every check due, and a diary needed no last entry.

**Fix.** Each play ends its diary, and one with no end cannot be checked.

**Test.** `requireUnfinishedRefused`, on each short audit's diary.
