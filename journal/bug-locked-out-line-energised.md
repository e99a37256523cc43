# Another switch energised a line that was locked out

Found by an independent test of the switches, on the real programs, in eight ways.

| It showed as | Cause | Test, in `internal/protocol` |
|---|---|---|
| A new order at the locked-out switch, or a hold's refusal of one, let a barred island close | The bar went by the reason of the switch's last order, which the next one overwrote | `TestALockoutBarsOthersWhateverIsAskedOfItsSwitch` |
| A switch that was declined while open barred nothing, and its dead feeder took another's load | The same | `TestASwitchThatIsDeclinedWhileOpenKeepsItsLineOpen`, `TestAFeederThatIsCutOffSuppliesNoOther` |
| Clearing the request in a lockout let an island form | The same | `TestALockoutUnderAnOrderBarsOthersUntilItIsWithdrawn` |
| A switch closed while the other's gateway, or the agents, were down; or after a lost log | Silence was taken for "at home" | `TestNoSwitchClosesALineWhoseOtherSwitchIsNotHeard`, `TestALiveIslandDoesNotCloseALineThatMayBeLockedOut`, `TestALockoutOutlastsALostLog` |
| A withdrawn tie opened though its section was barred, and left the feeder dead | It looked at the bar only once it was open | `TestAWithdrawnTieStaysClosedWhileItsSectionMayNot` |

## The rules

Two earlier fixes added cases. `models/line` has these instead.

- The bar goes by **position**. An open switch bars until it is withdrawn. Its `Cut` says how much, and only its closing or a withdrawal lowers that.
- Before each move a switch **calls the roll**, and all other switchgear of the zone is read again.

| Question | Chosen | Lost |
|---|---|---|
| What of a controller that shows the line which another switch has opened? | It follows that switch, if it opened as that one did, in sight of its gateway, with `local` off | Barring for it too, which would need a `rejoin` after every restoration |
| Is a standing permit enough, if silence revokes it? | No: a call for each move | Silence takes seconds to notice, and a permit outlives its leader |
| Does a roll wait for a switch with no device? | Not once its node has said so | It knows no more than the log, and after a restart would wait for its operator |

## What it costs

- A dead gateway of switchgear stops the other switches of its feeders, both ways.
- A live island's gateway needs the agents to rejoin, if its feeder has other switchgear. No design has both: only the agents can tell it of a lockout elsewhere. Its controller may still close at any time.
- Each move there takes two more round trips and a reading.

## What a second test found in the fix

| It showed as | Cause and fix | Test |
|---|---|---|
| A switch that tripped at any time while another was in force barred nothing | "Follows" went by the bar. It now needs an opening within 3 s of the other's, and ends when that is back | `TestASwitchThatTripsWhileAnotherIsInForceDoesNotFollowIt` |
| A switch closed on an answer that was 6 s old | A call lasted longer each time that the move was refused. Only a slow answer lengthens it now, and never the answer's own life | `TestAnAnswerToARollDoesNotLastLongerForAMoveThatIsRefused` |
| Switchgear that took 400 ms to read kept the others from ever going home | Its silence barred them, which voided their call. Silence now counts after 5 s; safety rests on the call | `TestASwitchWaitsForSwitchgearThatIsSlowToRead` |
| After an election, a dead node with no switchgear stopped the others | Only the leader knew that it had none. The log has it | `TestNoSwitchWaitsForADeadNodeThatTheLogHasWithNoSwitchgear` |
| A withdrawn tie opened though a relay could not go back, and left the feeder dead | Only the way out looked at the relays. The tie now waits closed, and that relay may be bypassed | `TestAWithdrawnTieStaysClosedWhileItsRelaysCannotGoBack` |

Seed 25715 of `TestSwitchesInAnyOrder` then lifted a new log's bar by restarting the one relay that was not in normal. A relay that is unheard now keeps it (`TestANewLogDoesNotTakeASilentRelayToBeInNormal`).
