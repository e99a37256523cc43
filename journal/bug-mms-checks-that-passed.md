# Two checks of an MMS relay passed when they should have failed

**Found by** an independent test of connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a relay's boot, fast trip was confirmed with its protection on a reclosing group | The search for each `ActSG` ran once, while a logical device did not exist yet | It follows a reading that worked, and is repeated after one that failed | `TestGroupsAreComparedWheneverABootEnds` |
| A feeder was shown in fast trip while its head's `Health` said alarm | Alarm is 3, and any number but 0 counted as on | Alarm counts as off | `TestAHealthOfAlarmIsNotHealthy` |

**Cost.** A profile that spans logical devices sends a few more requests with its first reading, and with the first after a failed one.
