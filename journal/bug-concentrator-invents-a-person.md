# A concentrator's old values invented a person

**Found by** an independent test of gateways, with a DNP3 concentrator that polls once a second. Nothing had failed.

**How it showed.** Relays obeyed fast trip, and were then shown in local control. The head went on reclosing.

**Cause.** Good flags were taken to show that a value was new. The node gave its move up after W, and blamed a person when it showed.

**Fix.** The rule for Modbus now holds on every protocol: with neither `alive` nor `direct`, a device is not believed after a move until it shows that move, and it is never shown as current.
Three additions keep released profiles working:

- On DNP3 and MMS a pass vouches too, since commissioning times the readings. Adding `direct` would have voided that pass.
- A move that the device refused, or there left unanswered, is given up after 30 s. Otherwise one dropped connection would leave a section dead until a restart.
- Time never ends the doubt about a move that it accepted. There a relay's is made again every 30 s while the leader asks, and switchgear counts as watched meanwhile.

A second independent test broke the first version, which repeated any move for good: onto a spare with another stamp, and after a later order.

**Cost.** Such a feeder reaches fast trip, but shows as `partial` until its profiles have either key. A move that such switchgear accepts and never makes stalls the change, with an alarm.

**Left.** An unanswered move that is made, behind a store that keeps good flags on values over 30 s old, still passes for a person's.
A move that was accepted and dropped is made again even if its order has been taken back, since its zone cannot go on without it.

**Tests.** `TestAConcentratorsOldValuesInventNoPerson`, `TestAStoredReadingNeverDeniesAMove`, `TestAPassVouchesForTheAgeOfFlaggedReadings`, `TestAnUnshownMoveIsRepeatedLateOnlyIfTheLeaderStillAsks`, `TestARestorationFinishesBehindAConcentrator`, `TestAFailedClosingStrandsNoSectionBehindAConcentrator`.
