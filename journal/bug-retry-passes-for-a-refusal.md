# A converter's retry passed for a refusal

**Found by** an independent test of gateways, with a converter that repeats a request whose serial reply is garbled.

**How it showed.** A head took its selection for fast trip, and answered the repeat with "busy". The feeder went back to normal, and the head then went fast above it.

**Cause.** An answer that the protocol defines as "not done" closed the write, whoever had passed it on.

**Fix.** Without `direct`, a write that was sent is never refused, on any protocol, for relays and switchgear. It is waited for like one with no answer.
Modbus exception 1 costs only W, since that is how a node learns which function its device takes.

**Cost.** With neither `direct` nor a pass, a relay is asked again for 5 s, unless for normal's default, but any other move waits 30 s. So does a closing. With a pass a refusal costs W.

**Tests.** `TestARefusalThroughAConverterMayBeOfItsRetry` and `TestAConvertersRetryLeavesNoHeadOnFastTrip`. `TestAnUnvouchedRelayIsNotTakenToHaveStayed` had required the bug.
