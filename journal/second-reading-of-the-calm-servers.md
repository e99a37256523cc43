# A second reading of the work on calm servers and faster orders

A reader who wrote none of it read the changes to promises, limits, checkers, the audit, planted bugs and existing tests from 2a8b3b97 to 287f1451.
Of the tests, only the parts that lost or changed a line were read. No promise is weaker, and no checker is looser. Two tests were, and the reader's own changes to them have had no second reading.

| Change | Verdict |
|---|---|
| `TestAStandbyTakesOverInMidChange` | **Tightened.** It lost its check that the first node is back when the view's `Covered` was deleted. "Nothing fails back" would then hold for a node that never returned. It now sees that node speak to the leader |
| The two cases of leases beside a quiet relay | **Deleted, with their test.** They came to hold because the simulator now makes no relay quiet on a feeder that leases, so they could not show their bug. The cure is that `deploy` refuses such a feeder, which `TestNoRelayOfAFeederThatLeasesMayHaveOldReadings` holds |
| Promises and limits | Only the name of `trust` has gone. A stored plan that has it is still played, and the changelog gives it the limits of `leases` |
| `Untagged` and `Convergence` | Both are narrower than before |
| The audit's wait before an amendment | It stands. No check changed, the wait fails after a minute, and the manual states the one lease that a restart costs. But the audit no longer meets [a trial that drags on](bug-a-trial-never-ends.md) there, and nothing else tests that |
| The short tests' samples | They stand, since CI gives `-short=false`. But `scripts/test` now plays only one stored case of the search in eight |
| `PutBackUnseen` | As strict. The order of stopping was a map's. It now always makes the harder case, in which no site can tell on the old disks |
| The story `island` | The same moves in the same order, under another leader |
| The benchmark's silent death | Harder than before. A pause now opens an outage, which only adds samples to a second series, and takes none from the first |
| The beat's tests | Their rig now says when a claim changes, as the host must. Three new planted bugs hold the host and the timer to that |
| Processors, and a machine's memory | They follow the new division of loops, and the larger heap |
| Settings in service | The successors assert more. The grid's digest now covers those settings, rightly, since the proof of a curve reads them |
| `TestHoldsDoNotLoadALink` | It counts idle bytes for 20 s in place of 3 s, within the same 20%. Its rare failure was [a fault of the system](bug-going-home-on-slow-links.md) |
