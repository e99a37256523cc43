# A search of orders through the real API

The simulator does not run `hosting/control`, where most wrong ends of a fast trip were decided. `TestADayOfOrders` runs it in virtual time, with two APIs.

## What it judges

It knows only what clients were told. While a confirmed order stands, no device of the first feeder may reclose, and the order must be listed. A repeat or a failed request changes nothing that was told, so one that acts twice or late shows there.
Once all has healed, no cancelled order stands, each other one is met or waits for a hold, and only those feeders are in fast trip.

It does not judge switchgear, sites' statuses or the second feeder's devices in mid-failure. Goroutines' turns are not seeded, so a seed may not replay exactly.

## What it draws

An even mix of deeds found three of the six bugs in `TestDaysOfOrdersFindEachBug`. So each half of a day now leaves some deeds out and makes others common, which found two real bugs in 4,000 seeds.
The other three needed routines that people follow, each with one failure from a random step.

A seventh change, which sends a cancelling apart from its replacement, was not found in 240 seeds. The test that was written for that bug passes with it too, so it may not bring the bug back.

## Cost

A seed takes about 3 core-seconds with `GOMAXPROCS=1`, `GOGC=600` and `TMPDIR` in memory, and twice that otherwise. For a long search, give each core a process of 50 seeds.
