# An order for fast trip let a step back to normal go

**Found by** an independent test of slow reclosers that are turned round, five times in about 600 turns.

**How it showed.** Fast trip was ordered while a feeder was returning to normal. The tails were sent their steps to normal after that order, and reclosed until 5.3 to 6.2 s after it.

**The cause.** The way back was waiting for its tags to be read. That wait holds only while the zone is bound to restore reclosing, so the order ended it. The leader grants before it steers, and so the same step sent the waiting moves.
They were not marked as restoring reclosing, so their nodes did not call them off. A hold already barred such steps until the zone had turned round, and an order did not.

**The fix.** No step back is granted once the zone is bound for the mode that it is leaving, for either reason. It delays nothing: the next epoch turns the zone round.

Behind a front end the wait for tags lasts seconds, so there the test shows it every time: `TestAnOrderForFastTripLetsNoWaitingStepBackGo`.
