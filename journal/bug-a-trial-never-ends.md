# A restarted gateway's trial drags on while its relay keeps moving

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

## The options

| Option | Result |
|---|---|
| A relay on trial makes no move down, so its trial ends ([the patch](bug-a-trial-never-ends.patch), which was 5a91e011) | Its test and 200 seeds passed, but the audit's `fastest allowed` failed 27 and 73 times. Any end to a trial must put some move off by a whole timeout, and P4 allows 500 ms. It was taken out again |
| Excuse a fallback while a gateway is on trial | That would hide one that an amendment had caused |
| **The audit waits for the trials that its own failures have begun** | Chosen. It keeps the sites still until each relay has had a pulse, and fails if that takes a minute. The check is as it was |

So the script was wrong: one fallback is owed after a restart, at whatever time the next lease comes.

## The repeats, ended later

A trial needs a whole timeout with no selection, so only three things can end the repeats: a move is put off, the relay is pulsed untried, or its backups go without leases.
The second would keep a lease on logic that may be dead, and the third lasts as long as the repeats. So the first was taken up again, for a trial that four moves have already put off.
The node then refuses a faster group until its lease has run out. It does not report that it rests, so the zone assigns what it did before, and asks again.

**Cost.** After a restart on such a busy feeder, one move to a faster group waits up to a timeout, and so do the backups' moves that follow from it. No other trial changes. The audit was not run again.
The test is `TestATrialEndsThoughTheSitesKeepItsRelayMoving`.

## Another failure

`orders logged` had failed once in the same audit. The log is written behind the process, so a kill, or the audit's last look, could come between an answer and its line. The API now waits for the line.

Test: `TestASettledLineHasLeftTheProcessUnlessItsReaderIsBehind`.
