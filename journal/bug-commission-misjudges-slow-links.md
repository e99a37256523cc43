# `commission` passes a late fence, and fails sound relays

**Found by** independent tests and the audit. On a link of 300 ms it passed a select timeout equal to W. It failed a relay behind a front end, one on a link of 900 ms, and eight on a busy machine, whose passes were then gone.

**Cause.** It counted W from the end of a command, two round trips too late, and tried holds only W/5 apart. It knew no lag, and any error was the relay's.

**Fix.** It times the link and four moves, each by the tries that were held up least. It then holds a write for what they leave of W, and fails a relay that takes it. A search for the longest hold lost:
a look cannot come sooner than two round trips after a write, so it cannot see a near miss. Each look waits out the lag. A relay that is left to send events must send one for a move.
An error that says nothing against the relay has exit status 3. The folder's pass is then put back, and the log's is removed only after a failure.

The emulated relay's select timeout was W, which left it no time to switch. The new test rightly failed it, so that is now 4 ms shorter.

**Cost.** Four more moves. A move is timed to a quarter of a round trip, and the doubt goes to the relay. One that takes less than a round trip, or is behind a front end, cannot be timed, and counts as none.
Those were [mended later](bug-commission-passes-an-untimed-fence.md).

**Tests.** Those in `commission_timing_test.go`.
