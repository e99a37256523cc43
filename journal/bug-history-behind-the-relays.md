# The history kept a mode that the relays had left

**Found by** [an overloaded run of the central example](central-at-full-size.md). The history had 132 periods as `normal`, up to 8.9 s after relays had moved for an order.

**Cause.** Where the agents are far apart, a step goes ahead of its certificate, and the relay completes that from the followers' signatures. The record dated the epoch by when the leader had them.
In that run one feeder's first relay moved at 11.2 s, and its leader recorded the epoch at 12.4.

Dropping only the signatures on their way to the leader showed three faults of one kind:

| How it showed | Fix |
|---|---|
| The old state ran until the leader certified | An epoch's line has `pending`, the time since it was proposed. The old state ends there, in a history and in a search for one instant |
| The leader died first, and its marks had vouched for the old state all along, since its heartbeats were answered | While any entry is in flight, a mark vouches only for the time before its proposal. The successor vouches from its own first certificate |
| The API showed `normal` meanwhile, with relays on their fast groups | A view says that steps have gone ahead, and the feeder is then `changing` |

A mark is held back by every entry, and not only by one that changes the mode. That needs no list of what matters, and costs a healthy zone a few milliseconds.

**Not mended.** Lines that are already stored have no `pending`, and read as before. The changelog says so.

Test: `TestNoModeIsClaimedOnceARelayHasMovedAheadOfTheCertificate`.
