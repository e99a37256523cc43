# A pause cost a sound relay its pass

**Found by** a fresh seed, 93007220, one of two failures in 50,000. b66dada fails its shrunk case too.

**How it showed.** A gateway restarted, and was paused for 3 s while it first read its relay. The relay fell back in time, but lost its pass, and so stayed on its default for good.

**Cause.** The node woke with a reading of the leased group that was 3 s old, and reported it. The leader dates a report by its sending, and took that for [a lease that had overstayed](bug-found-lease-hides-dead-logic.md).

**Fix.** A node reads again before it reports a lease that it has found, unless that reading is as fresh as a write needs. It costs one read after a pause.

**Test.** `search/testdata/pause-ages-a-found-lease.toml`. The window is the length of one read, so it was not tried on real processes.

## The other seed was the checker's

In 93019040 an inverter's link dropped, every agent died 3.4 s later, and the link came back. The gateway then wrote its leader's last word, which ended 11.8 s after the agents had died.
The checker counted P6's 15 s from the drop, as it does for a node that is cut off. It now counts from the loss of the agents in that case, which is what P6 says.
The case is `search/testdata/inverter-returns-as-the-agents-go.toml`.
