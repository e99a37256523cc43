# A tie that was not proven beside a bypass got a permit

**Found by** an independent test of the core.

**How it showed.** With a relay bypassed, a transfer was declined as not proven. After `--already` it showed as permitted, with no exposure.

**Cause.** A zone must follow a switch that is closed already, and it used the same test for the permit. The alarm did not look at the bypass.

**Fix.** The relays still follow. The permit needs a mode that spares the bypassed relay, and without one the switch counts as exposed.

**Test.** `TestAClosedSwitchGetsNoPermitWithoutARelayThatItsModeNeeds`.
