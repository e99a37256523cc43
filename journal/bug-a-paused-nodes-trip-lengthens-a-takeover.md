# A paused node's round trip made its takeover last 10 s

**Found by** the search, in seed 9611632: `Unrelieved`.

A node woke from a pause of 1.5 s, answered a former leader's old questions, and was then cut off. That agent was elected again. The node's last round trip was all that it knew, so its first epoch made rights 10 s long.
It was killed, and the next leader waited those out, though no such right had been given.

A relay's trip now lengthens rights only once its node has answered in the term. Until then it gets no right anyway. Every trip still keeps the length from falling.

**Cost.** In a new log, or after a takeover, a slow relay's first right can be the short one until the next epoch.

Test: `TestATripFromBeforeTheTermLengthensNoRight`. [Rounding the length to a second](bug-takeovers-wait-longer-than-they-did.md#an-election-on-slow-links) is by itself enough for that seed.
