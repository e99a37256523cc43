# Keys rotate in three steps, with no restart

## Problem

A link's secret comes from both ends' keys, and an agent has some eighty peers on many machines. They
cannot all change at once, and a link that is down for 1.5 s can cost a lease.

## Options

| Option | Cost |
|---|---|
| Replace the key, and restart its peers | Every relay falls back, and every site counts at nameplate for 13 s |
| Accept two keys, and answer with the one last heard | If the first datagram under the new key is lost, the leader goes on using the old one, and a relay never speaks first |
| **Accept two keys, and seal under both** | Twice the datagrams until the old key is retired; about 25 lines in the link |

The first two were reasoned about and not built. The third has no state to go wrong: the replay window
drops the twin, and what the link knows of a peer's boots outlives the change of keys.

With the second key removed from the link, the test on real processes loses the relay's lease while
agents and relay are one step apart. With it, the relay stays on its group.

Replacing a machine revokes its keys, because two live agents with one name could each vote. The new
one cannot recover until the peers that it asks have dropped the old key.

## Size

For 4,800 relays and 1,300 sites on 33 machines, `deploy` takes 4.1 s and writes 103 MB, and announcing
every key takes 6.9 s (one run each, on a busy 32-core virtual machine).
