# Inverters were trusted too far

**Found by** an independent test of gateways. The last was one of its leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A site stayed at 30% for good | One torn reading made the node's limit look like the owner's, so it stopped the timer | Two readings must agree, and its own last limit is left to its timer | `TestOneWrongReadingStopsNoTimer` |
| A site passed its cap after every cloud | A breach was forgotten once the output fell | It is remembered for that firmware and serial number | `TestAnInverterThatBrokeItsLimitCountsAtNameplateUntilItIsReplaced` |
| A timer that keeps its first time passed the test | The test looked before that time had run again | It looks afterwards | `TestATimerThatIgnoresNewTimesFailsItsTest` |
| A held limit could land over a lower one | Only relays and switchgear waited for held writes | It is the site's floor for 30 s | `TestNoLimitCountsBelowOneThatAConverterMayHold` |

**Cost.** The timer's test takes 2 s longer. An owner's limit keeps the node's revert time for one more reading.

**Left.** A breach is logged, and raises no alarm at the API. A node that restarts does not wait for its last life's held limit.
