# A metered node behind NAT was found over 10 s late

Found by the search, in nearly every seed that failed, and traced by an independent test of the core. There were two causes.

A node learns that its address has changed only from a probe. A leader that followed its news to the new address sent none, so the other agents kept the old one. Whoever moves a route now probes.

After a probe, the node's knocks at its other peers soon grew 8 and 16 s apart. An agent that was down or cut off just then stayed without a route. For 28 s after a probe they are now at most 2 s apart.

Each change of address costs about eight more knocks at each peer, of 36 bytes. The cases are `nat-*` and `metered-move-after-agents-restart` in the search's `testdata`.

`metered-leader-goes-deaf` was the checker's fault. It looked at a zone only when a record came, and a quiet metered zone writes none. It now looks every second or two all the same.

## After a lost log

Agents that have lost their disks have lost their routes too, so the API that begins their zone probes its nodes. It probed only the relays, and only those that it had heard since it started.
A tie has the agents of two zones to knock at in turn, so its zone's mode stayed unknown for 26 s. The API now probes every node that the plan gives the zone.
The cases are `metered-ties-after-a-lost-log` and `metered-relays-that-a-new-api-has-not-heard`.
