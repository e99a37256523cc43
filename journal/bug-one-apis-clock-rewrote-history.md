# One API's clock rewrote the history

**Found by** an independent test. An order was given at an API whose clock was an hour behind. The hour before it then counted as short of the order, with no doubt.

**Cause.** [The time that an order took to arrive](bug-history-hid-a-missed-order.md) is counted from its date, which was by that clock alone.

**Fix.** The API already corrected its clock by its zones' to put orders in sequence. That time now dates all that people do. A standing order that is given before any zone is heard is dated again when one is.
A doubt on every late order lost, since it would have doubted the true ones too. An order that an earlier release misdated stays so.

Test: `TestAnAPIsWrongClockDatesNoDeed`. Without the fix it fails only on its transfer, since the test bed's wrong clock did not reach an order's date. The tester's script shows the order.
