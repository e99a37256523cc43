# What a reading can deny: frozen stores and lost flags

## A frozen store denied a move

A relay with neither `alive` nor `direct` was believed on its old group 30 s after a move that seemed to fail. But a converter may have repeated the write, the relay refused only the repeat, and the store then frozen.
The zone could then call the change off past a relay that had moved. A restart of the node had the same effect on any move that had yet to show, since the doubt was kept only in memory.

| Option | Result |
|---|---|
| Refuse every such profile | 13 tests of deployments and one of a restore failed. It would block a repair, and push a user to a false `direct` in the middle of one |
| Never believe the old group, and do nothing else | One refusal that outlasts the 5 s of repeats stalls a fast trip for good |
| **Never believe it, store the doubt, repeat the move every 30 s, and refuse only new relays** | Chosen. The repeats come when the leader's second try used to, so a relay that takes writes again moves as soon as before |
| The same for switchgear | `TestAFailedClosingStrandsNoSectionBehindAConcentrator` failed: its node moves it only from a position that it has read, so one refusal would cut a section off until a crew came. So it kept the old rule at first, and [is now refused](#switchgear-needs-one-of-the-keys) |

A relay is new if the running plan has neither its name nor its address. So one that is replaced, moved, renamed or restored passes, and so does one that loses `direct`.
The alarm has a name of its own, since a standing `RelayInDoubt` would hide the next relay in doubt.

**Cost.** A change cannot be called off at such a relay while it refuses writes. If its node restarts meanwhile, nothing repeats the move, since an old disk could name one that no certificate allows any more. A visit or either key ends that.

**Tests.** `TestAFrozenStoreWithGoodFlagsDeniesNoMoveThatSeemedToFail`, `TestARelayThatHasRefusedAMoveIsBelievedOnlyOnceItIsRepaired`, `TestAChangeThatAnUnvouchedRelayRefusesIsCalledOffOnlyOnceThatMoves`, `TestOnlyANewRelayNeedsDirectOrAlive` and `TestAChangeOfPlanAddsNoRelayWithNeitherKey`.

## Switchgear needs one of the keys

Switchgear that had been deployed with neither key was still believed 30 s after a move that seemed to fail. That was one case of a wider fault: its zones went by every stored reading, though no client was told that it was known.

| Option | Result |
|---|---|
| Never believe the old position, as for a relay | It ends that one case, and a frozen store still hides a move of the controller's. One refusal would strand a section, and the user would first learn of it in an outage |
| A node refuses to start | Under `serve` it would take a substation's relays with it |
| **`deploy` refuses it, and a node that has such a profile already believes no reading** | Chosen. The node makes no move, and logs why. Three special cases of the switch's logic and a flag on the wire are gone |

**Cost.** It breaks a deployment of 4cca65ba's that has such switchgear. `alive` must change within a second, so switchgear behind a concentrator that scans every 2 s can now only be worked by hand. With `alive` forced on it, a restoration there ended as `not_permitted`.

**Tests.** `TestSwitchgearThatMayBeAnsweredForIsNeitherKnownNorWorked` and `TestEvenDeployedSwitchgearNeedsDirectOrAlive`. The tests of switchgear behind a converter now give it `alive`, and the concentrator that a restoration finishes behind scans every 200 ms.
That showed a fault of the emulator's: with `quality lost` it froze the bits of its group and marked only the number.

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

That left a slow relay which its node first met in mid-boot. It looked like one that has no flags until the next question, which could be minutes after the boot.

| Option | Result |
|---|---|
| A key that says that it has flags | The default stays wrong |
| Believe nothing without flags for the first 5 minutes | A sound relay with none is unreadable for that long after an upgrade, and cannot be commissioned |
| **Ask after every reading, until it has refused for 5 minutes since its restart** | Chosen. A value counts only if flags are refused after it was read, so the end of a boot cannot fall between. The node remembers the outcome, so a new connection does not begin it again |

It costs a slow relay with no flags twice the time for each reading in those 5 minutes. The special case for answers within 25 ms is gone.
While a relay refuses flags, it is believed like one that has none. That rests on its `alive` or `direct`.

**Tests.** `TestASlowOutstationThatIsFirstMetInMidBootShowsItsFlagsAtOnce`, `TestAnOutstationThatRestartsMayHaveFlagsAgain`, `TestASlowOutstationsFlagsCountAsSoonAsItHasBooted`, which now has the relay give flags before its boot, `TestARelayThatHasGivenFlagsIsNotBelievedWithout`, `TestARelayThatIsReplacedByOneWithNoFlagsIsBelievedInTheEnd` and `TestASlowOutstationWithNoFlagsHasNoLateReadingOnceItCannotBeBooting`.
