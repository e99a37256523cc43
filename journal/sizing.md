# What a machine needs, and what a hung disk takes

## Problem

The manual said only that a thousand agents need two cores. It did not say that a third site beside two larger ones gets an agent of every zone, or what the record takes in a season.

## The costs

`deploy` adds up a cost for each node. All the costs are at the top of `hosting/deploy/needs.go`. They come from single runs on four cores of a busy host, at 9e176d58, so allow a third either way.

`run --serve` played 24 mixed feeders for 12 s, with no delay on the links. Processor time and memory are from `usage.json`, and traffic from the loopback's counter. The processes include the test bed's share.

| Each feeder has | Agents, ms a second | MiB | Field, ms a second | MiB | kB a second |
|---|---|---|---|---|---|
| 6 relays and 2 sites | 41 | 43 | 9 | 52 | 60 |
| 40 relays and 2 sites | 56 | 62 | 20 | 97 | 92 |
| 40 relays and 11 sites | 49 | 71 | 25 | 116 | 134 |
| The same, and 156 relays in all have leases | 78 | 81 | 49 | 119 | 193 |
| The same, with 50 changes a second, which reach 180 zones | 261 | 89 | 116 | 116 | 931 |
| 40 relays by DNP3 | 55 | 58 | 30 | 147 | 177 |
| 40 relays by Modbus | 65 | 61 | 273 | 141 | 2,508 |

Four such feeders with changes took 473 ms a second with a process for each node, and 229 served. Each process took 3.5 to 7 MiB. A move added 560 bytes to the record.
Three deployed servers with 300 idle zones and two APIs each took 0.19 cores and 76 MiB. Each API took 0.05 cores and 70 MiB.

`serve` has since let its heap grow fivefold between collections. At target A a server's process then took 1,303 MiB in place of 709, and a substation's 47 in place of 30. So a served node counts twice the memory above.

A relay with a long timeout has since been [read every 1.1 s](bug-hung-relay-shown-late.md), where those by DNP3 above were read every 2 or 3 s. Their 88 bytes a second became about 250 with TLS, more than the 150 that were allowed for all of a relay's traffic.
Such a relay now counts 150 more. That is a sum, and was not run.

These were not measured, but reasoned: an inverter's poll is taken to cost what a relay's does, and an API's peer what an agent's does. The record's idle days are from [its own test](../docs/reference/record.md).
A metered or quiet relay costs less traffic than is printed. The load is an assumption too, and at 13,000 sites a storm of 5,000 changes a second is eleven times it.

The costs were checked again at a18a4408, and not changed. For 600 idle zones of six relays, `deploy` asked for 2 cores and 1,168 to 1,421 MiB on each server, and they took 0.14 cores and 360 MiB, besides an API's 130.
It asked for 380 MiB for each 900 relays' nodes, and they took 200. At target A's rate of changes the same costs come to over 20 cores, where 15 were used, and to 3 GiB for a server, where the most was 1.8. Disk and traffic were not checked.

## A hung disk

A goroutine in a system call holds a thread. With 300 agents, a frozen file system took the process from 10 threads to 409, for each agent's copier and each leader's record. Thousands of agents would reach systemd's limit, and end.

Each kind of work now passes a `disk.Gate` for 32: a node's own slots, the record's writes, its copying, and its searches. The same freeze took 71 threads. Memory rose from 72 MiB to 125 in a minute, and had almost stopped. All 1,931 statuses were saved meanwhile.
One gate for all would be simpler, but a few long searches would then hold up writes. The process's log passes none, so it waits behind no node.

Nodes that start or reload on a disk that hangs are not bounded yet: forty in a second each take a thread.
In a flood, a node has 2,048 datagrams waiting at most, and so has each loop from the others.

Tests: `TestAMachinesNeedsFollowItsAgentsItsLayoutAndItsDaysOfRecord` and `TestFoldersThatHangHoldOnlySoManyThreadsAndNotTheWriter`.
