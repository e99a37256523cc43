# Recovery needs the leader, or everyone

## Problem

The first design let a restarted agent rejoin on answers from a recovered majority. Going
through messages still in flight showed two holes with five agents, A to E.

- A acknowledges an entry to leader L, loses its disk, and recovers from three agents that lack
  the entry. One of them then receives it, and L counts three copies where two exist.
- A votes for C, loses its disk, and recovers from three agents that have not heard of C's term.
  C later counts A's vote, while A is acknowledging entries for the old leader.

## Options

| Option | With one of five dead | Cost |
|---|---|---|
| A bare recovered majority | Rejoins at once | Loses entries |
| Always all the others | Never rejoins | Five agents gain nothing on a restart |
| Crash vectors on votes and acknowledgements | Rejoins at once | Raft cannot uncount a vote, so a second tally would wrap it |
| **A majority with the leader, after campaigns have run out** | Rejoins in 5.1 s (the `five-agents` story) | Uses the drift bound that leases already need |

## Choice

The last, with "all the others" as the fast way, which takes 6 ms in the `wiped-agent` story.
The leader's log closes the first hole and a 5 s limit on counting votes closes the second.
The recovered log goes to disk before the agent counts as recovered; otherwise two wipes in a
row and a power cut would leave one copy.
