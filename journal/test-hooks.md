# Test hooks stay out of deployed programs by seams, and not by a build tag

## Problem

A test already kept the test bed's packages out of `epochrelay-node`. Delay, loss, partitions, slow and full disks, cheap signatures, the history and four of the five controls were there.
But `go tool nm` showed what the node's own packages still held for tests. The program uses reflection, so the linker keeps every exported method of a type that it can reach.
`deadcode` counts those as live for the same reason, and found none of them.

| Hook | Where it went |
|---|---|
| `Agent.OrderBy`, and a second zone in each leader, for the `unordered` control | The test bed gives agents a doctored zone, and the true tables through `node.Config.Tables` |
| The kernel's arrival stamps, and sockets that doze | The worker, behind `host.Intake` and `host.Surroundings` |
| Branches for a failing disk and a wrong wall clock | `service.Hardware`, which the real machine implements too |
| The loop that runs in memory | A type that only `NewLoopOn` makes, so it is not linked |
| `Suspend`, `Open`, `Reload`, and the probes of a leader's and a site's beliefs | Functions in place of methods, so they are not linked. They need private state |
| The starter of zones | `testbed/zonestart` |
| A flag that had a search of the record read every line | The search is given its way of choosing lines |

## Options

| Option | Cost |
|---|---|
| A build tag | `run --control` must work after a plain `go install`, which gives both programs the same tags. Tests would also run other code than is deployed |
| A third program for `api` and `scada` | Those are released commands of `epochrelay`, so they would stay there too |
| **Seams, and a test of the linked program** | Five fields that only the test bed sets |

`TestNoHookIsDeployed` reads the node program's symbols, follows the calls from each service's command, and lists those fields. It named a method that was planted on `Agent`.

The API's machine still runs `epochrelay`, which contains the test bed, though `api` and `scada` have no call that leads there. That program also has two private variables that only their own packages' tests replace:
`files.interrupt` and `api.connect`.

## A wrong guess

The first attempt gave agents only the doctored zone. `TestControlsAreCaught` then found 16 violations where it needs 20, and they lasted up to 32 s.
A zone's ordered pairs also raise each backup's goal, so that control headed for wrong groups. It should head for the right ones in no order. With the true tables the test passes unchanged.

## Cost

The digest was the same on 400 seeds before the tables were added, and on 40 after. An idle wake-up took 93, 98 and 92 µs of processor time before, and 102, 91 and 94 after, timed in turn on a busy machine.
The receiving side was not timed. A deployed node now reads one clock less for each batch, and calls its inbox through an interface.
