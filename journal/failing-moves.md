# Trying a move again

**The problem.** A relay that accepted writes and ignored them cost 856 MB a day while it held up a change of mode. A write takes W to fail, and the leader repeats a grant sooner than that. So every answer was
to an older grant, none counted as a refusal, and each repeat began another write. In seed 15180190 the opposite happened: a relay that had refused in a pickup it did not show was probed only every 5 s.

| Option | Outcome |
|---|---|
| Wait W before repeating a move | Not built. It slows the mending of every lost datagram, by seconds on slow relays |
| Back off while the node reports `Unwritable` | Not built. An ignored probe looks like a success, so that flag comes and goes |
| Back off by the time since the first failure | Built, and dropped on reading: one old refusal would make a later one wait 4 s |
| **Count any answer to the attempt, and wait an eighth of the time already waited, up to 4 s** | Chosen (`agent/attempt.go`). A node probes a refusing relay by the same rule, from its last pickup |

For the busiest relay over the first 120 s, in MB a day: ignored writes 856 to 44, lost ones 693 to 60, and refused ones 135 to 19. In the second minute each costs less than a silent relay.

A probe now follows a fresh read. On an old one, a probe pulse prolonged a leased group that a person had chosen unseen (seed 77086544).
