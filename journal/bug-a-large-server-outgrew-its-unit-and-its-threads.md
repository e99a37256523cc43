# A large server outgrew its unit and its threads

**Found by** two independent tests.

**How it showed.** 3,600 agents took 81 s to start on one core, and systemd allows 90 s. It also drops a service's lines past 10,000 in 30 s.
A reload of 300 nodes on a disk that hung took the process from 18 threads to 297, and never answered.

**Cause.** The unit set no limit of its own. Starts and reloads passed no gate, and the next node begins after 100 ms. A reload's last sync had no patience, and held the lock of all orders.

**Fix.** The unit's time to start and its lines of log grow with its nodes. Telling systemd early that the process is ready lost, since `systemctl start` would then return with no node running.
Starts, and the readings and the syncs of a reload, pass gates. Agents and devices' nodes have one each, so that agents which wait for a file keep no relay from its node. The last sync is given up after 15 s.

**Cost.** Twelve nodes of a kind start at once, at most. That shows only if each takes over 300 ms.

**Tests.** `TestALargeMachinesUnitAllowsForItsFilesItsStartAndItsLog`, `TestStartsThatHangAreFewAndKeepNoRelayFromItsNode` and `TestAReloadWhoseSyncsHangEnds`.
