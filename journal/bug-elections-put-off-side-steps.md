# Elections put off the end of reclosing

Found by a review of the promises' exceptions. Each leader waited out a silent relay's lease afresh, and then for the change to count as held up. While terms were under 5 s, the feeder reclosed.

| Option | Outcome |
|---|---|
| Take side steps beside leases | Not built. Every order of moves is proven with all relays on defaults |
| A new leader takes side steps at once | It does nothing about the lease, and adds a wave to each change that meets a leader's death |
| **Log what is left of each wait** | Chosen |

No lease is granted from the proposal of such a count until an epoch without one is certified. A later leader is elected after that proposal, so it can count on from its own election. Time with no leader never counts.

A healthy order logs no count. Beside a silent relay's lease it costs an epoch a second, and a few more after an election. With terms of 2 s, 0.7 s and 0.25 s, the test's head now stops after 9.5, 9.0 and 16.9 s.

`TestElectionsDoNotStartTheWaitForASideStepAfresh` shows it, and `models/countdown` has the rule.
