# A concentrator's old values invented a person

**Found by** an independent test of gateways, with a DNP3 concentrator that polls once a second. Nothing had failed.

**How it showed.** Relays obeyed fast trip, and were then shown in local control. The head went on reclosing.

**Cause.** Good flags were taken to show that a value was new. The node gave its move up after W, and blamed a person when it showed.

**Fix.** The rule for Modbus now holds on every protocol: with neither `alive` nor `direct`, a device is not believed after a move until it shows that move, and it is never shown as current.
Three additions keep released profiles working:

- On DNP3 and MMS a pass vouches too, since commissioning times the readings. Adding `direct` would have voided that pass.
- There a relay's unshown move is repeated every 30 s for good, as often as its zone used to try again. Time alone never ends the doubt.
- A move of which the device refused every copy is given up after 30 s. Otherwise one failed check of synchronism would stall switchgear until a restart.

**Cost.** Such a feeder reaches fast trip, but shows as `partial` until its profiles have either key. A write to such switchgear that is lost stalls the change, with an alarm.

**Tests.** `TestAConcentratorsOldValuesInventNoPerson`, `TestAStoredReadingNeverDeniesAMove`, `TestAPassVouchesForTheAgeOfFlaggedReadings`, `TestAnUnshownMoveIsRepeatedForGoodOnlyBehindGoodFlags`.
