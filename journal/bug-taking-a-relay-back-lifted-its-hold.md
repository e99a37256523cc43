# Taking a relay back lifted its hold

**Found by** an independent test of the control room.

**How it showed.** A crew changed the group of the relay that was held for it. The operator took the relay back, as the alarm said. That released the hold too, and the feeder went back to reclosing.

**Cause.** A release with no id has both meanings.

**Fix.** The log lists the holds during which a person had the relay, and a release with no id lifts none of those. To look only at whether the relay is a person's now lost, since a repeat comes after the relay is back.
A command of its own would be cleaner, but is a new feature.

A second test showed the same with the relay's link down, so a release with no id lifts no hold on a relay that cannot be read.
A visit can still be missed in the seconds before a relay counts as silent, or within the lag of a quiet relay or a front end. A new log forgets the list, but has the hold `lost-log`.

**Cost.** Such a hold must be released by its id. The entry had used all 16 of its flags, so `codec.Flags` takes 32.

**Tests.** `TestTakingARelayBackLiftsNoHold` and `TestAReleaseWithNoIDLiftsNoHoldOnARelayThatCannotBeRead`. The model is `crew`.

## The visits that the leader had not heard of

The fix above listed the holds that were known to have had a visit, so whatever the leader did not know counted as none. It is now the other way round.

The log dates each hold on a relay by the clock of that relay's node. The node keeps the time since which it can rule a person out. A release with no id has the relay read,
and lifts the hold only if the same boot has seen nobody since that date. A new log has no dates, and nor has an earlier version's. The leader no longer looks for visits in each step.

| Option | Why not |
|---|---|
| Keep the release waiting at the leader for the reading | An API gives a zone one order at a time, so a fast trip would wait behind a dead modem. The release is turned down as `Unread`, and the API repeats it |
| Compare the reading with the order's `Given` | That is the earliest that it can have been given, and this needs the latest. The repeat quotes the epoch of its refusal instead |
| Keep the list, and only wait for a reading | A visit that changed nothing, while the node was cut off or there was no leader, would still be lost |
| Put every date in each entry | 100 holds added 1.8 kB to each epoch, and the tests of thin links failed. An entry has only the changes |
| Wait out a front end's lag | It can be a minute, which outlasts a request. Such a hold needs its id |

**Cost.** A release with no id on a relay takes two epochs or more, and one reading. More holds need their id: see the reference's page on operations.

**Tests.** `TestTakingARelayBackLiftsNoHoldBeforeTheLeaderHearsOfTheVisit`, `TestTakingARelayBackLiftsNoHoldAfterALostLog`, and those of `inspection_test.go`.
Two older tests of the protocol released a relay's hold with no id, in one try or after a lost log. They now give the id.
