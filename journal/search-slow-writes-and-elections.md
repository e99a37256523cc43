# The search meets slow writes, runs of elections and silent stamps

Four bugs about reclosing and stamps were found by hand, since the search drew no W above 500 ms, and the checker excused whatever followed an election.

- One grid in 20 now has a W of 2, 5 or 30 s. A node must wait W out after a start or a failed write, so for a W above 1 s the checker counts such a failure as lasting that much longer. Seeds 946, 4945 and 9431 showed the need.
- Reclosing is timed by how long leaders have been at work: each election adds its time with no leader and one second, as promised. Dead agents and failing sites excuse nothing. Slow disks and cut links of agents still do.
- A wrong stamp that has stood for 7 s must end every lease, whoever falls silent or is elected later.
- An agent that is out may return to find one survivor. Only safety is judged then, since [such a zone waits](absent-agent.md#the-price-was-looked-at-again).

With each fix taken out, the search first found `forget-a-wrong-stamp-at-an-election` in seed 16 and `reclose-beside-a-person` in 504.
Of the seeds with dead modems, 435 shows `wait-out-slow-writes-before-a-side-step`, and 4258 `wait-afresh-after-each-election`.

## Progress beside failures

Convergence was judged only after 10 s with no failure at all, so a zone that needed every agent would have passed. The checker now also requires a leader, and saves, once a majority has been sound for that long.
An agent that has restarted counts only if it has recovered, or can ask all the others. The search finds `elect-only-unanimously` in seed 1.

That check allows for one open bug: [an agent that was out](absent-agent.md#the-price-was-looked-at-again) makes no majority with one survivor. Without the allowance, seed 501 shows it (`wait-for-an-agent-that-was-out`).
