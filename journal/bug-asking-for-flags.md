# A DNP3 relay was asked for flags at the wrong times

**Found by** an independent test of the fixes to devices.

**How it showed.** A slow relay with no flags now and then showed as silent. One that refused flags as it booted was believed without them for as long again.

**Cause.** Each question makes a reading late, and [one schedule](bug-three-device-fixes-go-too-far.md) served every relay, booting or not.

**Fix.** For 5 minutes after a restart or a new connection, a relay that answers in 25 ms is asked at every reading.

**Cost.** A quick relay with no flags gets twice the requests in those minutes.

**Given up.** A slow relay has both faults still. DNP3 allows one request at a time, so asking more or less often trades one for the other.
Asking only after a restart indication was tried. An independent test dropped the link in mid-boot, and a lost point was then believed for good.
Asking between commands was not tried, since it could make a selection late. [Both have since been dealt with](what-a-reading-can-deny.md#a-booting-dnp3-relay-was-believed-without-flags).

**Tests.** `TestAQuickOutstationsFlagsCountAsSoonAsItHasBooted` and `TestASlowOutstationIsAskedForFlagsEverLessOften`.

**A second independent test of the fix** had a relay refuse flags for 2 s on an old connection. It was believed without them for a minute, since the wait counted from the connection. It now counts from the first refusal: `TestABriefRefusalOfFlagsOnAnOldConnectionIsSoonOver`.
