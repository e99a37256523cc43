# Ten times Larkspur under `serve`

## The question

Does one order move every fire-risk feeder of 1,200 with a p99 of 150 ms, at 5,000 changes a second, on 400 one-core machines? Are elections rare there, and is anything confirmed lost when one machine in 50 loses power?
That needs about 75 cores and 400 disks, so one machine cannot tell.

Zones share nothing, so size alone adds no work to a machine. Skew does: the busiest site makes about 700 changes a second. A slice comes first, to find the bottlenecks:
120 feeders on 40 machines, with a site as busy as that.
