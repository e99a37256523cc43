# One event loop that lets Go's runtime sleep

## Problem

Larkspur is 6,600 processes on one machine, and a change crosses five or more of them on its way to
a relay. The cost of one wake-up therefore sets both the idle load and the settle time. Ordinary Go
processes that woke twice a second were known to take 5.5 cores at that number, and five threads
each would exhaust `pid_max`.

## Options

`go test ./internal/hosting/host -bench IdleWake -cpu 1`, three runs on a busy 32-core virtual
machine. Each wake-up sleeps 20 ms and sends one datagram.

| Option | Processor time for each wake-up | Late by |
|---|---|---|
| `net.UDPConn` with a read deadline | 130 to 178 µs | 1.03 to 1.07 ms, from the timer's rounding |
| **An epoll of our own inside Go's poller, a timerfd, raw system calls** | 46 to 48 µs | 0.29 to 1.03 ms, from waiting for a core |
| Blocking in a raw `epoll_wait` | Not built: the runtime would take it for a busy goroutine and signal it every 10 ms | |

From the runtime's source, the difference is its monitor thread. Any ordinary system call or Go timer
wakes it, and it then polls every 20 µs for a while. A process that sleeps in Go's poller and makes
only raw calls never wakes it.

## What did not help

Run side by side on 24 feeders each, with three seeds, the switching p99 on loopback was:

| Variant | p99 in ms |
|---|---|
| As built | 22, 16, 19 |
| A scheduler slice of 1 ms for every node (`sched_setattr`) | 20, 20, 17 |
| 0.5 ms for agents and 1.5 ms for relays | 30, 17, 15 |
| `GOMAXPROCS=2` for agents | 21, 13, 16 |

The machine was busy with other work, and no variant stands out from that. None was committed. The
`net.UDPConn` loop is kept in that benchmark.

`GOGC=12` in place of 25 saved 0.1 of a relay's 3.3 MiB. A relay takes 1.9 MiB until its first
collection, which adds 1.2 MiB outside the heap for good.

A relay has three threads, and a fourth in 5 to 8% of starts, mostly made by the runtime before
`main`. In about half of all full-size runs some relay had a fifth. Starting under `SCHED_BATCH`
only halved the extra threads. Linking the C library adds one to all.

## What went wrong

A timer set to a time long past stayed at the top of the heap, and no later timer ever fired. Times
are now raised to that of the last firing; `TestBusyNodeStarvesNoOne` keeps it so.

## On two cores

Packed on two cores, the 360 agents at first starved the 30 packs, took their relays for silent, and
never recovered (p99 unbounded, 27 s to launch). With agents at a lower priority it launched in 10 s
and stayed live. [The cost of a message](message-cost.md) follows the bottleneck from there.
