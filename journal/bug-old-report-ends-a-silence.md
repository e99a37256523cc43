# An old report showed a lapsed group as current

**Found by** the audit's `readings true`, in `live --serve`, with no starving near it.

**How it showed.** A relay's node was paused for 6 s, and the relay fell back after one. For about 0.1 s after the node woke, the API showed the relay on its leased group and not as stale, against P7.

**Cause.** The node froze just after a reading, and reported that as it woke. Any new answer ended the relay's silence. A link that holds a report up does the same, and the wrong group then shows until the relay is given up again.

**Fix.** The leader shows a relay as silent until it has answered the grant that it owed when it was given up, or a later one. No answer is older than its grant. The leader's decisions are as they were: those already go by a report's age.

**Cost.** After a silence, a relay can show as silent for one more round trip.

**Test.** `TestAReportFromBeforeASilenceShowsNoGroupAsCurrent`.
