# Nine bugs of devices that are limits

Each had a test that was expected to fail, and an argument that it cannot be fixed. We read each argument again against the code, and looked for a way round it. All nine stand.
In each, two histories give the node the same answers and need opposite actions. The node takes the side that costs time or gain, and the test now asserts that, and that the wait ends.

| Limit | The other history | A way round that we looked for | Test |
|---|---|---|---|
| Twins of an old plan share a stamp | The cables are not swapped | Only a new stamp in the relay tells. Giving one in the plan alone would stop the node from moving it | `TestTwinsOfAnEarlierPlanKeepTheStampThatTheyHold` |
| An owner's limit ends if it follows a node's lowest yet | The inverter has a floor, and would be held on it for good | Writing again shows which, but only by replacing the owner's limit. `sole_writer` states that there is no such owner | `TestALimitThatMayBeTheInvertersOwnFloorEnds` |
| A new node holds a fast trip up for 37 s | A converter holds the last life's move | Selecting the present group again flushes nothing, since a converter may reorder. A select that commissioning has tested ends the wait already | `TestANodeWithANewFolderHoldsAFastTripUpOnlyWhileAMoveMayBeHeld` |
| Nothing closes for 30 s after a lost move | The move is held | A second closing is harmless by itself. But the first could then land after a trip or an opening, so the wait only moves to where it guards a crew | `TestAClosingThatDoesNotShowIsMadeAgainOnceItCannotLand` |
| A new log waits 30 s beside a switch's new node | A closing is held, and both memories of it are lost | The relays' groups cannot rule it out, since a tie's may be another mode's | `TestANewLogWaitsOnlyWhileAClosingMayBeHeld` |
| A controller's request is refused for 30 s | It is the last life's held write, from before an operator's order | Carrying it out after the 30 s fails, since a held write leaves the request on too | `TestAControllersRequestSoonAfterARestartMustBeMadeAgain` |
| A limit is not counted for 30 s after a restart | A rise is held | Storing each rise first makes it wait for a disk, and an old folder still lacks it. All that is lost is gain | `TestALimitCountsAgainOnceNoWriteFromBeforeARestartCanLand` |
| A sound relay with neither key shows as `partial` | A store answers for it | Its own move dates one reading, and no later one. [`deploy` now refuses a new one](what-a-reading-can-deny.md) | `TestASoundRelayWithNeitherKeyIsNotVouchedFor` |
| A sleeping inverter is unknown all night | A logger lost it at dusk | The time of day would show that it cannot generate, but not for storage, and no safety may rest on that clock | `TestASleepingInverterBehindALoggerIsUnknownUntilItStirs` |

Only the first can give a wrong answer. It needs swapped cables as well as a plan of an earlier release, and the changelog says how to end it.
