# A late briefing ended an order

**Found by** an independent test that held an API's messages up.

**How it showed.** An API's word that a zone had missed nothing arrived 15 s late, while the zone waited for the next order. The old order ended, and six feeders reclosed.

**Cause.** The word named no gap.

**Fix.** It quotes the epoch that its API had seen. The zone turns it down if it has had a gap, a last call that found a warning, or a new warning since. The API sends it for one try, and then works it out afresh.
A briefing that was over 1.5 s on its way still ends its own gap, but the order then ends only after a last call.

Quoting `Resumed` lost, since that stays the same through a second gap. Turning down every old briefing lost, since an overloaded API might never get one through.
On links so slow that the gap never ends, only a real stall counts as a new one.

**Cost.** One more epoch for each briefing that is turned down.

**Tests.** `TestALateBriefingLetsNoEndOvertakeTheNextOrder` and `TestABriefingIsAboutNoLaterGap`. The model is `owed`.
