# A leader with a bad link

**Problem.** Moves were 2 to 10 s late when a leader's link to the field failed or lost half. A [count](bug-useless-leader.md) took 2 s, and began only once a fifth of the field was failing at two looks.
A link that loses half seldom shows that, and an idle leader asks nobody.

**Chosen.** A count is 48 rounds, 4 ms apart, each with one relay and one site. It begins when answers have held work up, or when a follower passes on a wait whose site or operator the leader does not hear.
A lead must be four standard deviations. The old margin of six answers was under two in a zone of three relays. The leader goes by its best stretch, which replaces the [second count](bug-leaders-make-way-after-a-launch.md).
A zone of 50 nodes now takes 96 questions from each agent, where it took 400. Sending the leader's datagrams through a follower would need no election, but every node would need a second route. It was not built.

| The longest move in ms; 12 zones, a mass trip just after the failure | Before, `sim` | `sim` | A process each | `serve` |
|---|---|---|---|---|
| Cut from the field | 3,423 | 392 | 443 | 409 |
| Half is lost both ways, to all | | 503 | 496 | 654 |
| It hears nothing at all | 536 | 681 | | |

Each is one run, with one election for each zone. The last row got worse with the [grace](rare-stalls.md). In one zone, twelve kinds of bad link met a rise, a fall and an order on 20 seeds each, and no move was 1 s late.
With random loss that is likely and not certain, and a count on LTE takes several times as long.

**What failed on the way.**

- Falls were still up to 2.3 s late. A site's report of its lowered cap was never repeated, so one loss waited for the next renewal. It is now acknowledged.
- One zone of twelve had no leader for 1.2 s, and then its old one again. The hand-over had two tries across the lossy link, and has 30 more now. Any follower that would do as well may win.
- One site with a second of jitter failed a test of wear, probably because its answers to counts overtook its reports. A node that is far slower than the relays now starts no count.

Only timing changed, and the models already elect anybody at any moment. The search draws partitions that lose a share, and judges safety and convergence in them, but not the second.

**Tests.** `protocol/bad_link_test.go`, and `TestLeadersWithBadLinksMakeWay` on real processes.
