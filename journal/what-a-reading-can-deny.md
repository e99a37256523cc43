# What a reading can deny: frozen stores and lost flags

## A frozen store denied a move

A relay with neither `alive` nor `direct` was believed on its old group 30 s after a move that seemed to fail. But a converter may have repeated the write, the relay refused only the repeat, and the store then frozen.
The zone could then call the change off past a relay that had moved. A restart of the node had the same effect on any move that had yet to show, since the doubt was kept only in memory.

| Option | Result |
|---|---|
| Refuse every such profile | 13 tests of deployments and one of a restore failed. It would block a repair, and push a user to a false `direct` in the middle of one |
| Never believe the old group, and do nothing else | One refusal that outlasts the 5 s of repeats stalls a fast trip for good |
| **Never believe it, store the doubt, repeat the move every 30 s, and refuse only new relays** | Chosen. The repeats come when the leader's second try used to, so a relay that takes writes again moves as soon as before |
| The same for switchgear | `TestAFailedClosingStrandsNoSectionBehindAConcentrator` failed: its node moves it only from a position that it has read, so one refusal would cut a section off until a crew came. It keeps the old rule, and its position is never shown as known |

A relay is new if the running plan has neither its name nor its address. So one that is replaced, moved, renamed or restored passes, and so does one that loses `direct`.
New switchgear is refused by the same rule (`TestOnlyNewSwitchgearNeedsDirectOrAlive`).
The alarm has a name of its own, since a standing `RelayInDoubt` would hide the next relay in doubt.

**Cost.** A change cannot be called off at such a relay while it refuses writes. If its node restarts meanwhile, nothing repeats the move, since an old disk could name one that no certificate allows any more. A visit or either key ends that.

**Tests.** `TestAFrozenStoreWithGoodFlagsDeniesNoMoveThatSeemedToFail`, `TestARelayThatHasRefusedAMoveIsBelievedOnlyOnceItIsRepaired`, `TestAChangeThatAnUnvouchedRelayRefusesIsCalledOffOnlyOnceThatMoves`, `TestOnlyANewRelayNeedsDirectOrAlive` and `TestAChangeOfPlanAddsNoRelayWithNeitherKey`.

## A booting DNP3 relay was believed without flags

One schedule of questions [had to serve two ends](bug-asking-for-flags.md). Asking seldom believed a booting relay's lost points, and asking often made a slow relay with no flags look silent.

| Option | Result |
|---|---|
| A key `no_flags` | A working relay was unreadable after the upgrade, and held up its feeder's fast trip |
| Ask for both forms in one request | Not built. An outstation may refuse the whole of a request for one variation that it lacks |
| Remember flags for ever | A relay that is replaced by one without them would be unreadable until its node's folder was deleted |
| **Remember them until they have stayed away for 5 minutes on one connection, and ask between readings** | Chosen. At 300 ms an answer, the slowest reading fell from 600 ms to 300 |

Flags are remembered for each kind of point, since an outstation may have them only on some. Class 0 teaches nothing: there, one bad point can bring flags to its neighbours for a while.
A question follows a reading by 10 ms, when the next is furthest off. A command that comes just then still waits for it, as it would for a poll.
In a simulated deployment, a relay with no flags was then stale in 0, 1 and 251 of 1,200 samples, at 200, 300 and 400 ms an answer. One with flags had 0, 1 and 242, so what is left is the slowness itself.

**Left.** A slow relay that its node first meets in mid-boot looks like one that has no flags, until the next question.

**Tests.** `TestASlowOutstationsFlagsCountAsSoonAsItHasBooted`, which now has the relay give flags before its boot, `TestARelayThatHasGivenFlagsIsNotBelievedWithout`, `TestARelayThatIsReplacedByOneWithNoFlagsIsBelievedInTheEnd` and `TestASlowOutstationWithNoFlagsHasNoLateReading`.
