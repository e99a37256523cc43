# A slow recloser missed the 5 s when it was turned round

**Found by** an independent test. With a write bound W of 2 s, fast trip was ordered as the relay returned to normal. It reclosed for 5.6 s at answers of 650 ms, and 6.4 s at 900 ms.

**Cause.** The next selection [must not leave](reclosing-beside-slow-leases.md#why-no-protocol-can-keep-the-5-s-with-a-w-of-25-s-or-more) until W after the last was accepted. Call an answer's time *a*.
With a second to switch, that wait forces 1.5*a* + 3 s. Up to three more answers were spent beside it.

| Where an answer went | Fix |
|---|---|
| The order came during the select of the step back, and the operate still left | The node calls the write off. So does a hold or a tag |
| The next select was sent only once the wait was over | The driver arms during the wait, and holds the operate until its end |
| The reading after the step back came too early to show it, and the next too late | If only one reading fits, it is put off until it ends as the select is due |
| The leader's question, and the move's own event, each called for another reading | A write's reading answers a question that came before the write was accepted, and the event that came with it |

The table has the longest reclosing of some 25 turns each, on the real driver and an emulated DNP3 recloser, in virtual time. Each cell is for a relay with events, a polled one and a quiet one.

| Answers in | 500 ms | 650 ms | 900 ms | 1 s |
|---|---|---|---|---|
| The first three fixes | 3.4, 3.7, 3.1 | 4.3, 3.8, 4.4 | 5.2, 4.4, 5.0 | 4.9, 4.5, 5.3 |
| All four, with turns twice as close | 3.7, 3.8, 3.2 | 4.4, 4.5, 4.5 | 4.3, 4.3, 4.3 | 4.5, 4.4, 4.5 |

**What lost.** Dropping the wait for any relay that sends events, as for a quiet one: the readings alone then take 5.5*a* + 1 s, and polled relays gain nothing.
Counting W from the node's look at its clock, and not from the acceptance: TCP may send a write again until its last moment, so that look does not say when it left.

**What is left.** By the sums, a turn fits in 5 s while answers take up to 1.1 s, with a second to switch. A relay that takes longer over both must be read twice before it shows its step back.
The search's relays take no time to arm, so no seed draws a write that is held or called off. `models/second` has the first, and the second is only a refusal.

**Cost.** If a relay's answers take between a third and a half of W, each of its steps back is read up to a third of W later.

**Tests.** `TestASlowRecloserStopsInFiveSecondsWheneverItIsTurnedRound`, and those in `protocol/turn_test.go` and `emulate/armed_test.go`. The first replaces a marked test
whose modelled relay acted on a command at once, and was charged two answers for it, so that it could not show an early select.
