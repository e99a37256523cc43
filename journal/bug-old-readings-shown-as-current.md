# A dead server's feeders stayed in fast trip

**Found by** an independent test. With 0.45 s on each link, a frozen server's feeders were shown in fast trip for 8 s. With its last beats leaving a queue, that took 23 s.

**Cause.** A leader finds silence by arrivals, after three times its patience with the link. It knew how old each relay's word was, but only the record used that.

**Fix.** A view has that age for every relay. The API keeps the ages of the last nine seconds. A reading is outdated once it is over 3 s old, and 2.5 s older than their median, which counts as 6 s at most.
The relay is then stale, with its `age_s`, and its feeder is `partial`. When a leader asks again, or gives a relay up, has not changed.

**What lost,** by reasoning and not by trial:

- A fixed 3 s would keep every feeder `partial` on links of 2 s.
- The link's round trip stays long for a minute after it has healed, since a resting relay adds few trips. It also leaves out a slow device.
- The least recent age would make feeders flap where delays are random.

**Cost.** A view has a byte or two more for each relay, and datagrams have a new version. After a sudden rise in delay, feeders can be `partial` for some seconds.

Test: `TestAnOldReadingDoesNotKeepAFeederInFastTrip`.

**Found in the first fix,** by an independent test. A new API took the first age that it saw as usual, and showed a frozen server's feeders in fast trip for 6 to 8 s.
Seconds that it has not seen now count as 0. Where readings are usually over 3 s old, feeders are so `partial` for an API's first 4 s. Test: `TestANewAPITakesNoDeadRelaysAgeForUsual`.
A queue that grew slowly carried the median along. The usual age now rises only once the last three ages are not all above the median, so it follows a link that has become slow, and not one that is still slowing.
A limit on how fast it may rise lost, since a link of 2 s would then be `partial` for half a minute. Tests: `TestAReadingIsOutdatedBehindAQueueThatGrowsSlowly` and `TestAgesThatHaveStoppedGrowingBecomeUsual`.

**Found in the second fix,** by an existing test. On a fast link an idle relay's reading is up to 3.9 s old, as we then measured. So a sound feeder was `partial` for a moment, at a new API or after a busy time.
The usual age now counts as at least 2 s, so no reading is outdated before 4.5 s. A leader still finds silence sooner on a fast link. Test: `TestAnIdleRelayIsNotOutdatedBetweenTwoPolls`.

Metered and quiet relays are outside this rule, and keep to their 60 s on links of 2 s: see `TestADeadMeteredRelayLeavesFastTripWithinAMinuteOnSlowLinks`. An unvouched relay never counts as in fast trip.
