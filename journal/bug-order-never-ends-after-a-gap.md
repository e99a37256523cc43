# An order never ended after a time with no leader

## The problem

An independent test of the fixes for orders cut the APIs off, and paused a feeder's agents for 2 s. Its fast trip then outlasted its end. So it did while half of the zones were dead.

## The cause

A zone that has been without a leader may have missed the order that replaces its own. Only an API that heard most zones could tell it that it had not.

## The fix

The relays' nodes keep that fact for the zone. An API that owes an unheard zone protection warns them, before it answers the order. Each node remembers the first epoch that it took up after its start and its last warning.

The log has the point at which the first gap ended. If no API briefs the zone within 10 s, its leader asks the nodes. It goes by the clock again if half of them vouch for a time before that point, and none has been warned since.

Two independent tests of that fix then cut the relays off from the API during the gap, so that no warning arrived. So the nodes vouch for a gap only if the log shows that the zone had lost the APIs before it, or if an API has been heard for 10 s since. An exception for gaps of under 2 s was tried, and taken out: a feeder that was cut off just then left fast trip under the next order. One test also found that an order with a short wait left no warning.

| Option | Why it lost |
|---|---|
| End the order after a wait | It drops fast trip whenever the API is lost after taking the next order |
| Ask the zones that keep orders | Zones have no keys or routes between them. They also share machines, so the keepers have often had the same gap |

## The cost

An order's answer waits up to 1 s for the nodes of a zone that has missed it. An end within 10 s of a gap is that much late, or 15 s beside a silent node. A zone with a timed order logs an epoch when it loses or regains the APIs. After a brief gap that no warning reached, it ends its order on time, like any zone that is cut off.

## What is left

If most of the relays' nodes restart with the agents, or the APIs are lost during the gap, nothing in the zone can know what it missed. It keeps fast trip until an API is back: `TestAnOrderEndsWithNoAPIThoughItsZoneHasBeenWithoutALeader`.

No rule within the zone can mend that. It hears the same in that test as in `TestAnOutageThatNoWarningGotThroughLetsNoOrderEnd`, where it must not end the order. Only the keepers differ. Any three zones may be those, so it would need keys and routes to every other zone, and zones would no longer share nothing. That was not built.

To let the nodes vouch for any gap was tried. The first test then passed, and in the second the feeder reclosed under a saved fast trip.

## Tests

Those of `api/warned_test.go`, and the model `owed`.
