# A tie closed with no new order after 8 s unread

**Found by** an independent test of connectors.

**How it showed.** With `switch_ms = 10000`, the link failed as the section opened, and a person had the switchgear for 5 s. The tie closed when the link returned.

**Cause.** All of an opening's write bound was excused as travel, whether or not the controller answered.

**Fix.** Only answers that show no position count as travel. Any longer time with neither those nor a reading ends the order, as it does once the switch is open.

**Test.** `TestOnlyTravelThatIsSeenExcusesAnOpeningThatShowsLate`.
