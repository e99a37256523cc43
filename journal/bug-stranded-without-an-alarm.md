# Switchgear that refused to close raised no alarm

**Found by** an independent test of devices, and again by one of the clients, with a dead gateway or link.

**How it showed.** The gateway opened a section, and the controller turned down the closing. The load stayed dead, and nothing needed attention.

**Cause.** Alarms went by the switch's state, which was an ordinary one.

**Fix.** The leader flags switchgear that has stood open with an order for 10 s, whatever holds it up, unless another switch is in force and may supply its line. So it does one that falls silent for as long with an order to open. A new leader flags one that it finds open at once, so an election clears no alarm.

**Tests.** `TestSwitchgearThatRefusesToCloseRaisesAnAlarm`, `TestASwitchWhoseGatewayDiesAsItOpensIsStranded` and `TestASwitchThatIsBarredWithItsLoadCutOffIsStranded`.

**Cost.** An election in the middle of a sound move raises the alarm until the switch closes.
