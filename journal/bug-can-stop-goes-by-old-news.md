# `can-stop` went by what it had heard before the question

**Found by** an independent test of the earlier fixes to `can-stop`, on real processes.

**How it showed.** While any zone was down, it refused every machine with an API. It said yes though the other API had just been parted from a zone,
though four of five agents had just split in halves, or though a follower's disk had failed in the last 25 s.

**Cause.** The other API answered with one flag, from memory, for all zones. Each agent needed an echo from only one other. An idle agent writes no state, so only its record showed a bad disk.

**Fix.** Each of these is now tried after the question.

- A probe goes through every other API to each agent that would stay. One API that stays must reach a majority, and the leader, of each zone that any API reaches.
- Every pair of the agents that stay is probed, and one of them must reach a majority.
- Each of them writes its state again, and answers only once that is synced.

**Cost.** A question costs one sync at each of those agents, for which a save may wait. With a broken link or a zone down, the answer can take 4 s.

**Tests.** Those in `internal/systemtest/upkeep/can_stop_fresh_test.go`.
