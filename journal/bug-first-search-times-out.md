# The first search of a large day timed out

**Found by** a reading of the reference against the promises.

**How it showed.** With 100 MB of record in one day, an agent answered too late, and counted as unread.

**Cause.** A signature covers all lines since the last header, and a day had only one. So the first search had to go through the whole file.

**Fix.** The leader repeats the header and the state every 4 MB. A search checks only the parts of which it reads a line, which are a few however large the file is.
Checking each file as it is written lost: a restart would forget the result, and every copy would cost as much.

**Left.** A large day that an earlier version wrote is still one part.

**Cost.** One more state in each 4 MB. `ctl record` no longer names an edit in a part that it does not rely on. `ctl history` still does.

**Test.** `TestTheFirstSearchOfADayChecksOnlyPartOfIt`.
