# Zones and sites order the requests of several APIs

**The problem.** No order could be given without the one API. A second could not simply be added. Tickets, the last request of each site and the claims of transfers were in one process's memory,
and an API took another's new pass for a log that had been put back.

| Option | Result |
|---|---|
| One active API, with a lease | Not built. It needs an election across centres, and the old one's late orders must still be fenced at every node |
| A zone judges an order by its age, on the leader's clock | Not built. A new leader has no times, so it would refuse every order that spans an election, though nobody else had ordered anything |
| Any order of another API overtakes | Not built. A flood of holds at one API would starve modes at the other |
| **The log keeps each order's topic and epoch, and an order says which epoch its API had seen** | Chosen for zones. It needs no clock, and with one API nothing is ever refused |
| The same with a counter at a site | Not built. APIs do not poll sites, so each first request would be refused |
| **A site compares the request's date with another API's last, and with its own start** | Chosen. The link bounds the date, given only the usual drift |

**A refusal is not the end.** An API hears of another's order up to 0.3 s late, so a client that changes API would often be refused. The API then proves that the client still waits, as it does for its own rivals, and sends the order again.
We first meant to allow that at any age. That would have undone an earlier fix: a withdrawal that still waited would have followed a later permit, once the tie's node restarted.
So an order is renewed only if the rival was heard of within 2 s of its giving. The price is that, with several APIs, a request that waits longer for a site's node to restart gets `superseded`.

**Switchgear is an exception.** We ran the tests of orders and switches with an idle second API, and one showed [another fix](bug-restart-drops-the-later-order.md) undone. The restarted node refused a withdrawal that had waited, and closed the tie on an older logged order.
So there an order from before the start still calls off a move that has not begun, and is refused only if it would make one (`TestWithTwoAPIsAWithdrawalFromBeforeARestartStillCallsOffALoggedOrder`).

**Fail-over made an order act twice** in the model: once through the first API, whose answer was lost, and again after another client's order. Dating the repeat to its first giving would have refused good orders, for the same 0.3 s.
So a client names its order, and the log remembers the last 32 of each kind.

**Transfers with no logged permits.** A claim with a lease at the tie's node was the first idea. It is enough that checking a tie overtakes any request for it that began earlier.
Two such requests at first overtook each other in step, for 0.15 to 1 s in virtual time, and now and then until one was `superseded`. Each now pauses at random from its second refusal, and 80 races took 0.08 to 0.29 s.

**Passes.** A number on each pass would add 8 bytes for each relay to every view. A view has instead the epoch of any other API's last order about a pass. If that has risen, a new pass is no sign of an old log.
So an API misses a pass that came back with old disks, if another API has logged a pass in that zone since and nothing else shows the loss.

**Rollouts.** What an API refuses during a rollout still comes from its folder. It was not moved into the log, since no agent runs for most of the steps. Every API gets the file, and each step is checked at all of them.

**Files.** Every node's configuration named the API. Each machine now has one `api.peers`. A node first refused to start without it, but the audit copies a configuration and a key alone, as a user might. It now logs an error and runs.

**The client** cannot use a timeout, since an order may rightly wait 30 s. It asks `/readyz` beside the request. On real processes under load, `ctl` finished an order so long after losing its API:

| The API was | Time, s |
|---|---|
| Killed | 0.11 to 0.18 |
| Paused, so that it refused nothing | 0.78 to 0.96 |
| Cut off from every node | 1.55 to 1.62 |

**The search** at first missed a site that takes a late status, in 1,500 seeds: the test bed's operator saw the lowered limit at once, and obeyed it. It now keeps its permit, and the bug is found in 81.

**Left.** A lost log forgets its precedents, and a site's node its keys.

**Tests.** `TestAnOrderThatWaitsAtOneAPIUndoesNoLaterOneAtAnother`, `TestAnOrderThatTheNetworkHeldUndoesNoLaterOneAtAnotherAPI`, `TestAnOrderThatIsRepeatedAtAnotherAPITakesEffectOnce`,
`TestAFeederTakesOneTransferAtATimeFromTwoAPIs`, `TestAPassThatAnotherAPIHasLoggedIsNoSignOfAnOldLog`, `TestAClientGoesOnWithinTwoSecondsOfLosingItsAPI`, `TestARolloutBindsEveryAPIAndIsCheckedAtEach`,
`TestAddingOrMovingAnAPIChangesOneFileOnEachOtherMachine` and `TestTwoAPIsTakeCrossingOrdersWhileNodesAndAPIsFail`.
