# A calm relay is polled every 250 ms

## Problem

A relay on Modbus was read every 20 ms, with three requests. That cost about 8 ms of processor time a second, or 38 cores for Larkspur, with nothing going on.

## What the promises need

No write rests on a poll: the node reads the device before a selection, and each command ends with a reading. A poll only tells the node that a person, a pickup or a
failure has come. Profiles could always ask for 250 ms, and the promises were stated for that, so it is the default while nothing waits for the relay's next change.

Polls stay 20 ms apart for switchgear, in commissioning, during a pickup, local control or a doubt, and until a selection shows.
Three things would have become worse, and each has a rule.

- A selection may rest on a reading 250 ms old, and the driver refused it if a poll had since found a pickup. `TestNoSelectionFollowsAPollThatFoundAPickup` caught the loss of that.
  A driver whose last read is over 20 ms old now polls once before it selects.
- An `alive` point that takes turns can change twice between two calm polls. Its limit therefore starts anew after each, and polls are fast until it is seen to change (`TestCalmPollsDoubtADeadDeviceAndNoLiveOne`).
- A person's switch was dated to the poll that found it, up to 250 ms late and with no doubt. I had missed that, and a check of a client's record caught it. The driver now says how long nothing had looked,
  so the event takes the middle of that time and says that it is reckoned (`TestASwitchBetweenCalmPollsIsDatedCloselyOrInDoubt`).
  That time at first ended at the poll, though the node counts back from its own later reading. On a crowded machine a record showed an event 0.28 s late with no doubt.
  It now runs until the node has the answer (`TestAPolledMoveIsUnseenUntilItsNodeHasReadIt`).

One thing is worse. A whole visit that fits between two polls shows only by its group, so one that ends a lease looks like an early fallback, and costs the relay its pass.

## Each step

These are single idle runs of 480 relays and 130 sites, all on Modbus, on eight cores of a busy machine.

| | A process each: ms a second for a relay | Shared processes: cores for relays and sites together |
|---|---|---|
| 0c0f3fb | 10.6 | 1.42 |
| Calm polls | 2.3, 2.4 | 0.43, 0.45 |
| The loop times them, and the connection makes raw calls | 1.0 | 0.33 |

I expected a twelfth from a twelfth of the polls. But a process that has slept pays to wake the runtime's monitor thread, which each Go timer and each ordinary system call does.
The trace showed it then waking every 20 µs for as long as the poll lasted.

In a shared process the relays are polled in eight shifts. All at once would share the most wake-ups, but would take a substation's loop for some 10 ms (derived), which a move might meet.
