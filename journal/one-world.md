# One world, three drivers

**The problem.** The test bed had a simulator, a launcher, its child processes, a player across machines and a feeder of
emulators. Three of them had a relay of their own, and two a rollout of their own. In all but the last, a relay lived inside its
node, so killing the node took the protection with it and no device could restart alone. The deployed gateway ran only in the last,
which took no failure of the network and one substation at most.

**Where a device lives, on real processes.**

| Option | For | Against |
|---|---|---|
| In its node's process, as before | No message for a command | SIGKILL ends it. It needed 157 lines to replay a starved process's past, and still had a false alarm |
| In grid processes, one for every four cores | They existed | Failures are decided in the launcher, and procedures need both a device ("is it picked up?") and a process, so each would cross a pipe and come back |
| In the launcher, one loop for each substation | One `world.World` serves every driver. No grid process, socket or brief | A fork on that loop delays its substation's answers by a millisecond or so |

The third was built. The second was not: its cost is in code, which could be counted without building it.

On 25 s of `storm` with `--pack 250`, on a shared machine at a load of 48, the world takes 0.61 cores where the grid processes
took 0.03, and the whole run 2.9 where it took 1.6. That is the price of a message for every pulse and every read. Commands go as
JSON, like the pipe's other messages; a binary form was not tried.

**The grid no longer runs ahead.** It ran 2 ms early so that currents reached every relay's process before they flowed.
With the relays beside it there is nothing to wait for.

**A starved launcher must not break W.** A command is served as of its sending, and refused if W has passed by the time that the
world has reached. Through a protocol there is no stamp, so a launcher starved for over W can apply a write late. No run has shown it.

**Controls.** `always-default` and `lone-fallback` are doctored plans. `per-change` was tried on paper as a queue of statuses
before the inverter, which would have made the true grid lag the history; it is a turnstile on an agent's datagrams. For `unordered`,
clearing `ordered` in the plan also changes which groups are assigned, so that P1 breaks with no failure at all and the control shows
nothing about order. The agent therefore takes its order from a second copy of the zone.

**A network on which no zone can start** could be refused, at a limit. Measured on the released program, it starts at 1.5 s one way,
1 s with 1 s of jitter, or half lost, and not at 2 s or 70% lost; mixtures have no simple bound. So the launch runs on a capped
network, and the scenario's own holds from time zero.

**What was lost.** The old feeder of emulators changed keys and plans by rewriting a real deployment folder. Procedures now write
the same configuration files through the launcher, and nodes reload them by the deployed code. The folder's commands have their own tests.
