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
