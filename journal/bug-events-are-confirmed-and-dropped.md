# A relay's events are confirmed, and their values dropped

**Found by** independent tests. A person undid a move while a modem was out. The node confirmed the events of that, took its write for lost, and made it again. The record also had fast trip
during visits that only held events showed. And events of currents kept slow relays under constant reading.

**Cause.** An event only caused a reading. Only a quiet relay's were looked at, and then only for which point they named.

**Fix.** The DNP3 and MMS drivers decode the events of the group, local control and the tag, and keep them from one connection to the next. Each DNP3 read also asks for those that wait.
The node plays a visit that only events show as if a reading had shown it, so the rules for people are not written twice. It ends the record's stay, and so does a loss of events.
A relay whose move comes with no event is polled from then on. If it is quiet it keeps to its polls and raises an alarm, since polling it cost 2.9 GB a month.
All of this is decided in `device.Filter`, which has no I/O, so that the simulator runs it too.

**Cost.** Nine more bytes in each read of a DNP3 relay that is not quiet. A quiet relay's reads had them already.

**Tests.** `TestAChoiceThatOnlyEventsShowIsKept`, `TestAVisitThatOnlyEventsShowEndsTheStay`, `TestAVisitBetweenTwoReadingsComesWithTheSecond`,
`TestEventsOfCurrentsNeitherCauseReadingsNorFailThem`, `TestAQuietRelayThatWillSendNoEventsKeepsToItsPollsAndSaysSo`, and the model `visits`.

**Found in the first fix,** by an independent test. A standby that took over dropped the events, since it had no reading to compare with. If they show a visit and two groups, and the zone has a move open,
the group is now the person's. And a visit with no event of a group made a lost move for fire a person's choice. It now chooses nothing.
Tests: `TestANodeThatStartsKeepsAChoiceThatOnlyEventsShow` and `TestAVisitThatChangesNoGroupLeavesALostMoveTheZones`.
