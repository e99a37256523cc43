# The checker failed a sound run after a lost log

**Found by** a sweep of fresh seeds, and traced by an independent test of the core.

**How it showed.** Seed 770042460 failed `Repeated`: a hold was lifted with no order left to do so.

**Cause.** Every agent was wiped with the field out of reach, so a crew's hold went, and `lost-log` came 2 ms later. The simulated operator released that, and recorded no order.
The checker puts one lifting down to each lost log, and this was the second.

**Fix.** That release is in the history like any other. The checker is unchanged.

**Test.** `TestRegressions`, with `late-hold-of-a-lost-log-is-lifted.toml`.
