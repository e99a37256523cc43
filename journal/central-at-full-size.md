# Cellular reclosers at full size

## The question

Does `examples/central/play.sh 3600` meet its goals, also when a centre is lost? If not, is that the work, the tail or the waiting?
[Smaller runs](central-example.md) had four shared cores, which 900 feeders overloaded. The example runs on one machine, so this needs one with 32 cores and nothing else to do.
