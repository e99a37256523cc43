# What a deployment must remember

## Placement

Agents were dealt out by their place in the list of machines, so one more machine moved 33 of 36 off their disks.

| Option | Why not |
|---|---|
| Rendezvous hashing | Still moves a share for each new machine, and moves nearly all once, on upgrade |
| Pins in `deployment.json` alone | Earlier releases wrote none |
| **Read each node's place from its configuration, with pins behind that** | A new machine takes nothing by itself |

A change that must move most of a zone's agents is refused, with no flag to force it. Two runs of `deploy` do the same, and leave room to wait between them.

## Revoked keys

An older folder has no trace of a later revocation, so the memory must be somewhere else.

| Option | Why not |
|---|---|
| A list in the home folder of whoever runs `deploy` | Is lost with the laptop whose backup is being restored |
| A serial number for each key | A fresh deployment on the same machines looks older |
| A node remembers each key that a reload drops | An older folder would make it refuse the good keys |
| The list inside each configuration | Nodes of the last release refuse a key that they do not know, and so the revocation |
| **A list beside each key, which the node adds to its data folder** | Relays and sites gain one small file |

A machine that is first installed from the older folder still knows nothing. Nodes could tell each other, but then a stolen key could revoke good ones.
