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
