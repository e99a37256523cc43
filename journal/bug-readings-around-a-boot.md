# Readings went wrong around a relay's boot, and with a signed stamp

**Found by** an independent test of gateways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A sound DNP3 relay stayed unread after a restart | It refused a read with flags as it booted, and took the next, without. That choice lasted for the connection | Flags are given up only if they are refused after a read has worked | `TestARefusalDuringABootCostsNoFlags` |
| An event said that a relay in fast trip went to group 1 | Its group was read as it booted, and `healthy` afterwards | `healthy` is read first and last | `TestAGroupThatWasReadDuringABootIsNotBelieved` |
| A stamp over 32767 was called wrong on DNP3 | Analogs were read as unsigned | They keep their sign | `TestAnAnalogKeepsItsSign` |

**Cost.** One more request in each reading of a Modbus profile that has `healthy`.
