# A leader that could do no work stayed

**Found by** an independent test of the core, and a test of partial failures.

**Showed as** a `live` zone that saved and moved nothing: its leader's disk hung while it reached one follower, or it was cut off from the field alone.

**Cause.** A write's lag counted only once a majority had signed without the leader. Nothing compared what agents hear of the field.

**Fix.** A leader resigns once its write lags any follower's by 1 s and twice its slowest write lately. While many nodes fail to answer it, all agents count
the answers to the same questions, and it makes way for a follower that does clearly better. A hung write raises the disk's alarm.

An independent test of that fix found a leader that only the API could not reach, so that nothing could be ordered. It now makes way too, unless the field would lose by it.
The same test found that two followers which cannot reach each other both counted towards a spare. Each now says whom it does not hear, and one of them reads `cut_off`.

**A wrong guess.** Resigning after any write of 1 s. Where every disk stalls for 2 s, saves then took 5.7 s instead of 2, since an election allows for slow disks.

**Tests.** `protocol/reach_test.go`, `systemtest/failures/parted_test.go`.
