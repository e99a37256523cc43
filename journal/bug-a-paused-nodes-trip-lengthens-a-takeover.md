# A paused node's round trip made its takeover last 10 s

**Found by** the search, in seed 9611632: `Unrelieved`.

A node woke from a pause of 1.5 s, answered a former leader's old questions, and was then cut off. That agent was elected again. The node's last round trip was all that it knew, so its first epoch made rights 10 s long.
It was killed, and the next leader waited those out, though no such right had been given.

A relay's trip now lengthens rights only once its node has answered in the term. Until then it gets no right anyway. Every trip still keeps the length from falling.

**Cost.** In a new log, or after a takeover, a slow relay's first right can be the short one until the next epoch.

Test: `TestATripFromBeforeTheTermLengthensNoRight`. [Rounding the length to a second](bug-takeovers-wait-longer-than-they-did.md#an-election-on-slow-links) is by itself enough for that seed.

## The same trip, in the wait for a silence

Seed 7401718 broke `Unrelieved` too. Nodes woke from a pause of 3.6 s just as a leader was elected, answered it in 2 ms, and were cut off. They had also answered the questions that its agent had sent during the pause,
so their typical round trip was 1.6 s. A node is given up after three tries, which then took 6 s, and the takeover came after 9.

If a paired node's first answer of a term takes under half of its round trip, less 250 ms, the older trips are now forgotten. Leased relays had such a rule already.
Later answers do not count, since on full cores one quick answer among slow ones would end sound stints. So a pause in mid-term can still lengthen the wait, though no seed has shown that.

Test: `search/testdata/paused-nodes-seem-far-to-a-new-leader.toml`.
