# A node's own fallback can come after 5 s

**Found by** a sweep of fresh seeds, once in 18,000. It is open.

**Showed as** P4 broken by 22 ms, on a relay whose heartbeat logic had failed in service and which was then cut off. With slow writes and a W of 150 ms it is 120 ms.

**Cause.** The last pulse may leave a timeout and a write bound before the deadline, which is right for the relay's own timer. The node steps in only once
that timer has surely run out, so as not to take a sound relay's pass. That is 2% of the timeout later, and then it must read and write. A lease of 4.9 s leaves 100 ms for all that.

| Option | Why not yet |
|---|---|
| Step in at the deadline | A sound relay on a slow clock would lose its pass. Not revoking would leave dead logic trusted |
| End the pulses earlier | It takes that time and a write bound out of a window that may be only 400 ms, so the planner must time every lease anew |

**Test.** `TestANodeFallsBackForADeadWatchdogWithinFiveSeconds`, which is expected to fail.

## Two faults of the test bed, from the same sweeps

| Showed as | Cause | Now | Case |
|---|---|---|---|
| A sound relay was never leased again | A hidden pickup ended while its node's own fallback was lost on the way. The node cannot tell that from dead logic, and must revoke. The checker knew this only of a write that was accepted | The model records the lost one too | `lost-fallback-meets-a-dropout`, `lost-fallback-meets-a-later-dropout` |
| A relay took no more epochs | The log keeps a person's default until its release. The operator gave that up when a second person came, and chose a leased group while the node was down | The operator goes on releasing it | `unseen-lease-ends-on-an-unreleased-default`, `brief-visit-to-an-unreleased-default` |
