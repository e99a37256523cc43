# An election changed the record's answer about an earlier time

**Found by** `TestAFreshInstallKeepsTheRecord`, which failed once in about 290 runs on crowded cores.

**How it showed.** A relay's `since` for one instant was 16.266 s before a fresh install, and 16.600 s after it.

**Cause.** Not the install. The test stops its nodes in no fixed order, and a successor was sometimes elected and heard the relay before it was stopped too. It recorded the same stay, but could vouch for it only from 2% of its age later, since the node's clock may drift.
A search took the word of the higher term. For a stay of a day, `since` would have moved by half an hour.

**Fix.** Of two leaders that both vouch for the same group at the time asked for, the one that vouches from earlier counts.

**Test.** `TestAnElectionChangesNoAnswerAboutAnEarlierTime`, which failed every time.
