# A confirmed cancelling was undone by another API

## The problem

The audit cut an API off, and gave it an order. It then gave the same order at the other API, and cancelled it there. When the cut healed, the feeders went back to fast trip, and stayed there with no alarm.

Each API had drawn its own edition, and a cancelling ended only those that its API knew. [An earlier fix](bug-standing-orders-and-crossings.md) had the first API drop its edition on hearing of the cancelling.
`TestNoTimingOfACutUndoesAConfirmedCancelling` plays 27 timings of the cut, the waits and the healing. Before this fix, the cancelling was undone in so many:

| Before the cut, the id was | Fast trip | Waiver |
|---|---|---|
| New | 15 | 15 |
| Standing | 0 | 0 |
| Cancelled | 27 | 27 |

All are now 0. A waiver that comes back takes a feeder out of fast trip. There were four ways back:

- The request was still being sent when the cut healed, so it arrived before its API had heard anything.
- The order and the cancelling fell in the same second, and times were whole seconds.
- The id had ended before. A second cancelling succeeded, and left no trace.
- The first API reached a zone that was not on the list. The order was then saved, and so was never dropped, however long the cut.

## Why nothing found it

`models/standing` lets anything arrive at any time, but gives an order one edition. `models/apis` has no standing orders. The search has no APIs.
The tests of two APIs waited for the default time, by when the first API had stopped sending and the clock had passed into another second.

## Options

Only the last was built, so the others have no figures.

| Option | Outcome |
|---|---|
| The API reads a zone before it sends | A datagram that is on its way cannot be called back |
| The edition is a hash of the terms | `--until +90m` gives other terms each time. An old cancelling in an unheard zone would end today's order |
| The zone refuses a sender that has not seen its last cancelling | It needs no clock, but misses the copy that another zone keeps |
| The latest word by the clocks always wins | A clock that is ahead could end a fast trip that feeders follow |
| **Date each word. A zone keeps out an order that is older than a cancelling of its id and owner** | Chosen |

The date is the API's clock in milliseconds, raised above every word on that id that the API knows. So clocks compare only words that were said unaware of each other.
They can keep an order out of a feeder, and never end one that it follows, except for a waiver. A cancelling is confirmed only once every listed feeder has logged it, and has no other edition standing.

A note's date follows a flag that was spare, so older logs open as before. `models/editions` holds in 6,357 states, and fails without each of its seven rules. The search still has no APIs, and draws none of this.

## A cancelling that every log has forgotten

A log remembers 16 ended orders. A feeder that had no leader through more, and through a restart of every API, came back with its order. If that listed no other feeder, it was shown as met. A backup brought one back too.

| Option | Outcome |
|---|---|
| Remember more in each log | Every zone's state grows, and there is still a bound that one season can reach |
| Keep a cancelling in the logs until its whole list has it | One dead feeder pins every day's order. It does nothing for a restore |
| **Each API keeps the cancellings that it has seen on its disk** | Chosen, and the only one built. No answer waits for that write |

It was a wrong guess that such a cancelling can always be repeated. People give a new order and then cancel the old one. A backup from before both has only the old one, so its cancelling ended a fast trip that was still wanted.
It now waits for the release of `lost-log`, as a timed end does (`TestARestoredOrderThatWasCancelledEndsOnceLostLogIsReleased`).

## What is left

- If a cut-off API's clock is ahead of the other's by more than the time between its order and the cancelling, the order counts as the later.
- A cancelling that failed, since it missed feeders which follow the other edition, loses to that edition. It must be repeated, as its answer shows.
- An API that has never heard of an id answers 404 to its cancelling, and logs nothing.
- If every API's disk is lost too, nothing remembers a forgotten cancelling. The feeder then follows the order, which errs towards protection.
