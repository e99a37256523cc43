# Larkspur on 90 one-core machines

## The question

On one 32-core machine, a process for each node takes three times as long over a feeder as `serve` does, and seven times as long with the leaders killed.
There 6,100 nodes share one disk. How much of that is left when each machine has a disk and a single core of its own, and datagrams cross a network?
Does Larkspur then keep P4, with a `feeder` p99 of 150 ms at 500 changes a second? And does the [writer](one-writer.md) keep what it has confirmed through a real loss of power?
One machine can answer none of these.

## The runs

They are of 76ab3cc, with `spread`, on virtual EPYC machines whose traffic goes through tunnels on their one core. Speeds differ between such machines by up to a factor of two.
The scenario adds the benchmark's 2 to 3 ms each way to their round trip of about 2 ms. The 36 fire-risk feeders are ordered every 2 s for 12 s, on the benchmark's plans and fresh seeds.

Agents had 30 machines. With a process each the field had 60, so each substation was parted over about three. Under `serve` it had 20.
Times are the `feeder` median and p99, in ms.

| Load | A process each, 90 machines | `serve`, 50 machines |
|---|---|---|
| 500 changes a second, on three grids | 187 / 412, 178 / 395, 217 / 528 | 67 / 129, 67 / 133, 79 / 166 |
| The p99 of `all` in those | 175, 118, 253 | 50, 66, 64 |
| Cores, and needless elections | 14 to 15; 2, 1, 2 | 7.5; 4, 5, 2 |
| 50 changes a second | 185 / 356 | 67 / 140 |
| The same, with every leader killed at each order | 277 / 582 | 123 / 169 |

Every promise that was tested held in every run, P4 among them.

- **A process each misses 150 ms by far.** I had expected separate disks to take away most of its time, and they did not. The load of changes hardly matters either.
  Up to 80 relays move on one core, at over 2 ms each. A parted relay also crosses the network for each command to its simulated device, which a real gateway does not.
- **There are too many needless elections:** 4 to 21 a minute for each 100 zones, where the aim is one. Some fall beside an agent's own record of having been 50 ms or more late, so there the machine had really stalled for
  longer than followers wait. The others have no such record, which is kept only from 50 ms. A follower's memory of lateness halves in 30 s, so rare stalls are never learned.
- **Power.** In a run of 70 s under `serve`, all 20 field machines lost power twice, and one agents' machine once. Orders came every 2 s, so facts were waiting in writers each time.
  No node reported a lost memory, every zone converged, and every promise held.
