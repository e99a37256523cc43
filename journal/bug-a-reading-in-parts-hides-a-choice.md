# A Modbus reading hides a person's choice

**Found by** an independent test. A person chose a group and left between two requests of one reading. The node wrote over their choice, or a tie closed on it. A pickup that ended so revoked a pass.

**Cause.** The group is read before local control, so a reading could have the old group and no person. The relay never stood like that.

**Fix.** A reading of several requests is made again if local control has just gone off, or a leased relay's pickup. That covers switchgear, and MMS with small messages.
A selection is also refused if a poll or an event has shown another group or a person since the node's last answer. Reading the signals twice each time lost, since it slows every slow relay.

**Cost.** One more reading after each visit, and after each fault at a leased relay.

**Tests.** `TestAChoiceBetweenThePartsOfAReadingIsKept`, `TestAModbusReadingNeverHasAPersonsOldGroupWithoutThePerson`, and the model `visits`.
