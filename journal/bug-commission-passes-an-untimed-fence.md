# `commission` passed a fence that it could not time

**Found by** reading [its last fix](bug-commission-misjudges-slow-links.md). A select timeout of W passed on a link of 1.1 s, and one that was 0.1 s too long on a link of 0.5 s.

**Cause.** It went by the least that a move could have taken, which was 0 if no reading came in time. It also left the relay half a round trip, which a quicker link would take back.

**Fix.** It bisects the pause after which a reading shows the move, and so has a least and a most. A relay passes if it refuses a write that is held for what the most leaves of W.
It fails if it takes one that is held for what the least leaves. Between those, nothing that can be read tells a sound relay from an unsound one.
The test then goes by the profile's `switch_ms`, kept within the two. With none it cannot judge, says what to give, and takes no pass away.

**What lost.** Failing every relay that takes the first write would fail sound ones behind any front end. An event's arrival would time a move on a slow link, but not behind a front end, nor over Modbus.

**Cost.** Up to six more moves, and a relay behind a front end needs `switch_ms`. The times allow for 1% of drift, so a sum that is under 1% over W can pass. A relay whose time to switch varies is judged by those ten moves.
The audit's relays stayed armed for all of W, which no reading can show to be sound. They now leave a tenth of it.

**Tests.** `TestAMoveThatIsQuickerThanItsLinkCountsTowardsTheFence`, `TestASelectTimeoutThatIsJustTooLongFailsOnASlowLink` and `TestARelayBehindAFrontEndIsGivenItsLag`.
The last used to pass a relay whose move it could not see. It now requires that of one whose profile gives its time, and fails one whose timeout is too long.

**Found in that fix,** by an independent test. The bisection took all moves to be alike, so one quick move hid the slow ones. A relay that took 1 s one way and 0.1 s the other passed with a select timeout 0.25 s too long.
A move that its first reading does not show is now read until it does, as it was before. If that shows a slower move than the bisection allows, the slowest counts. At least four moves are made.
Moves that differ by less than a reading still pass for alike. To go by `switch_ms` whenever it is longer lost, since a generous one would fail a sound relay. Test: `TestARelayWhoseMovesDifferIsJudgedByItsSlowest`.

## Still open

A later independent test had reclosers that took 1 s only to or from their third and fourth groups. They passed, since only the first two groups are timed, and a stated `switch_ms` is capped by what was timed.
No fix has been tried. The next is to time the moves of the tour of all groups too, and never to go below `switch_ms`. The marked test is `TestARelayThatIsSlowOnlyToAnotherGroupIsJudgedByThatMove`.
