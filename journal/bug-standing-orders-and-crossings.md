# Standing orders and crossings, tested apart from their design

## An API that is cut off

The search has no APIs, so `TestOrdersAndCancellingsThatCrossEndAsTheLastConfirmedOneSays` gives and cancels one order at two of them, amid failures. One seed in 60 found the first of these.

- **A cancelled order came back.** An API that reached no zone kept the order, and told its owner to repeat it. The repeat at the other API was another edition, so its cancelling missed the first.
  The waiting one is now dropped. That goes by the two APIs' clocks, which a logged order never does. It is acceptable because this order was never confirmed
  (`TestAnOrderThatWaitsAtOneAPIDoesNotComeBackAfterItsRepeatIsCancelled`).
- **"The order stands" was said of a cancelled one**, from the API's old copy of the log (`TestAnAPIThatIsCutOffDoesNotAnswerFromWhatItRemembers`).

## Timed ends

- **A restart ended a fast trip a day early.** The agents' clocks were wrong alike, and they heard each other before the API. With no API they now listen for 5 s first (`TestClocksStayInDoubtThroughElectionsAndRestarts`).
- **A hold went by the mode's name**, so a utility's own mode with `one-shot` groups ended under it (`TestAHoldPutsOffTheEndOfAnyModeThatStopsReclosing`).
- **A scheduled order for normal hid a stalled end from a hold** (`TestAnOrderForNormalThatStartsMeanwhileKeepsNoEndFromBeingCalledBack`).

## From one fast trip to the other

That way leads through normal. Only a relay that was already known to be silent barred it, so a feeder gave up its fast trip in four other cases.

| Case | Test |
|---|---|
| A new leader had yet to miss the relay | `TestANewLeaderBeginsNoCrossingBesideARelayThatItHasNotHeard` |
| The relay had only just died | `TestNoCrossingBeginsBeforeEachRelayHasBeenRead` |
| A relay was out, and the other mode did not spare it | `TestAFeederLeavesNoFastTripForOneThatDoesNotSpareItsBypassedRelay` |
| A relay answered, and took no writes | `TestACrossingTurnsBackFromARelayThatTakesNoWrites` |

The last showed in 4 of 900 random scenarios. Three rules were tried for it.

| Rule | Outcome |
|---|---|
| Turn back while the relay is unwritable | One that ignores writes passes its probe, which names the group that it is on. The feeder then set out again about every 8 s, and reclosed each time |
| Turn back until the order is repeated | A relay whose writes are mended no longer lets the feeder follow by itself |
| **Turn back, and try once more** | Chosen |

The checker was left as it is. It still objects if the feeder passes through normal long after the order, or waits for a repeat. A proven order of moves straight from one fast trip to the other would remove both.

That was a known issue until [the change became direct](direct-crossing.md) (`TestAFeederReachesTheOtherFastTripOnceARelayStopsIgnoringWrites`). Of that case's first four seeds, all break convergence, and two also report `Reclosing`.
No count of tries mends it. Only a write that changes the group shows that such a relay has recovered, and the proven order may allow that write only once others reclose. So each try costs a spell of reclosing, and with none the feeder cannot follow.
