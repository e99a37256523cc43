# One DNP3 point that took no select turned off every select

Found by an independent test of the connectors, on real processes, with an outstation whose control modes differ by point.

**How it showed.** After the first pulse, every selection of a group went unarmed, and one that a converter held for 6 s moved a relay under a confirmed hold.
Switchgear whose request bits were direct and whose closings needed a select was opened and never closed.

**Cause.** The master kept one flag for the connection, and never cleared it.

**Fix.** It remembers each control by itself, and forgets one whose direct operate fails. `TestAPointThatTakesNoSelectCostsNoOtherItsSelect` shows it.

**Cost.** An outstation with no select at all is asked once for each control on each connection.

MMS already keeps a model for each control. Modbus has one flag for function 6 or 16, but either refusal turns it over, and neither function arms anything.
