# From one fast trip to the other, without reclosing

## The problem

Each mode's order began at normal, so the way between `fast-trip` and `fast-trip-head` led through groups that reclose. [Several rules](bug-standing-orders-and-crossings.md) kept a feeder from stalling there, and two wrong answers were left.

- A relay that ignored writes cost two spells of reclosing, and the feeder then gave up (`TestAFeederReachesTheOtherFastTripOnceARelayStopsIgnoringWrites`).
- A gateway that waited out a held write seemed to recover about once a second, and the feeder set out each time (`TestAFeederStaysInItsFastTripWhileAWriteMayBeHeld`).

No rule for turning back can mend both. Only a write that moves a relay shows that it has recovered, and the head had to leave its fast trip before any other relay could be written.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Never change between the two | Programs that follow the released manual order one after the other, and would fail |
| Pass through the side steps, in place of normal | The head is slow for as long as the change stalls. Of 90 generated feeders, 7 had a recloser with [no group left](side-steps.md) for a side step |
| A third order between the two, as a tie on a fire day has | A new kind of mode in the plan and the log, which releases, lost logs, rollouts and both checkers would have to learn |
| **The order of `fast-trip-head` begins with the whole of `fast-trip`'s** | Chosen. It needs no group and no new field, and the checker is unchanged |

Every state of the shorter order is a state of the longer. So a zone may rename its change whenever its relays are known to be on the shared part, and it goes back no further than the end of that.
The planner proves the longer order like any other. It found one for all 236 feeders with both modes in the search's 400 grids.

The cost is that `fast-trip-head` takes fast trip's waves and usually two more from normal, where it took as few as two. The feeder is in fast trip on the way.
A change that a relay holds up now waits for it, and is shown as `changing`.

## What went wrong

- **The model found a race in the first rule.** Relays halted at fast trip's groups only while that was ordered. If `fast-trip-head` was ordered again, one could be sent on to normal before the zone had turned round.
- **The old order's bridges were left in the relays, unused.** The study's test found that, since it draws each group. Keeping them on the way could not always be proven, so they now take no group. `plan --keep` leaves them where they are.
- **The longer order put the side steps off.** A change counted as held up only once all of its moves could have been made, which on relays that take 1 s was past the promised 5 s (seed 102560664).
  Only fast trip's moves count now, and a relay that cannot be written holds a change up as a silent one does.
- **The search's new draw missed its planted bug at first**, in 8 tries. Faults and switches excuse reclosing, so some of its seeds now have no workload, and its failures last longer. It then found the bug in 4 of 16.

## Plans without it

A stored plan has no grid, so nothing can prove the direct change when it is opened. Such a plan keeps the way through normal, and staying in fast trip wins over following the order.
The four states of a relay's writes are replaced by a count of the times that it has turned the zone back, whatever the cause. After two, the order must be repeated. `plan --keep` proves the direct change.

## `partial`

A feeder that a silent relay keeps in its other fast trip is `partial`. That word names no mode, and the audit took it for the ordered one, as any program would.
`changing` would hide that the feeder is protected and at rest. So the word stays, and `shortfalls` now names each relay that is still on the other mode's group. A period of the history says so too.
