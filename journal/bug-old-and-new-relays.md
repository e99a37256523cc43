# A change of plan was not proven with its new relays on the running network

**Found by** an independent test of `loading.go`.

| How it showed | Test |
|---|---|
| A relay gained shots while the source changed. A disk's new default was never graded against those shots on the running network | `TestNewShotsAreProvenOnTheRunningNetwork` |
| A relay that lost its direction was proven as if it had it, until the grid changed | `TestALossOfDirectionIsProvenOnTheRunningNetwork` |
| Replacing a slow breaker had no safe order: the new defaults were proven with the old breaker | `TestASlowBreakerCanBeReplaced` |

**Cause.** Two studies each took a few fields from the new relays, one for primaries and one for backups. No study had a whole new relay, and the optimiser knew only the old ones.

**Fix.** A relay is its old self with its old default, or its new self with its new one. What a duty asks depends on at most two relays, so it is enough that any two are studied
in their four combinations. The relays that change are numbered, and each bit of the number divides them twice. The optimiser makes each new default suit the mixtures that it can be in, and the order is proven on the same list.
A default that fails only beside another relay's other self, as a disk's does beside more shots, orders those two.

One study with all the new relays was the first guess. It misses a new disk above an old recloser. A study for each relay that changes is exact in whom it blames, but takes 130 for 64 relays where this takes 14.

`amend` also left a relay out of the waves if only its breaker changed, though the order counted on that. It is now listed.

**Test.** `TestEveryStateOfAnUpgradeOfRelaysIsProven` refits relays and changes the network at random, and proves every state of every wave afresh. Of 300 seeds, 294 were amended and held. Two have no plan at all, and four have
one only afresh: the head cannot trail both selves of its primaries in time.

**Cost.** None where no relay's device changes. Otherwise 2 + 2 log2(n) studies of the substation for n such relays, for the plan and again for the order.
