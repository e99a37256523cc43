# What a rollout can see

## Problem

`rollout step` took all of its steps in 0.12 s. The steps that matter come while no agent runs, and the API saw relays only through agents.

## Options

| Option | |
|---|---|
| Only time: refuse until 15 s after the last step | Says nothing of whether anyone stopped the agents |
| Only what the API already knew | A partition from the agents looks like stopped agents, and gateways cannot be seen at all |
| Probe each node's port, and take "port unreachable" for stopped | Works on any folder, but hosts limit that answer to a few a second, and firewalls drop it |
| **Make the API a peer of the gateways, which answer it with their last reading** | Chosen |

A relay read on its default is the condition that the proof needs, whatever the agents do. The cost is one more peer for each
gateway, which takes no order from it, and a path from the API to each of them.

Silence shows that a node has stopped only if it could be heard before. So the nodes that do not answer just before the agents stop
are noted, and left out. Refusing instead would have locked out every folder of the first release, and any utility with one dead gateway.

## Left out

No node reads a relay's settings. That a wave was loaded shows only if its default's number has changed.
