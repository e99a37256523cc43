# A lost centre on full cores

## The problem

At 3,600 feeders on 20 cores, reclosing stopped 15.8, 20.9 and 16.0 s after an order, with a centre dead, cut off and frozen. The goal is 10. With no failure it took 16.1 s.
So the cores are the limit before the takeover is. [Needless elections](bug-elections-start-a-takeovers-wait-again.md) turned out to be few.

**The limit.** A centre is cut off 1 s into the order. An election takes 0.4 s, the last leader's rights 5.1, W 2.0, a reading and a grant 0.5, and the switch 1.1. That is 10.1 s from the order, with free cores. A centre that is dead from the start takes 9.1.

## Method

`examples/central/play.sh 240 -only cut-off` ran on two cores, two builds at a time, on a machine that others kept busy. A probe counted each message by its type, and each step of an agent by what had asked for it.
The counts are of the order's first 20 s or so. Each build has two runs, and adds one change to the last. Every answer was right.

| | f0b35442 | Backing off | Shorter canvasses, fewer looks | Handshakes take turns |
|---|---|---|---|---|
| The cut-off server, core-seconds | 4.0, 3.7 | 2.7, 2.5 | 2.7, 2.4 | 2.9, 3.0 |
| Raft's messages and greetings, thousands | 104, 103 | 46, 39 | 44, 42 | 42, 40 |
| Canvasses' questions, thousands | 85, 79 | 74, 136 | 68, 54 | 55, 63 |
| Leaders' steps for a canvass, thousands | 16, 14 | 13, 27 | 10, 8 | 9, 10 |
| Leaders' steps to look for trouble, thousands | 11, 15 | 15, 20 | 8, 12 | 7, 11 |
| Reclosing stopped, s | 15.0, 18.4 | 18.8, 13.0 | 17.4, 13.5 | **21.0, 23.6** |

The counts fell. **The times show no gain beyond the noise**, and the last change made them worse.

## The changes

- **An agent that hears no other backs off.** After a second it stops greeting, and campaigns about twice a second. Only agents that share a process do so.
  If all of a zone's agents were parted, they elect up to 0.3 s later once they are joined. The prototype waited 1 s, for the same traffic.
- **A canvass does not wait for a follower that is lost.** It ran for 192 rounds, and not about 55, and its finding was never shared with the process's other zones.
- **A leader whose work is held up sleeps until a canvass is due.** It took a whole step every 10 ms, for up to 2 s on a full loop.

**Why the prototype of backing off showed feeders 1.5 s later.** The cores that it freed went to canvasses, whose ration grows as a loop's load falls. Its three runs had a quarter more datagrams to relays' nodes.
On 360 feeders we counted a quarter more canvasses' questions with it than without. We did not reproduce the delay itself, which is within our noise.
The ration is for each process, so canvasses weigh about ten times as much in these slices as at full size.

## What lost

**Letting only a few TLS handshakes compute at once** ([the patch](a-lost-centre-on-full-cores.patch), for fcce50a9). Handshakes were 30% of the standbys' server, and its loop fell silent for a second at a time, so we gave the loop priority.
The standbys then reached their last relays at 17 to 18 s, and not 12 to 14. Elections came 4 s later too, which we cannot explain. It was in the build that was timed at full size below.

These were considered and not built:

| Option | Why not |
|---|---|
| Count W from the end of the last right, and not from the stint's first grant | It saves 2 s where the dead node had no right. The slowest zones have one, and on full cores the handshake outlasts W |
| Have the standby dial while the rights run out | It moves the handshakes into seconds in which the cores are as full |
| Count rights from the leader's last confirmation, for 3.5 s | It would lower the limit to 8.6 s, and is the next thing to try. But more grants would expire on their way on full cores |

## What stands in the way

One run at full size had the rule of the log and all four changes. Reclosing stopped after 14.5, 23.2 and 17.1 s, and 13.8 with no failure. **The goal is missed.**
Without the fourth change, 120 feeders on four cores took 9.4, 11.9 and 11.6 s, in one run. Its elections were those of the lost centre and of going home, 41 to 78.

- The order itself takes up to 14 s to reach the last feeder on those cores. A takeover competes with it.
- A takeover opens 10,000 to 20,000 TLS connections. The example pays for both ends, and for its modems.
- In the slices, finding the leader dead and electing took 1 to 3 s, and the 5 s count from then.
- A zone's relays fail and change hands at different moments. That took 2.5 epochs for the stints alone, and withholding their rights takes more.
