# The baseline

The baseline is commit a2e7ce1, the first whole version. Later versions are timed against it with
`go run ./bench -source CHECKOUT`; [performance](../docs/performance.md) gives the method and the machine.

Larkspur with a process for each node, p99 in ms, switching/all. Every promise held.

| Line | Runs | Cores | MB a relay a day |
|---|---|---|---|
| `storm` | 21.5/19.8, 22.1/18.4, 22.7/19.8 | 10.0 to 10.9 | 83 to 85 |
| `loopback` | 5.7/6.1, 6.0/6.4, 5.4/6.1 | 5.2 to 5.7 | 80 to 86 |
| `loopback`, an earlier series | 7.4/7.0, 6.0/6.2, 5.9/6.2 | | |

The shipped `storm`, seed 6457: 21.9/19.1 ms on 1,755 switching samples, none unfinished; 1,144 faults,
263 in mid-switch; least margin 0.303 s; 10.9 cores. A relay had 2.0 MiB (3.3 at most) and up to 4 threads.

Commit 37b8482 settled no faster than it, on 0.6 of the CPU. Ratios to later commits are in
[performance](../docs/performance.md).
