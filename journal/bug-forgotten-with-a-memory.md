# A held write or a revoked pass was forgotten with a node's memory

**Found by** a review of this journal's "What is left" sections, and then reproduced in the protocol's tests.

**How it showed.** A held selection landed out of order if the node lost its folder and the zone its leader, if a failed disk mended over a restart, or if the profile gained `direct`.
A disk that could not store a revocation gave the next life its pass back.

**Cause.** A starting node waited only if neither its memory nor its zone ruled a move out, so one wrong witness was enough. It also judged an earlier life's write by its own profile.

**Fix.** It now waits unless both rule a move out. That a move had no fence is stored apart from the profile and the plan, so a change of either neither ends a wait nor causes one.
A node moves its relay to no faster leased group until its disk has taken a write in this life.

**Cost.** A relay with neither `direct` nor a pass is silent for 30 s at a first start, after a reboot, and after a restart in mid-move. `direct` spares that. A first lease waits for one sync.

A disk that failed to store a move and then mended looks sound, and a new leader has heard of no held copy. So a change stays open, for up to 30 s, while a node has a held copy that it cannot store.
`TestAHeldMoveOutlastsBothAMendedDiskAndItsLeader` shows that.

**Left.** Such a disk can still hide [a revocation that no log heard of](bug-devices-that-stay-open.md).

**Tests.** `TestAHeldMoveOutlastsBothItsNodesFolderAndItsLeader`, two more cases of `TestANodeThatMayHaveForgottenAHeldMoveWaitsForIt`, `TestADiskThatCannotStoreARevocationBringsNoLeaseBack`, and `models/held`.
