# Cellular reclosers at full size

## The question

Does `examples/central/play.sh 3600` meet its goals, also when a centre is lost? If not, is that the work, the tail or the waiting?
[Smaller runs](central-example.md) had four shared cores, which 900 feeders overloaded. The example runs on one machine, so this needs one with 32 cores and nothing else to do.

## The example's own limits

- Its carrier sent each server's datagrams through one lock. At 200,000 a second they queued there, in 6 GB, and the zones could not be begun.
- Each of the 19 servers took the machine's cores for its own, which made 544 loops. The first order then took 174 s and failed. With 6 cores for agents and 2 for relays' nodes it took 24 s.
