# `can-stop` counted a follower whose disk hung or failed every sync

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** No machine had a trouble, and `can-stop` called the other follower safe. After that stop the zone could save no fast trip.

**Cause.** An idle follower writes only its copy of the record. A failed sync of that copy was logged and forgotten, and a copier that hung could not report anything.

**Fix.** A failed sync is tried again, and counts as a failing record until one works. The loop watches the copier, and counts 10 s in one step as that too.

**Cost.** None on the path of a move. Such a disk shows within about 25 s, and `can-stop` now [tries it at once](bug-can-stop-goes-by-old-news.md).

**Tests.** `TestACopierFailsForAsLongAsItCannotSync` and `TestWorkThatHangsOnTheDiskIsSeenUntilItEnds`.
