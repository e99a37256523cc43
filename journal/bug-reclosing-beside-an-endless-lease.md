# A lease that did not end kept a feeder reclosing

Found by an independent test of the fix that logs such a lease. A leased relay failed to fall back, and refused writes. A fast trip was ordered, and the head went on reclosing.
A change opens only once every lease has ended, and side steps are part of a change. An election used to hide that, by forgetting the lease.

The change now opens once every lease has ended that ever will, and is halted as it is beside a person: the other reclosers take their side steps, and no curve changes.
It goes on when that relay is read on its default, or is bypassed. A cancelling brings the others back. The leased group is not taken for a person's, also if the relay's node restarts and forgets its doubt.
The first form of this also kept a released relay where a person had left it, which a second test found. Such a relay now goes as far as its side step.

One case stays open. Under the schemes `leases` and `trust`, a backup that is stuck on a fast group trails only its primary's fast group. A side step has the default's curves, so that primary keeps its lease, and the change waits. P1 comes first.

It costs one more loop over the relays for each step of a change. The checker now judges reclosing beside a failed watchdog, but for that case.
The tests are in `protocol/endless_lease_test.go`, and the rules in `models/aside`.
