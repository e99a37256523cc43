# A restarted API took a sound log for one that was put back

**Found by** an independent test of the core, on real processes.

**Showed as** a held feeder and a removed pass, with no disk touched. The pass was still being saved when the API restarted, and the next leader certified it.

**Cause.** A pass that came between two views, with no order in this life of the API, was taken to have come from an old disk.

**Fix.** A view says whether the leader has an order that is not certified yet. After such a view a new pass shows nothing, unless this life has had an order certified, which follows all earlier ones.
Excusing every pass in the API's first epochs was rejected: in a quiet zone that would hide one that did come back.

**Cost.** A leader of an earlier release does not say, and the mistake is then as before.

**Tests.** `TestAPassThatTheAPIsLastLifeOrderedShowsNoOldLog`, `TestAViewSaysWhileAnothersOrderIsBeingSaved`.
