# A fast trip that a lease held up named no relay

**Found by** an independent test of [the fix for stuck backups](bug-reclosing-beside-an-endless-lease.md), as a lead.

**How it showed.** A relay could not leave its leased group, in a plan with no side steps. A fast trip was ordered and stalled, with nothing in `waits_for`.

**Cause.** The leader named such a relay only in an open change. With no side step to take, the change never opens.

**Fix.** It is named before the change opens too. Only the leader's view changes, and no grant.

**Test.** `TestALeaseThatKeepsAChangeFromOpeningIsNamed`.
