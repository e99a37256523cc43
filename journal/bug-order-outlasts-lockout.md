# An order from before the end of a lockout closed the switch

Found by an independent test of the switches, on the real programs. The node took an order to be as new as the moment at which it learnt of it.
Now an order counts only if it is known to have been made after the node saw the switch free. `models/order` has the rule.

| It showed as | Fix | Test |
|---|---|---|
| The request changed in a lockout while the gateway was down or paused | A change counts only between two readings in a row that have `local` off | `TestARequestThatMayHaveChangedInALockoutIsNoOrder` |
| Slow switchgear took the gateway's own request after a lockout | No change counts while a write from before may land | `TestARequestThatLandsAfterALockoutIsNoOrder` |
| `ctl transfer` or `ctl withdraw` waited for the gateway through a lockout | An order carries the time at which it was given | `TestAnOrderThatWaitedForItsGatewayThroughALockoutIsDropped` |
| A gateway with no disk took a section that had opened unseen for its own move | The log says whether it was open | `TestASectionThatOpensUnseenVoidsItsOrderThoughItsDiskIsLost` |
| So did one whose move had been refused | It forgets a move that cannot land | `TestAnOpeningThatWasRefusedIsNotTakenForTheGatewaysOwn` |

An order's age is judged to within one reading, about 250 ms, since one that follows `local` off at once must count.

## A visit that nobody reads

That has [its own page](bug-visit-while-the-gateway-is-down.md).

## What the search then found

`TestSwitchesInAnyOrder` found that an order which was given in a lockout still acted, if a later one had closed the switch before it arrived. Its age now counts in every state.
It also showed that repeating a transfer with no switchgear gave leave to close beside a lockout, if the permit had come after the first answer. The API now refuses that (`TestARepeatGivesNoLeaveToCloseOntoALockout`).

## What a second test found

| It showed as | Fix | Test |
|---|---|---|
| An order waited in the socket of a paused API | One that is read within 2 s of a pause counts as given before it. A ticket cannot date it: `ctl` fetches that after the pause too | `TestAnOrderThatMayHaveWaitedForTheAPIThroughALockoutIsDropped` |
| No order lapsed while a restarted node waited for its log, and a lapsed request barred less than a lockout | A lapse is one more way of being overtaken | `TestAnOrderLapsesWhileItsNodeWaitsForTheLog`, `TestARequestThatLapsesBarsAsALockoutDoes` |
