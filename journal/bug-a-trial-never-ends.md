# A restarted gateway's trial never ended on a busy feeder

The audit's `others run on` failed on idle cores, in both layouts (2a8b3b97, seed 1726102209). A feeder's head fell back 0.7 to 1.3 s after a move, while another substation was being amended.

## Wrong guesses

| Guess | What ruled it out |
|---|---|
| A starved machine | It failed on an idle one, and not in five runs of that seed on a crowded one |
| Two quick moves confuse the leader | None of 7,000 s of simulation, nor 700 s of real processes with three times the changes, had a fallback |
| A disk that stalls blocks a loop | Freezing every node's file system for 0.5 to 3 s cost no lease |

## The cause

A trace of every grant showed a head whose lease shrank while all answered on time. The relay two steps behind it was getting no pulses, since its node was [on trial](doubting-what-was-not-stored.md).
The audit had killed that node 14 s earlier, at the end of the first amendment. A backup's lease cannot outlast its primary's, so the head fell back first, one lease after its last move.

That should happen once. But each selection restarts the relay's timer, and the trial needs 4 s without one. So on a busy feeder it went on, and the head fell back in every lull.
On idle cores the second amendment is planned sooner, and so began before the trials were over. I saw such fallbacks up to 21 s after the restart, but none inside the check's window.

## The fix

A relay on trial makes no move down from its lease. Moves up are bounded by its ladder, so the trial ends. The leader already follows a relay that rests, for a dwell time or a daily budget.

One fallback is still owed after a restart, at whatever time the next lease comes. So the audit now waits for a pulse at each relay before the second amendment, and fails if that takes a minute. The check itself is as it was.

`orders logged` had failed once in the same audit. The log is written behind the process, so a kill, or the audit's last look, could come between an answer and its line. The API now waits for the line.

Tests: `TestATrialEndsThoughTheSitesKeepItsRelayMoving` and `TestASettledLineHasLeftTheProcessUnlessItsReaderIsBehind`.
