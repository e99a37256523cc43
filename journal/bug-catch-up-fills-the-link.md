# An agent's catch-up deposed its leader

**Found by** an independent test of the log, with 100 holds on links of 256 kbit/s. Running its case again showed that a restart of the API was worse.

**Showed as** elections and fallbacks when a follower was sent a snapshot, or restarted. A restarted API caused eight elections in 40 s.

| Cause | Fix |
|---|---|
| A snapshot went whole, again at each refusal | It goes in pieces, each once the last is confirmed. An earlier release still gets it whole |
| Recovery asked again while a piece was on its way | One portion at a time: a datagram, and up to three more on a long link |
| 32 long entries went in a burst | Only four are kept, so a follower that lacks more gets a snapshot |
| Pieces took the whole link | Each waits for as long as the last was delayed |
| Each repeat of the API's question brought 3 KB of holds and 5 KB of moves | Such a view is sent once in 300 ms, and the API rests between pages |
| On a short link, followers gave a leader up after 20 ms, which one datagram takes | The leader warns them first, and they allow for any queue that they have seen |
| Copies of the record went at the same time. A shaper's burst made the link look wide | They wait for the log, and only the later half of an answer is timed |

**A wrong guess.** A heartbeat ahead of each piece kept followers calm, and so hid the queue from them until a site's alert made them look.

Limiting the entries on their way to a portion was tried too. Raft takes that limit once, so a test of it found a follower whose link grew long, and that fell thousands behind.

**Cost.** The largest state takes 8 s on such a link, and would take 4 at full speed. For some seconds after a long transfer, a dead leader is given up 200 ms later.

**Left.** Five agents' heartbeats nearly fill such a link, so a relay may be moved to its default for a moment. [Pages of holds](bug-pages-fill-the-link.md) and [distant followers](bug-distant-follower.md) were mended later.

**Tests.** `protocol/narrow_test.go`, `TestACopyLeavesRoomBehindAShaperThatLetsABurstThrough`.
