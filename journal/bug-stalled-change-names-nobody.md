# A fast trip that a lease held up named no relay

**Found by** an independent test of [the fix for stuck backups](bug-reclosing-beside-an-endless-lease.md), as a lead.

**How it showed.** A relay could not leave its leased group, in a plan with no side steps. A fast trip was ordered and stalled, with nothing in `waits_for`.

**Cause.** The leader named such a relay only in an open change. With no side step to take, the change never opens.

**Fix.** It is named before the change opens too. Only the leader's view changes, and no grant.

**Test.** `TestALeaseThatKeepsAChangeFromOpeningIsNamed`.

## The same kind, at full size

**How it showed.** In an [overloaded run](central-at-full-size.md), `ctl orders` said that a feeder "waits for leases to end, or for its relays to be read", and did not name its dead modem.

**Cause.** The leader named a relay if it was given up, or if its turn had come. A new leader does not know the place of a relay that it has never read, so that one's turn never comes.
And each takeover by a standby ends the silence, until the new node's dial has timed out. In those seconds the relay was neither. With 400 dead modems and 5,360 elections, some feeder was always in them.

**Fix.** The rule is turned round: a relay that a change needs is named, unless it is known to wait for another. `zone/awaited.go` has a counterpart for each wait of `modes.steer`.
That added a lease that must end, a reading for a new log, a quiet relay's tag, and a relay that has yet to measure. The API now also names a withdrawn switch that may still be closed.

**How the rest were found.** A temporary probe in the leader reported any change that named nothing for a second. The old rule gave 240 reports in 600 seeds.
The first fix gave 17 in 1,500 seeds, all of a relay that had yet to measure. The last gave none in 1,500 more.

**Test.** `TestADeadModemIsNamedThroughElectionsAndTakeovers`, and the others in `awaited_test.go`.
