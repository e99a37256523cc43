# Several loops in one process

## Problem

`deploy` gave a machine one process with one loop, so a server of eight cores used little more than one. On Larkspur with three servers, the loops were 82 to 94% busy in an order while 20 cores idled.

## Options

| Option | For | Against |
|---|---|---|
| Several processes | No change to the loop. One crash or collection stops fewer zones | Each needs a unit, a port, a folder and a log. Backups, `can-stop`, firewalls and every upgrade change. Their number is fixed when the folders are written |
| Several loops, each with a port | No steering | Ports and firewalls change, and the number is fixed too. Not built |
| Several loops, and one that reads for all | Any zone can go to any loop | Each packet wakes two threads, and a wake-up costs more than a datagram. Not built |
| **Several loops, each with a socket at the one address** | Nothing changes outside the process. It takes the cores that it finds | Go's scheduler costs a little more |

## The design

The loops' sockets share the address by `SO_REUSEPORT`. A filter of a few instructions has the kernel choose the socket by the packet's first label. A loop passes on any datagram that is for another, so the filter is only for speed.
The first socket binds without that option, so a second process is still refused. The kernel tells any one socket of an ICMP error, and that loop tells the others.

A zone's loop follows from its number alone, in blocks of four. So there is no table to lock or to load into the kernel, and servers with as many loops agree.
The remainder of the block's number would be simpler. But each of three servers leads every third substation, so with three loops one would have all its leaders. A step of the golden section spreads any such pattern.

The loops share the log and [the verdict on whether a peer lives](calm-servers.md). Each has its own load, timers, beats and signatures. There is one for each 16 agents or 640 relays, as far as the cores go.

## Measured

`run --serve` played 48 mixed feeders of 12 relays on three servers, with 100 changes a second and an order for all every 2 s. It had four cores of a busy host, so the times show nothing, and processor time drifted by half.
The field did the same work in each run, so the table gives the agents' processor time over the field's. The layouts ran in turn, in two sittings.

| A server has | First sitting | Second |
|---|---|---|
| One loop | 3.8, 3.9 | |
| One loop and two processors | 4.4, 4.3 | |
| Three processes | 4.3, 4.4 | 4.7, 4.5, 4.8 |
| Three loops | 4.4, 4.6 | 4.8, 4.9, 4.8 |
| Three loops that linger | | 4.5, 4.4, 4.8 |

So loops cost about 4% more than processes. Either costs 13 to 17% more than one loop, since fewer datagrams share a wake-up. That is why a loop gets 16 zones, and a small machine has one.

With several processors, each wake-up through Go's poller also wakes a thread to poll in its place. A loop that lingers waits in the kernel by itself for 10 ms first, and keeps its processor meanwhile.
That gained about 5%. It needs a spare processor, and relies on signals to let the collector in, so it lost. [several-loops.patch](several-loops.patch) has the experiment, for b8375791.

## What is left

- A substation whose zones do not start at a multiple of four lies on two loops, and some of its packets are passed on. So are those between servers with different numbers of loops, and the API's.
- A site's ID has no zone, so sites go to loops by thousands.
- A reload does not change the number of loops.

Tests: `TestTheKernelGivesAPacketToItsNodesLoopAsSocketsComeAndGo`, `TestABundleForSeveralLoopsReachesEachNodeOnce`, `TestALoopThatIsStuckIsPassedOnlySoMuch`,
`TestEveryLoopHearsThatAFellowsProcessHasEnded`, `TestASecondProcessCannotShareATeamsAddress` and `TestZonesAreSpreadEvenlyOverLoopsThoughAServerLeadsEveryThirdSubstation`.
