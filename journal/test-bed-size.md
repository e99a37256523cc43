# The size of the test bed

**The aim** was fewer than 16,500 lines: Go under `internal/testbed`, tests left out, comments and blank lines counted.
**It is missed, by 5,628: commit 5b3eb45 has 22,128.** The rest of this entry is about a68ec16, before switchgear, the causes of fallbacks and more checks were added.
The release had 16,418. With one world, devices and modes it had 20,286, and this attempt took out 195, while other work added 59.
Moving code elsewhere, or cutting comments, checks or behaviour, was ruled out.

| Package | af57824 | a68ec16 |
|---|---|---|
| `check` | 3,904 | 5,159 |
| `search` | 509 | 943 |
| `report` | 610 | 743 |
| `trial` | 403 | 746 |
| `scenario` | 811 | 1,084 |
| `timeline` (then with the director, 226) | 1,326 | 1,333 |
| `history` | 765 | 868 |
| `truegrid` | 801 | 1,130 |
| `world` and `model` (was `equipment`) | 397 | 2,568 |
| `sim` | 1,208 | 983 |
| `launch` | 1,537 | 1,887 |
| `worker` (was `rig`) | 1,044 | 610 |
| `pipe` (was `cable`) | 153 | 110 |
| `spread` | 821 | 793 |
| `emulate` | 810 | 1,193 |
| `emulate/feeder` | 1,319 | 0 |
| **All** | **16,418** | **20,150** |

## What was tried

Every package but `trial` was read whole. `deadcode` finds two functions, both used by tests. A search for repeated runs of five
lines finds imports and struct tags, and no logic. So what stood twice had to be found by reading.

| Built | Lines saved |
|---|---|
| One command and one reply for relays, inverters, switches and remote sites, in place of a path for each in each driver. The grid hears history records, in place of signals with kinds of their own | 129 |
| The models use the timeline's agenda, a scenario's network is the history's, and `bufio.Scanner` reads the lines | 44 |
| A node's news is its record | 22 |

With all three, 214 runs wrote the same bytes as without: 200 search seeds, one seed of each operation, `quick-start` alone and under
each control, `device-restarts`, `islands`, `restoration`, and `chaos` cut to 12 feeders and 45 s. 100 search seeds take 8.6 s of
processor time either way.

| Not built | Most that it could save, by reading | Why not |
|---|---|---|
| The Modbus library's server | 128 | It answers each request or hangs up, so it cannot lose a write in silence or ignore a unit. It owns its listener, so a connection cannot be dropped. The gateway's client would be tested against its own library |
| Scenarios decoded into tagged structs | 150 (`table.go`) | Which keys are known depends on an event's kind, and each has a range. That takes a struct for each kind, and the same checks |
| On real processes, every device behind a protocol | Under 100 | Batteries, machines and switches have none |
| One network and one disk for both drivers | Under 200 | They already share the draw of each datagram's fate. The rest is an agenda and bytes on one side, sockets and files on the other |
| Plain writes for the raw history | About 50 | A wait for the file system's journal would count against the node |
| One look-up of signing keys for the checker and for quick signatures | 4, when tried | Too little |

**A wrong guess** was that the drivers each play failures, operations, orders and start-up. `world` does those once, and `spread` is a
`launch.Machine` with no player of its own.

## The bound

These lines are there for what the release's test bed could not do. Only whole files are counted, or a package's growth.

| For | Lines | Where |
|---|---|---|
| Devices apart from their nodes, and commissioning | 1,509 | `model` but its switch; `world`'s `device`, `relay`, `site`, `field` and `startup`; `check/device.go`, `search/devices.go`. They replace a relay of 153 |
| Modes, switches and machines | 1,064 | `check`'s `mode` and `switches`; `modes.go` in `report`, `search` and `timeline`; `world`'s `orders` and `switch`; `model/switch.go`, `truegrid/sources.go` |
| Invariants, and failures aimed at a step | 402 | `check/invariant.go`, both `belief.go`, `search/aims.go`, `timeline/aim.go` |
| DNP3, reports, coils and inverters' quirks | 383 | The growth of `emulate` |
| Wider trials of plans | 343 | The growth of `trial` |
| **Together** | **3,701** | |

The other 16,449 are about the release's size, though many are for devices and modes too: their events, records and figures.
The five harnesses were 6,705 lines. The world, its models and its drivers are 6,951, with the devices in them. So the merger paid for
nearly all of its own additions, and could never have paid for the 1,822 by which the checker, search and report grew.

To reach 16,500, something of that size must go. All of real time (`launch`, `worker`, `pipe` and `spread`) is 3,400 lines, and even
that is not enough.
