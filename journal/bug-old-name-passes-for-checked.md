# A name from before people had tokens passed for a checked one

**Found by** a reading of the journal against the promises.

**How it showed.** Under f9ef0a8 or earlier, anyone could place a hold as `user:ada`. After an upgrade it was shown as Ada's own, and she could release it.

**Cause.** The mark is part of the name, and stored names were taken as they were.

**Fix.** Those versions wrote log entries of version 2 or 3. Such a name in one is now read as `shared token: user:ada`. Their record is unsigned, so no history rests on it.

**Left.** eb9f02d rewrote such entries as version 4, exactly as it writes Ada's own. Nothing can tell those apart.

**Cost.** None.

**Test.** `TestNoNameFromBeforePeopleHadTokensPassesForACheckedOne`.
