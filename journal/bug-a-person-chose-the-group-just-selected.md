# A person who chose the group just selected was not shown

**Found by** an independent test of the whole system.

**How it showed.** A selection was on its way, and a person chose that very group at the panel. Once they had handed control back, the relay was the zone's, and a later order moved it.

**Cause.** The node took any move to the selected group for its own, even one that first showed in local control. That also erased its note that a person had come while the selection was open.

**Fix.** A move that first shows together with a person is theirs. Behind a front end that takes a reading in local control, since the event of a visit may be older than the write.

**The marked test was wrong.** Its person came 96 ms after the move had landed and been read, and chose the group that the relay was on. No point of a relay shows that, so it is a visit that changes nothing.
To pass it, every visit would need a release, and would stall a fast trip. The new test has the selection still on its way, and fails without the fix. The old story now checks that no release is needed.

**Cost.** A person who takes control between a move and its reading, and changes nothing, now needs a release.

**Tests.** `TestAPersonWhoChoosesTheGroupJustSelectedKeepsIt` and `TestAVisitThatChangesNothingAfterAMoveHasShownNeedsNoRelease`.
