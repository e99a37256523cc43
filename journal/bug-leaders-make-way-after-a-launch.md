# Leaders made way for nothing after a launch

**Problem.** Full-size runs broke P4 in their first second. The `feeder` line with seed 8422134 was played with 120 feeders, packed, on eight cores. Nine zones elected a leader in its first second,
each after 300 to 430 ms with none. The old leaders had stepped down by themselves, 3 to 4 s after their election, when the machine was already calm.

**Cause.** During a launch the field answers seconds late, so leaders begin a canvass. A follower that starts its count later gets more answers, and is named as the heir. That was inferred from the times, and then reproduced
by `TestALeaderStaysIfTheFieldComesBackWhileTheAgentsCount`. A change in such a zone waited for the election, and then for [pacing](one-scheduler.md), which still remembered the launch.

| Option | Verdict |
|---|---|
| Begin the scenario later | It would hide what also happens after a blackout |
| Do not canvass while there is a queue | A leader behind a bad link might then never make way |
| Call the count off once the leader is answered | A lossy link often looks well for a moment |
| **Count again if the leader no longer sees any trouble** | Taken. It can put a true hand-over off by 2 s |

The same run then had no election in its first second. The seed's 654 to 1,283 ms, on 10 or 11 cores, were not reproduced at this scale, where it took 195 ms and another seed 209. Its load in `sim` is ordinary.

**Left.** So the first breaches of seed 8422134 have a likely cause, and no more. They need 6,550 processes on an idle machine with over ten cores, and that run has not been repeated.
