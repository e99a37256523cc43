# A node's own fallback could come after 5 s

**Found by** a sweep of fresh seeds, once in 18,000.

**Showed as** P4 broken by 22 ms, on a relay whose heartbeat logic had failed in service and which was then cut off. With slow writes and a W of 150 ms it was 120 ms.

**Cause.** The last pulse may leave a timeout and a write bound before the deadline, which is right for the relay's own timer. The node stepped in only once
that timer had surely run out, so as not to take a sound relay's pass. That is 2% of the timeout later, and then it must read and write. A lease of 4.9 s leaves 100 ms for all that.

| Option | Result |
|---|---|
| Always step in at the deadline | A sound relay on a slow clock would lose its pass. Not revoking would leave dead logic trusted |
| End every pulse earlier | It takes a write bound out of a window that may be only 400 ms, so the planner must time every lease anew |
| **End earlier only the pulses that no grant asks for. After a later one, step in as soon as no backup relies on the group, and judge nothing** | Chosen. No plan changes |

**Cost.** A lease of nearly 4.9 s ends a write bound or so sooner when its grants stop. Where the window is no longer than W, the node always steps in before the timer is due, and so never
sees that the logic is dead. The checker now holds a dead watchdog to be known only if the node's write came after the timer was due (`no-time-to-see-a-dead-watchdog`).

**Test.** `TestANodeFallsBackForADeadWatchdogWithinFiveSeconds`.

## Two faults of the test bed, from the same sweeps

| Showed as | Cause | Now | Case |
|---|---|---|---|
| A sound relay was never leased again | A hidden pickup ended while its node's own fallback was lost on the way. The node cannot tell that from dead logic, and must revoke. The checker knew this only of a write that was accepted | The model records the lost one too | `lost-fallback-meets-a-dropout`, `lost-fallback-meets-a-later-dropout` |
| The same, on 4 of 600 seeds of that case | The model left out a write that broke its connection, a lost one that came just after the dropout, and the drift in the node's wait | It records those too | The second of those cases |
| A relay took no more epochs | The log keeps a person's default until its release. The operator gave that up when a second person came, and chose a leased group while the node was down | The operator goes on releasing it | `unseen-lease-ends-on-an-unreleased-default`, `brief-visit-to-an-unreleased-default` |
