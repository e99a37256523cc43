# Larkspur on 90 one-core machines

## The question

On one 32-core machine, a process for each node takes three times as long over a feeder as `serve` does, and seven times as long with the leaders killed.
There 6,100 nodes share one disk. How much of that is left when each machine has a disk and a single core of its own, and datagrams cross a network?
Does Larkspur then keep P4, with a `feeder` p99 of 150 ms at 500 changes a second? And does the [writer](one-writer.md) keep what it has confirmed through a real loss of power?
One machine can answer none of these.
