# A lease that did not end kept a feeder reclosing

Found by an independent test of the fix that logs such a lease. A leased relay failed to fall back, and refused writes. A fast trip was ordered, and the head went on reclosing.
A change opens only once every lease has ended, and side steps are part of a change. An election used to hide that, by forgetting the lease.

The change now opens once every lease has ended that ever will, and is halted as it is beside a person: the other reclosers take their side steps, and no curve changes.
It goes on when that relay is read on its default, or is bypassed. A cancelling brings the others back. The leased group is not taken for a person's, also if the relay's node restarts and forgets its doubt.
The first form of this also kept a released relay where a person had left it, which a second test found. Such a relay now goes as far as its side step.

It costs one more loop over the relays for each step of a change. The checker now judges reclosing beside a failed watchdog.
The tests are in `protocol/endless_lease_test.go`, and the rules in `models/aside`.

## A stuck backup

Under the schemes `leases` and `trust`, a backup that is stuck on a fast group may trail only its primary's fast group. So that primary kept its lease, the change never opened, and the whole feeder reclosed. Bypassing the backup did not help.

Such a primary is now *pinned*. Under an order that stops reclosing its lease counts as endless too, and the pin is logged. The halted change renews it, and sends it to its default once the backup is back or bypassed.
The other reclosers take their side steps. After a cancelling, a pinned relay passes through its default once, to be trusted again.

The first form of this logged a pinned relay as one that cannot fall back. An independent test of the fix cancelled the order, stopped that relay's node and mended the backup. Every relay was on its default, yet a later fast trip changed no curve, and a site got no permit.
A pin is now a hazard of its own kind, and also ends when the lease has run out. A new leader counts that from its election. The test is `TestAPinEndsWithTheLeaseOfASilentRelay`.

The tests are `TestReclosingStopsBesideALeaseThatAStuckBackupNeeds` and `TestAFastTripGoesOnOnceAStuckBackupIsBypassed`, and the rules are in `models/pinned`. The checker now excuses only the relays beyond such a backup.
The search does not draw one, since a relay whose logic and writes both fail is outside what P1 and P4 assume.

**The pinned relay itself still recloses,** and no rule can stop that with the groups that it has:

| Way | Why not |
|---|---|
| Its side step | That has the default's curves, so P1 breaks. The stuck backup may then trip first for a fault beyond the primary, and reclose onto it with more line |
| Its fast trip group | No plan proves that against a backup's leased group, and it must wait for its own primaries, which are pinned in turn |
| A one-shot copy of each leased group | That nearly doubles a ladder, and six groups are already too few for some side steps |

So P1 comes first, and this is a stated limit (`TestAPrimaryKeepsItsLeaseUntilAStuckBackupHasLeftItsOwn`). The default scheme has no such pairs.
