# Lists that were pasted together lost feeders

**Found by** an independent test of the clients.

**How it showed.** `ctl mode --list` was given one list above another with more columns. It ordered only the second's feeders, and exited with 0. A name in the wrong column was lost too.

**Cause.** Lines above the best heading passed for titles, and rows with no cell in its column for totals.

**Fix.** Such a line is refused if a cell is like the list's names. Two short lines above the heading are refused as well.

**Cost.** A title of two short lines must start with `# `.

**Test.** `TestListsThatWereJoinedLoseNoName`.
