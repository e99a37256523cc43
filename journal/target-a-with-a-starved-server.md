# Target A with a starved server

## The question

With one of five servers held to a quarter of its cores, is a feeder's p99 at target A under 300 ms from 5 s after that begins, and does P4 hold?
And what is the healthy p99, and where does its time go, now that an epoch and a step cost less?

The slice cannot tell. Its servers have one loop and a tenth of the zones, they share their cores with the field, and the machine's other work fills all their loops at once.
A real server has eight loops that compete for the cores that are left, and 240 zones to hand over. So this takes [the same 17 machines](the-tail-on-five-servers.md) of 8 cores, and two more that merge and check the histories.
