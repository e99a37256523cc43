# Remarks that had waited flooded the record

**Found by** an independent test of remarks that outlast an API.

**How it showed.** After 200 orders for switches with no leader, the record gained about 900 copies of them a second, without end.

**Cause.** An API keeps 1,000 remarks, and a leader knew only its last 64 again.

**Fix.** The leader's number is now worked out from the API's. It keeps a list for each API, since five of them overran a shared one.

**Cost.** Up to 4,000 remarks of each API in a leader's memory.

**Test.** `TestRemarksThatHaveWaitedTogetherAreRecordedOnce`.
