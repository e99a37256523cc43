# A healthy standby was not tried

Found by a design review and by an independent test, on the real programs.

## How it showed

- A server's uplink slowed past the reclosers' select timeout. It could read them, but not move them, and they still reclosed 90 s after an order for fast trip.
- After both servers had lost the reclosers for 92 s, only the spare's path came back. It was tried 84 s after the order.

## Cause

A stint failed only by silence. And the wait before each takeover doubled up to 10 minutes, whatever was ordered.

## Fix

A stint also fails if its relay owes a move and is unwritable, 10 s after the first try failed. A failed node gets no more rights while its spare answers, or its probes would put the takeover off for ever.
The wait is at most a minute, and each order resets it. A reading resets it only if no move is owed, or a relay that refuses both nodes would change hands every few seconds.

A relay that owes no move stays with its node, since a new stint would forget that it is unwritable, and end the alarm.
The 10 s run on meanwhile. So a node that is known not to write is relieved as soon as a move is due again.

## Cost

A dead modem changes hands every minute, and not every ten. Each time is an epoch, and leaves the relay unread for W.

Tests: `TestAStandbyRelievesANodeThatCannotWrite`, `TestANodeThatCannotWriteKeepsTryingWhileItsSpareIsSilent` and `TestAnOrderHasTheOtherNodeTriedAfterALongOutage`.
