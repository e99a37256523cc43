# What the leads about devices and SCADA showed

Two independent tests of connectors left these untried.

| Lead | Result |
|---|---|
| An MMS `Health` of alarm counts as healthy | True, and fixed: `TestAHealthOfAlarmIsNotHealthy` |
| An outstation that takes no read by range is never read | True, and fixed: `TestAnOutstationThatTakesNoRangeIsReadByClass`. Remembering the refusal lost a booting relay's flags, so they are asked for each second while none come: `TestFlagsAreAskedForAgainAfterALongBoot` |
| Behind a concentrator, each move of switchgear is sent again | No longer: `TestARestorationFinishesBehindAConcentrator` |
| Models 701 to 704 | One bug, [a countdown that reads 0](bug-inverter-gaps.md). They pass `TestEveryBehaviourMeetsEveryKindOfDevice` |
| Islands | One bug, [a silence at each start](bug-island-silent-at-its-start.md). Their switchgear passes that table, and 650 seeds with held writes |
| Held writes to inverters | Three bugs: [after a restart, of the driver's own](bug-inverter-gaps.md), and [a retry](bug-inverter-retry-passes-for-a-refusal.md) |
| Metered links | On real processes, a fast trip behind a concentrator finished, and none was shown falsely. One run |
| The API's TLS | On real processes, an order went through with the API's authority. With another, with none or by plain HTTP it exited 3, and nothing moved. One run |
| Gateways, stamps, fences, commissioning, SCADA's TLS, and points after a change of plan | The second of the two tests ran these |
| Disabling unsolicited responses does not end the wait for a confirmation | No longer: `TestEventsOutlastAConnectionAndARetryIsUnchanged` |
| A dead zone starves other feeders' latches off | True, and fixed: `TestADeadZoneKeepsNoOtherFromItsLatchOff` |
| `short` is vouched for while the ordered mode is unknown | No, by the code: the API gives no mode either then, so `short` has bad quality |

## Why a profile with neither key shows `partial`

Fast trips and restorations finish on a DNP3 profile that has neither `alive` nor `direct`. But a reading that shows the node's move vouches only for that move.

This was run on real processes, with a concentrator that polls a relay after each control, and otherwise once a minute. Up to the end of a fast trip it gives the same answers as the relays themselves.
A person then put the head on its reclosing group. 15 s later eb9f02d still showed `fast-trip`, and this version `partial`. So any rule that goes on showing `fast-trip` for such a profile breaks P7 with no fault.
For the same reason its settings are `unknown`, and so is an inverter none of whose registers has ever changed.
