# A hot-line tag is thrown away, or a fast trip ends without reading it

**Found by** a review and independent tests. A relay whose move did not show had its whole reading dropped, tag and all. A way back that had stalled went on by readings from before the stall.
A relay that was silent counted as untagged.

**Cause.** A doubt of the group was a doubt of everything, and "read since the end began" was a count of grants with no age.

**Fix.** A doubted reading or an event puts a tag on, and the node says so though it cannot answer its grant. Each step back needs a round of readings of every tag that ended within 3 s.
The first round waits out any front end's lag. A later one is made only when a step is ready, so a stall costs a quiet relay no data.
A relay that is silent then gets a note in the log, like a tag's. So it outlasts leaders, turns the feeder round, and is overridden as any hold is.
The log also keeps which relays have a point for a tag, since a new leader cannot ask a dead node.

| Option that lost | Why |
|---|---|
| Only bar the steps, with no note | The feeder would show as changing, and an override would find nothing to override |
| Count a relay that is silent during its own step | Behind a front end every step has such a silence, so the feeder would turn round without end |
| Count a relay that is bypassed | It guards nobody, and each return would need a supervisor for weeks |

**Cost.** A fast trip ends a round trip later where relays have tags, and `fresh_within_s` later behind a front end. It does not end beside a dead modem.
A way to fast trip that leads through normal waits likewise. An idle quiet relay sends and gets what it did before.

**Tests.** `TestATagCountsWhileItsRelaysGroupIsInDoubt`, `TestATagThatCannotBeReadHoldsItsFeeder`, `TestAStalledWayBackReadsTheTagsAgainBeforeItGoesOn`,
`TestAFastTripOutlastsATagThatAFrontEndHasYetToShow`, and the model `tags`.

**Found in the first fix,** by a review and an independent test. A new leader closed a round with no relay in it, since it had heard none. And a refused step was repeated for ever with no new round.
A relay whose step was only armed also counted as on its step. A refused step now keeps the rounds going, so quiet relays with tags are read as often as it is tried.
