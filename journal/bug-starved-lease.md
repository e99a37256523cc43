# Relays that had to slow down waited for their timers

**Found by** seed 44331233, which broke P4's 500 ms beside a held site and a fault.

## Cause

A site can come to count for more before the relays have moved: it is held, its promise lapses, or it is a `report` site. The groups in force are then not renewed.
If a pickup keeps a relay from moving for about a second, its primary's lease dwindles meanwhile, and so does the lease that the relay may be given.
A leased selection needs T + W of that. So the relay could not move until its primary was renewed, and the primary not until the relay had moved.
Both stayed too fast for up to 2 s more, until a timer ran out. Under a `report` site that is exposure.

## Fix

Such a relay is assigned its default, which needs no lease (`starves`, in `agent/grants.go`). The primary then moves, and the relay comes down again.
It applies only while a relay beyond is on a group that cannot be renewed, so a renewal that is merely late moves nothing. The rule for moving is the same, and so are the models.

It costs the switch that the timer would have made. If the hold had ended in the meantime, the timer would have made none.

Test: `search/testdata/slow-moves-beside-a-held-site.toml`.
