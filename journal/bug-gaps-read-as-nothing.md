# Missing events read as "nothing happened"

**Found by** independent tests of the clients and of the core, and a review of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An export of an outage was empty, with no `gap` row | Only events that had been dropped counted as missing | Each zone keeps the spans in which it, or one of its relays, was not heard. An export first asks its zones, and has a gap if it touches such a span | `TestAnExportOfAnUnwatchedTimeSaysSo` |
| An export lost a transfer and sites' changes after 300 more events | Events that only a zone's own list had were taken to be in the list of all | A zone's list remembers when it last dropped one | `TestAnExportKnowsWhatOnlyAZonesOwnListHad` |
| The console said "Nothing since the API started" of a held feeder | A zone's notable events were sought only among its last 300, and an empty list was taken for none ever | They come from the list of notable events. Each list says `since` when it is whole, and the console shows that | `TestAZonesNotableEventsOutlastItsRoutineOnes` |
| A stream that was resumed after the API's clock had been set back lost events, with no gap | An id above the newest was taken for "up to date" | It is of an earlier life, and gets a gap | `TestAReaderFromALifeWithALaterClockIsToldOfAGap` |

`TestTheConsoleTakesOnlyTimesThatHaveBeen` had stopped every node and then required "There are no events", which is this bug. It now requires that of a quiet time in which the zone ran,
and "No events are known" of the outage.
