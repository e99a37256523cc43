# The last sweep's failures

## Problem

The last sweep, of a18a4408, failed the seeds below. It was too late for a new rule of the protocol, and no checker was to be loosened.
Each seed was shrunk, traced in its history, and played on 54e837c7 with `search --scenario`. All are kept in `internal/testbed/search/testdata/open`, with marked tests.

| Seed | Report | On 54e837c7 | Cause |
|---|---|---|---|
| 1500081488 | `Reclosing` | Passes, but its neighbours fail | The known issue of slow relays under `leases` |
| 1500089878 | `Reclosing` | Fails alike | The checker times a feeder whose mode is unknown |
| 1500109990 | `Convergence` | Fails alike | The checker blames a slow link for what holds do |
| 1510000065 | P1 | Cannot be played: it lacks the key `needed` | The checker takes a state that people made for proven |
| 1510075501 | A copy moved a route | Fails alike | A recovering agent dropped the original |

## Slow relays with leases

Answers slow to a second, and fast trip is ordered 0.2 s later. F2.R2 must keep its lease until its backup has left its own. It reaches its default 2.9 s after the order, its node confirms that 2.2 s later, and it stops reclosing at 5.06 s.

The case passes on 54e837c7, so the first guess was a new slip. But there the run's events begin 1.6 s earlier, and meet the readings at another point.
So we played 96 neighbours on both builds: three seeds, eight starts of the slowness, and four gaps before the order. The old build failed 8 and the new one 5, of which 4 were the same. With `scheme = "independent"`, the new one failed none.
Sixty other seeds at the case's own times failed on neither.

Test: `TestLeasedRelaysThatSlowDownBeforeAFastTripStopReclosingInTime`.

## A mode that is unknown

Every agent loses its disk while one relay is cut off, so the new log cannot find its mode. Fast trip is ordered at 20 s. The relay is back at 28 s, the mode is found 2 ms later, and the head stops reclosing 1.03 s after that.
The promise's times do not hold while the mode is unknown. The checker dates the end of that from the last epoch that says "unknown", at 20.2 s, and not from the epoch that finds the mode.

Test: `TestReclosingIsNotTimedWhileTheModeIsUnknown`.

## Holds beside a slow link

Four holds are placed in 1.4 s, while a site's link is slow. Each ends the feeder's leases and each release restores them, as it should. Every one of the seven switches comes within 25 ms of such an order.
`judgeSwings` starts its count again after a wish, an order for a mode, an election or a failure, but not after a hold.

Test: `TestSwitchesThatHoldsCauseAreNotBlamedOnASlowLink`.

## People's fast trip beside a bypass

A fast trip waits for F2.R3, which is bypassed and which it needs. People put all nine relays on their fast-trip groups by hand, and leave. That state is not proven.
Once they are released, the zone takes the eight in service back to normal's curves in 48 ms, the head first, and with the reclosers on their one-shot copies. It then lets F2.R3 back in, and completes the fast trip. No pair was reported on groups that do not go together.

The first suspect was 5868bb4d, which lets a fast trip wait for such a relay. But the zone's moves are right, and the fault is in `objections`. That asks for a bypassed relay only if some relay has left the start of the route, and a tie's mode in fast trip starts at the fast trip's end.
So the people's state passed as proven, their relays counted as the zone's again, and the zone's first step back began a breach. The same gap would pass a zone that rests in a fast trip with such a relay bypassed, though not its way there.

Test: `TestAReturnFromPeoplesFastTripBesideABypassIsNotBlamedOnTheZone`.

## A copy of a datagram that was dropped

An agent restarts, and a relay behind NAT sends it a brief datagram. Its tag covers the term, and the agent's is still 0, so the agent drops it. The simulator sends a copy from another address 524 ms later.
By then the agent has its term. The copy is the newest that it has seen and is under 3 s old, so the route follows it.

No link can tell such a copy from an original. The simulator knows that, and keeps a copy back unless the original has been read, but it counts this one as read. By `follow`, the relay's next datagram moves the route back. That was not seen, since the run ends at the copy.

Test: `TestACopyOfADatagramThatARecoveringAgentDroppedMovesNoRoute`.

## The checker's mends

A patch for the three faults of the checker was first kept aside, since each part makes a failing case pass. With it, their whole seeds passed, and so did 1,500 fresh seeds, from 1520000000.
A second reader later agreed with each part, and it was applied:

- A hold rightly ends leases, as an order does, so it starts the count of switches again.
- The promise leaves out all the time in which the mode is unknown, and that ends only with the epoch that finds it.
- The third part makes more states unproven, and none fewer. It now also objects to a zone that rests in such a state.
