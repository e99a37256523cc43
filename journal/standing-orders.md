# Orders that stand

## The problem

A morning's list was played on a deployment at f9ef0a8. A feeder on a tie refused the order, and later went back to normal with no alarm. One with no leader stayed in normal after its repair.
One desk's `normal` ended another's fast trip, and one retired name refused the whole list.

## Where an order lives

It is a note in the zone's book, beside the holds. That gave paging to the API, events, and carrying into a new log for nothing. The log's format did not need a new version, since the new fields follow only the new subject.
`Modes.Ordered` is now derived: the safest of the standing orders and of the last order with no id. The rule for changing mode already let a switch come before `Ordered`, so waiting for a tie needed no new step.

## A zone with no leader

| Option | Outcome |
|---|---|
| The API retries from its memory or its disk | The order is lost with that API. This is kept only for when no zone at all has a leader, and the answer says so |
| The zone's agents keep it until they elect a leader | It fails when they are the ones that are down |
| A list of errands in other zones, cleared on delivery | It needs a second write, and a restarted API could not say which silent feeders an order lists |
| **Every log has the whole list, and any API passes it on** | Chosen. The list is 125 bytes for 1,000 feeders. A short list is also given to other zones, so that three logs have it |

Only the last was built, so the others have no figures. Delivery needs some API to run, since zones have no route to each other.

An order is known by a drawn edition, and not by its id and a time. With times, an API whose clock was ahead could cancel an order that was given later.

Wrong guesses:

- That a cancelling could always win. An API that was cut off could then deliver one that its client had given up, after the order had been given again and confirmed elsewhere.
  A repeat is now counted, and a cancelling ends only the repeats that it knew of (`TestACancellingThatWasGivenUpEndsNoOrderThatAnotherAPIHasConfirmedSince`).
- That a hold need only be looked at when the time is up. If the way back has stalled on a dead modem, the crew that mends it would get reclosing back under its hold.
  A hold now calls such an end back (`TestAHoldCallsBackATimedEndThatHasStalled`).
- That `begin` could go by what the API had heard. One that had just started had not yet read the zone that kept the order. The feeder was found in fast trip with nothing to explain it, and stayed there after the cancelling.

## Smaller choices

- **Clocks.** The leader uses the record's rule for agreeing clocks. Doubt starts a fast trip and never ends one. The price is that one API with a wrong clock can start a scheduled order early, or keep one past its end. `ClockSkewed` stands meanwhile.
- **Two fast trips rank alike**, and the present one stays. Ranking them would send a feeder through normal, where it could stall with reclosing on.
- **An order with no id that is safer than a standing one is refused too.** It never overrides a standing order, and the refusal names that. The same order with an id wins.
- **A time with no zone** is read only in a zone that the user has named. Servers run on UTC, and `--until 20:00` would end a fast trip at 13:00 in California.

## What it costs

`bench/orders`, 1,000 feeders of 4 relays on 8 cores, with the data in memory and the rest of the machine busy. The two builds ran alternately, twice each, with three rounds in each run. Times are in seconds.

| | Into fast trip: median, range | Back to normal |
|---|---|---|
| f361695, no id | 1.97, 1.71 to 3.01 | 2.19, 1.44 to 2.57 |
| With standing orders, no id | 1.86, 1.08 to 2.89 | 2.05, 1.04 to 2.95 |
| With an id and an end; `cancel` | 1.71, 1.35 to 2.47 | 2.04, 1.24 to 2.31 |

The differences are within the noise. The first order after `begin` is the slowest, and it was never the standing one. The later build has the day's other changes too.

## How it is checked

`models/standing` holds in 216,788 states, and fails without each of its 15 rules. Half of the orders that the search's plots of modes ask for now stand, and three plots are about them alone.
It found the eight bugs of `planted/standing_test.go` after 51 to 880 seeds. With no bug, 7,300 seeds on grids with modes passed.
