# A leader that nobody hears is still backed for a moment

**The problem.** Seed 1410094305 broke P4: a relay fell back 5.1 s after its leader was cut off. One of three agents was down, the links took 82 ms, and the cut lost only what the leader sent to the other agent.

**The trace.** That follower went on asking for its leader for 0.6 s, and each question said that it was still in the term. The leader heard those, so a majority backed it, and it renewed the relay.
The relay fell back 4.5 s after the last such question had left. P4 counts from the last contact that a majority backs, so it was kept.

The checker has that rule already: followers "need not have heard from it lately". But it applied the rule only at the instant of some failure, and otherwise counted from the cut.
An unrelated failure of 1 ms, 0.4 s after the cut, made the same run pass, with the same fallback.

| Option | Result in scenarios like that seed's, on links of 1 to 200 ms |
|---|---|
| As it was | 89 of 800 fail, by up to 0.52 s |
| Count only what a follower says in answer to its leader | Not built. It changes how every leader is confirmed, on its links and on the beat, and no promise needs it |
| Apply the checker's rule for as long as the cut lasts | Not built. Followers soon give up, so it would excuse a lease without end |
| Apply it for 2, 3 or 4 transits after the cut | 26, 14 and 9 of 800 fail. On fibre the time is a heartbeat and its grace |
| **Apply it for 250 ms and two transits** | None of 6,000 fail |

The allowance holds only while a leader hears a majority that cannot hear it, and the node is in touch with that leader. Every other loss of contact is timed as before.

**Test.** `followers-ask-for-an-unheard-leader.toml`.
