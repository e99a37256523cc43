# A large server outgrew its unit and its threads

**Found by** two independent tests.

**How it showed.** 3,600 agents took 81 s to start on one core, and systemd allows 90 s. It also drops a service's lines past 10,000 in 30 s.
A reload of 300 nodes on a disk that hung took the process from 18 threads to 297, and never answered.

**Cause.** The unit set no limit of its own. Starts and reloads passed no gate, and the next node begins after 100 ms. A reload's last sync had no patience, and held the lock of all orders.

**Fix.** The unit's time to start and its lines of log grow with its nodes. Telling systemd early that the process is ready lost, since `systemctl start` would then return with no node running.
Starts, and the readings and the syncs of a reload, pass gates. Agents and devices' nodes have one each, so that agents which wait for a file keep no relay from its node. The last sync is given up after 15 s.

**Cost.** Twelve nodes of a kind start at once, at most. That shows only if each takes over 300 ms.

**Tests.** `TestALargeMachinesUnitAllowsForItsFilesItsStartAndItsLog`, `TestStartsThatHangAreFewAndKeepNoRelayFromItsNode` and `TestAReloadWhoseSyncsHangEnds`.

## At 3,600 zones

Three servers had 3,600 agents each, four cores and exactly the open files that `deploy` prints. Other work kept the machine's load above 160. A socket stood in for systemd, which did not run. One feeder had relays.

| What | Measured | The unit allows |
|---|---|---|
| First start, until ready | 25 to 49 s | 9 min |
| Start after a kill of all three | 51 to 57 s, and all zones were whole 39 s later | 9 min |
| Longest gap between words to the watchdog | 6.3 s | 10 s |
| Open files | 10,829 | 11,184 in this run |
| Lines of log in 30 s | 5,736 | 80,000 |

All 400 holds outlasted the kill, and no state counted as lost. `begin --all` ran out of its 30 s with 479 zones to go, and a repeat finished in 10 s.

**Open.** With one core for each server, which other work shared, a start took 111 s, and five tries of `begin --all` began only 157 zones. That is far less processor than `deploy` asks for.
By the code, `InTurns` lets more zones begin whenever none has finished in 200 ms, which on a starved server only adds to the queue. That was so, and [is mended](bug-begin-on-thousands-of-zones.md).
