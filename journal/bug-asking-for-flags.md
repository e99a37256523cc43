# A DNP3 relay was asked for flags at the wrong times

**Found by** an independent test of the fixes to devices.

**How it showed.** A slow relay with no flags now and then showed as silent. One that refused flags as it booted was believed without them for as long again.

**Cause.** Each question makes a reading late, and [one schedule](bug-three-device-fixes-go-too-far.md) served every relay, booting or not.

**Fix.** For 5 minutes after a restart indication, a relay that answers in 25 ms is asked at every reading. A slower one is asked only in those minutes, at doubling intervals.

**Cost.** A quick relay with no flags gets twice the requests in those minutes. A slow one that gains flags later, or with no restart indication, is asked only at the next connection, as in eb9f02d.

**Left.** After its restart a slow relay still has both faults: about nine late readings, and belief between them. DNP3 allows one request at a time, so to lessen one adds to the other.
`TestASlowOutstationsFlagsCountAsSoonAsItHasBooted` is marked.

**Tests.** `TestASlowOutstationWithNoFlagsHasNoLateReading` and `TestAQuickOutstationsFlagsCountAsSoonAsItHasBooted` replace `TestASlowOutstationIsAskedForFlagsEverLessOften`.
