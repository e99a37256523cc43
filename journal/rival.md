# The direct rival, and a benchmark that pools

## Problem

The only rival sent each wave through etcd's log twice, on a test bed of its own, so our lead of four times was its handicap. A p99 was one of a hundred samples, and
the floors counted our own hops.

## Where the rival runs

| Option | Finding |
|---|---|
| Add direct calls to the plain rival's harness | Its relays share a process and have no faults, inverters or leases, so only we would do that work |
| Our leader, on etcd's log | It would have our waits, and would move whenever we do |
| **Its own nodes on our test bed** | The same processes, devices and checker, which also shows that it keeps P1. It needed one hook in the worker |

Each substation has a cluster, so that none queues behind another. A prototype had suggested that we lead by 1.3 times. With a process for each node, we trail.

## Its tuning

Single runs on a quiet 32-core machine, of one seed; `feeder` p50 and p99 in ms. The kills alone cause 840 elections.

| `feeder-kill`: tick, timeout, processors | p50, p99 | Elections |
|---|---|---|
| 5, 50, 4 | 174, 258 | Not noted |
| **5, 25, 4** | 152, 227 | 895 |
| 5, 25, 2 | 145, 230 | 908 |
| The same, without PreVote | 140, 259 | 1,265 |
| 5, 25, 1 | 149, 261 | 959 |
| 3, 15, 1 | 147, 273 | 1,243 |

| `feeder` | p50, p99 | Cores |
|---|---|---|
| 5, 50, 4 | 58, 100 | 13.6 |
| 100, 1,000, 1 | 53, 267 | 3.3 |
| **100, 1,000, 4** | 49, 81 | 3.6 |

Sixty members' quick heartbeats cost ten cores, mostly in Go's wake-ups. So only lines on which leaders fail have them, which favours the rival.

## The lines

At 50 changes a second the default plan moves six relays a second, and 3,000 moves would take eight minutes for each system. So `storm` is planned with every group, and
`roomy-storm` has the default plan. Launching 6,500 processes adds over 20 s to a run, so lines on slow links are packed. Samples of one second share its stalls, so
the interval draws runs and seconds, not samples.
