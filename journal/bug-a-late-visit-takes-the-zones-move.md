# Behind a front end, the zone's own move becomes a person's

**Found by** an independent test. A person visited a relay and changed nothing. Fast trip was ordered before the front end had shown that. The relay moved, was shown as theirs, and the head went on reclosing.

**Cause.** Local control ended the wait for a move, as news. With a lag it can be older than the write, so the write was closed as failed, and its group came with no write open.

**Fix.** A person on the old group ends that wait only once the move has had the lag to show. Nothing is repeated meanwhile. A third group still ends it at once.

**Cost.** A person who really comes during a move is shown up to the lag later.

**Test.** `TestAVisitThatAFrontEndShowsLateTakesNoMoveFromTheZone`, and the model `visits`.
