# Two relays with one stamp could be swapped unseen

**Found by** an independent test of gateways, which crossed the cables of two heads.

**How it showed.** One feeder was shown in fast trip while its head reclosed, and the other's head was fast above normal relays.

**Cause.** A stamp covered only settings, which many relays share.

**Fix.** A new stamp covers the relay's name too. A running relay whose settings stay keeps its stamp, and so does one whose table states it, so none is loaded only for this.

**Cost.** A plan that is made afresh has other stamps than the last release gave it.

**Left.** Twins of earlier plans stay twins until they are next loaded. One pair in 65,535 shares a stamp by chance.

**Test.** `TestRelaysWithTheSameSettingsHaveDifferentStamps`.
