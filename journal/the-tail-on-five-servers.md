# The tail on five servers

## The question

[At target A](where-the-time-goes.md#the-third-table), a collection that meets a burst makes the p99, and feeders that meet a server's silent death take up to 416 ms.
Which part of a collection holds the loops up: its pauses, its assists, or its workers? And which step of a replacement takes the time?

A slice of 120 feeders on four cores cannot tell. Its servers have one loop, a fifth of the heap and no spare processors, and the field shares their cores.
So this needs the five servers of 8 cores, and twelve machines for the field.

These trials took 17 of 24 machines, with a build that logged each collection, verdict and campaign. **Their hosts were busy**: a server lost up to half of its cores' time in a run.
So counts are steady, and times are not. Times are in ms.

## A server's death

On the slice, a feeder that meets a death takes 172 to 217. Its followers give the leader up at about 120, of which 100 is the grace. The election takes 15, the first epoch 8, and the moves 35.

At full size, three servers in turn were frozen for 1.2 s, each just after an order. Three things were added to that.

- **Each loop counted its own seven probes, and a busy loop is late with each.** At worst, one server's loops gave the same peer up after 142 to 272. An election waits for the slower of two followers.
- **Idle zones began their elections in the middle of the ordered ones' moves.** They waited 60, but an ordered zone took twice that. There are over twice as many, and each new leader asks 85 nodes.
- **The survivors were full.** Their loops reached a load of 0.7 to 0.8, at which a second campaign waits 130 to 270 longer. The slowest feeders had needed one.

| Build | Median of the feeders that met a death | Nine in ten |
|---|---|---|
| Before | 420, 557, 625 | 716, 804, 1,538 |
| The loops share a verdict | 550, 574 | 964, 1,138 |
| Idle zones also wait 150 | 427, 453 | 1,056, 1,117 |

**The shared verdict shows no gain in that noise.** It was kept for what the logs show: a server's loops then gave up within 42 of each other in 11 cases of 12.
In virtual time, a loop whose turns take 30 gives up within 160, where it took 240. The longer wait rests on these four runs alone. It costs a site's change in an idle zone 90 more, and only while a neighbour has an order.

A second campaign still waits longer under load, since that is what keeps an overload free of elections. A shorter grace would be the largest gain, but these hosts stall a live server for longer than that.

## A crowded start

Healthy runs had 308 and 346 elections, and all that were sampled were leaders going home. A zone's first choice had recovered up to 600 after the others, who waited for only 200.
They now wait a second if they share a process. Five runs then had 9 to 64. The cost is that a zone's first leader after a start comes 0.8 s later for each choice that cannot lead.

## The collector

A server has 350 MB of live heap. A quarter of that is its zones' plans, and a fifth its links' state. A collection takes about 600 of processor time, in 65 to 160.
Assists are seldom over 35 of that, and a pause seldom over 5. It is the workers: Go gives them a quarter of its 14 processors, which is 3.5 of the 8 cores.

To meet more collections, these runs had `GOGC=100`, which makes one every 3.5 s.

| Try | A feeder's p99 |
|---|---|
| As built | 180, 212, 169 |
| No workers on idle processors, by a change to Go's runtime that only asked the question | 204 |
| Two spare processors in place of six, so that the workers have 2.5 cores | 143, 186, 228 |
| As built, with the usual `GOGC=400`, in 1,153 MiB in place of 670 | 206 |

**Nothing showed above the noise**, so neither was taken. I had expected the idle workers to matter, and they are a quarter of a collection. On busy hosts even four times the collections do not show.
`GOGC=400` stays for what it gained on [quiet ones](where-the-time-goes.md#the-third-table), and an owner who is short of memory can set it lower.

**Garbage fell by 22%**, from 188–195 MB to 143–153 for each server in 10 s of the slice. The record's copier no longer grows its buffers piece by piece, and the log decodes entries into one place.
What is left is flat: no line has a tenth. Collections are as much rarer, and the processor time that this saves is too small to see.

One notice for a process was not built. It would save a tenth of the agents' time, and needs a model first.

## The final question

With these changes, does target A meet its goals and keep every promise: when healthy, when a server loses power at the peak and returns, and when one has a slow disk?
It takes the same 17 machines, chosen from more by how little their hosts keep back, and the others merge the histories.

## The final runs

These are all of them, in the order in which they ran, on a18a4408 unless they say otherwise. The machines were chosen from 32 three times. It did not help, since the busy hosts changed within minutes.
The last column has the most that any one machine lost to its host, in seconds of a core. A healthy run has about 350 of those, with its start.

| Run | Seed | A feeder: median, p99, worst | Certified: median, p99 | An idle relay's p99 | Elections | Lost |
|---|---|---|---|---|---|---|
| Healthy | 95101 | 79, 181, 301 | 40, 135 | 209 | 6 | 50 |
| Healthy | 95102 | 84, 346, 437 | 48, 328 | 293 | 53 | 100 |
| Healthy | 95103 | 75, 185, 242 | 36, 182 | 209 | 31 | 75 |
| Healthy, **P4 broken** | 95104 | 84, 2,007, 2,489 | 51, 3,140 | 2,802 | 7 | 84 |
| Healthy | 95105 | 72, 198, 238 | 35, 120 | 196 | 14 | 69 |
| Loss of power | 95106 | 81, 438, 1,488 | 40, 404 | 381 | 524 | 124 |
| The 73 feeders that met it | | 267, 811, 811 | | | | |
| *Other machines* | | | | | | |
| Loss of power | 95124 | 82, 420, 1,318 | 47, 413 | 311 | 468 | 237 |
| The 73 that met it | | 386, 1,322, 1,322 | | | | |
| Healthy | 95121 | 88, 408, 494 | 44, 247 | 253 | 0 | 218 |
| Healthy | 95122 | 73, 514, 741 | 38, 106 | 277 | 0 | 270 |
| Healthy | 95123 | 72, 315, 411 | 37, 196 | 475 | 0 | 266 |
| Loss of power | 95125 | 81, 510, 2,000 | 44, 307 | 299 | 461 | 287 |
| The 66 that met it | | 296, 483, 483 | | | | |
| Slow disk | 95126 | 76, 297, 442 | 41, 180 | 223 | 275 | 160 |
| *Other machines* | | | | | | |
| Slow disk | 95152 | 88, 299, 514 | 51, 214 | 234 | 355 | 56 |
| Slow disk, **P4 broken** | 95153 | 84, 1,004, 1,482 | 59, 468 | 561 | 268 | 41 |
| Healthy, at 78cf4a44 | 95141 | 74, 151, 243 | 36, 107 | 199 | 123 | 32 |
| Healthy | 95141 | 73, 248, 369 | 33, 78 | 182 | 11 | 75 |
| Healthy, at 78cf4a44 | 95142 | 80, 270, 472 | 37, 180 | 222 | 133 | 90 |
| Healthy | 95142 | 72, 219, 263 | 40, 163 | 213 | 3 | 106 |
| Healthy, at 78cf4a44 | 95143 | 72, 268, 360 | 32, 86 | 206 | 244 | 87 |
| Healthy | 95143 | 80, 264, 359 | 39, 257 | 274 | 0 | 151 |

A healthy run lasted 12 s, one with a slow disk 20, and one with a loss of power 30. The slow disk did 100 operations a second, from about the first order on.
The server that lost power was frozen 8 ms after an order, then lost its unsynced writes, and was started again 1.4 s after the freeze.
P1, P2 and P3 held in every run, and every zone converged. None tried P5, P6, a fault or a fallback.

**These figures are worse than [the last](where-the-time-goes.md#the-third-table), and so are that commit's on the same hosts.** In turn, the two cannot be told apart by their tails.
The new one has almost no needless elections, and its agents take 15.3 to 15.4 cores in place of 15.7 to 15.8. It was not run on quiet hosts, since none could be had. A loss of power was not run in turn.

In the first run that broke P4, one server led 89% of the slowest feeders. It fell seconds behind, and was probably the one whose host kept back a quarter of its time. The second was not traced: one burst had 42% of its slowest feeders.

## The goals, and what limits each

| Goal | Measured | What limits it |
|---|---|---|
| A feeder's p99 of 100, or at least 150, and 250 for the worst | **Missed**: 181 at best, and 264 in the middle run | Each of five stages queues on a loop that is a third full, so even the median is 72. The tail is any one of 17 machines stalling, or a collection. Each has over 1% of the feeders |
| 300 at a loss of power | **Missed**: 483 at best | The quickest feeder takes about 235, of which 100 is the grace. The rest wait for four servers that have five's work, and 240 elections |
| No more with a slow disk | Met by a hair in two runs of three | The same stalls. A zone with a slow follower has no spare one |
| 1 ms of the agents' time for a change | **Missed**: 3.0 to 3.1 | A change reaches three or four zones, each with its own log. [Smaller savings](lulls.md#what-was-not-built) come to a quarter |
| 2.5 ms a second for an idle zone of 40 relays | 1.7 to 1.8 with no lease, and 2.1 to 2.3 with 66 in the utility | Not measured with every relay leased, which costs more. It was `run --serve --servers 3` on 120 feeders with no API, three times each |
| 0.5 for one of six | **Missed**: 0.60 to 0.65 | Its profile is flat: the leader's step has 12%, views 8%, and the record and its folder 17%. It was 600 deployed zones with a site each and two APIs. [Quiet relays in fast trip](calm-servers.md#idle-zones) cost less |
| Calm 5 s after an overload | [Nearly](calm-servers.md#after-an-overload): 1.5 times the idle packets, and no election | The record's copies catch up for 5 s more |

**A server that is starved keeps its zones.** It answers its beats, and every timeout stretches with its load. That is what prevents a storm of elections, and it is also why one bad host can break P4.
The next step is for a loop that stays full to hand zones to followers that are not. The beat already carries their load. It needs a rule against swinging, and was not built.

Tests: `TestALoopThatIsBehindTakesItsNeighboursWordForADeath` and `TestAFirstChoiceOnABusyServerIsWaitedForAfterAStart`.
