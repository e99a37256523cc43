# What was proven was not what is entered or installed

An independent test of the protection engineer's commands found each.

| What went wrong | Cause | Fix |
|---|---|---|
| A fixed relay was proven as directional, though the file's `default_type` is not | The default was given only to relays that the planner sets | It takes the type. One with no CTs takes the type's flat point and want of direction, so that older files still open and no hydraulic recloser is credited with an instant reset |
| A disk tripped in the third shot of a recloser two levels down | Shots were added up only for the next device | Each device that is slow to reset is paired with every recloser beyond it, in the modes too |
| A 347 A transformer was graded against a 200K link | The table of links ends there | Above it, the link is that of the whole amps |
| A row with 111 A, and 100 A as its secondary amps, was proven | The two could differ by 0.006 A secondary, whatever the value | They must agree to 0.5% too, and the secondary amps are proven |
| A table's timers were not those of the plan beside it | Both columns were ignored | `verify` fails on them, unless it writes a new table |
| A fast trip was said to give up reclosing, and a recloser with one group still reclosed | The list was fixed text | It follows the groups, and the recloser is named |

A later test of the planner found these.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| `amend` kept a relay's numbers under a new type, with a margin of 0.053 s. New reclosures were not proven either | A plan's groups carry the flat point, reset and shots of the relay that they were made for | A relay on which they would behave otherwise gets new groups | `TestAnAmendmentProvesARelayAsItWillBehave` |
| A relay was loaded with reclosing before the disk two levels above it | The order was proven on the running grid's relays, which have no such pair | `loading.go` proves each half of a pair as it is once loaded | `TestADiskIsLoadedBeforeARelayThatGainsShots`, `TestABackupIsLoadedBeforeARelayWithASlowerBreaker` |
| A cable before a recloser took 1.45 times its withstand | A wire was graded only with its own relay's shots | A recloser answers for the wires on its way too | `TestAWireMustStandTheShotsOfARecloserBeyondIt` |
| A motor's start blacked out a proven island | Only the relays were proven for it | The mode names it, as it does cold load. No setting of a relay can help | `TestAnIslandNamesAMotorWhoseStartTripsItsBattery` |
| An imported relay lost its slow breaker | That went with the settings | It is kept | `TestAnAdaptiveRelayKeepsItsBreakersTime` |
| A controlled capacitor that the script left open was dropped | Its terminal was looked at before its control | It is switched, and out | `TestAControlMakesEveryStepOfItsCapacitorSwitched` |
| An island's relays had no duty against damage | It went with the linear island's weakest faults | It stays | `TestAnIslandKeepsItsDutiesAgainstDamage` |
| A site listed as `PVSystem.pv1` stood beside the model's `pv1` | Only lines and buses could have their class | The model's sites keep their classes. Cutting the class off let `Storage.farm` replace `Generator.farm`, which is worse, and was undone | `TestAListedSiteMayHaveItsClass`, `TestAListedSiteReplacesNoneOfAnotherClass` |
| A listed relay deleted a fuse on a transformer of its line's name | Seats were matched by name alone | They must touch the line, and each replacement has a note | `TestAListedRelayReplacesNoDeviceElsewhere` |
| `2.500` kVA was read as 2.5, and `N` waived a backup | Tabs were taken to mean a decimal point, and names as evidence of one | It is refused. `N`, `none` and the like mean no | `TestErrorsNameThePlaceAndCause`, and the test above |

A test of `loading.go` found that no study has both relays of a pair new on the running network. New shots or a loss of direction are then not proven there, if the network changes in the
same step, and some upgrades of a relay are refused. `bug-old-and-new-relays.md` has the fix.

The tests of the first table are in `testbed/trial/states_test.go` and `commands/proof_test.go`.
