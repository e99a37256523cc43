# The leads that tests of the connectors left

Each was followed in the code. Only those with a test were run.

| Lead | Result |
|---|---|
| MMS closings ask for no checks | They now ask for synchronism and interlocking |
| A Modbus reading of switchgear is several requests, so a move between them tears it | No write follows one reading. Each needs another that began once it was called for, and `local` is read last |
| A tie that trips and waits to reclose is closed again at once | A trip that is read halts it. One that closes and trips between two readings, with `local` off, answers as a lost write does, and the closing is repeated. Only the controller's lockout, rule 4, stops that |
| The reading before a write is not passed on | It is |
| An inverter that gives no `WMax` asleep cannot be read | It is read, and limited once it wakes: `TestAnInverterThatGivesNoWMaxAsleepIsLimitedOnceItWakes` |
| A pass leaves out the modes' groups, `report` and the MMS selectors | Left so. None is part of the fallback logic, reports are checked at each connection, and adding them would void every pass |
| Commissioning does not try the modes' groups | It now does: `TestAModesGroupThatFallsBackGetsNoPass`. That one outlasts a loss of power would need a second cut, which the released manual does not ask for |
| `deploy` takes `report` with `poll_ms` for switchgear | Left so. It then reports, and is polled at that rate only while in doubt. Refusing it would stop inventories that work |
| Commissioning's check of the boot time includes the person's delay | True, and nothing shows when the power came back. Safety rests on the `boot` of the relay's type, and the check only catches a gross mistake in that |
| Switchgear that stays open raises no alert | It had an alarm but no series. `SwitchStuckOpen` now counts those alarms: `TestSwitchgearThatStaysOpenRaisesAnAlert` |
| A pulse's `arm` admits an older write | True, and [past recall](bug-devices-past-recall.md) |

The inverter's emulator gained a knob for each habit that only mocks had shown: restarts, replacements, lost and ignored writes, late answers, a failed header, storage, charging, a timed
disconnection and no `WMax` asleep. `inverter_habits_test.go` has them. A `PVConn` that never says that it is ready has none, since nothing is disconnected any more.
