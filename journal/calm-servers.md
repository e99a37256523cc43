# A calm server, and cheap idle zones

## Problem

[The beat](the-beat.md) spoke for a loop, though it was meant for a process. So a server with 32 loops had 32 rations of canvasses, and one loop that stalled for 100 ms lost all its zones.
At target A a loop leads about 30, and healthy runs had 24 to 48 needless elections. [Target B](central-at-full-size.md) had 5,360 in one order, and was mended only by giving its servers fewer cores.
Packets also stayed at twice their idle rate long after a failure, and an idle zone cost twice its goal.

Real figures are from four shared virtual cores of a host whose load was 15 to 150, unless they say otherwise. So times are rough, and counts are steady. Counts came from a build that tallied each datagram and step by its caller.

## Staying calm

| Change | Why, and what it gained by itself |
|---|---|
| **A peer lives if any of its loops is heard.** A loop that stalls is waited for 300 ms, and its stretch. Only a silence of all of them is learned as lateness | In virtual time a stall of 290 ms costs no election, and a death is still found in 100 ms after five stalls. Not timed alone on real machines |
| **One ration for the process** | It was 10 canvasses a second for each loop |
| **One zone's canvass stands for its neighbours**, for 5 s, if their nodes are at the same addresses and the same ones ail. Hand-overs on such a finding go 20 ms apart | The doubled packets were leaders going home, each after 576 datagrams. With 2,000 zones, 20 went home in a second, at 17,000 packets a second. Now about 50 do, at 9,500, of which 5,500 are the idle rate. The changes to idle zones are in that too |
| **Elections and recovery stretch with the load** | Not measured alone. After a start, up to a third of 500 zones then began away from home, [until the first choice was given longer](the-tail-on-five-servers.md#a-crowded-start) |
| **A slow device is no sign of a bad link**, and an API that nobody hears is asked about ever less often | The second was 2.5 datagrams a second for each zone while an API was down |
| **A server of relays' nodes gets a loop for each 640 relays** | Target B's had 28 each, and now have 3 |

The central example now runs with the defaults. With 450 feeders, and 28 loops forced on each agents' server, 84 loops shared four cores and held no election in an order or its cancelling.
They took 0.59 cores when idle, against 0.35 with four loops each. So an idle loop costs about 3 ms a second. The one try at full size on 32 cores lost its output, and showed nothing.

**It was not enough at target A.** With the first change, healthy runs there still had 106 to 264 elections. Go's poller was starved while every processor had a loop, so whole processes fell silent.
The one run with spare processors had none. Before this change, the habit of lateness that single loops taught had probably hidden some of that.

### Three one-core servers with 2,000 small zones

Each zone had six quiet DNP3 relays. The relays' nodes, their emulators and two APIs shared a fourth core. This is one run, and no promise that it checked was broken.

- One server died silently. 656 of its 666 zones had a leader within 1.1 s, and the rest in the next second. The slowest of five orders a second took 0.32 s. No other zone had an election.
- It took about 15 s to start its agents again, and every leader was home about 40 s after the start. The slowest order as it began took 0.47 s.
- Two busy programs were then put on each server's core for 12 s, and every feeder was ordered into fast trip. That took over 20 s, and the servers dropped 22,000 packets each.
  There were 37 elections, and most of those zones had no leader for over 3 s. About 5 s after the order's wait ended, the servers were back at 0.35 cores. Packets were still 9,000 a second, against 5,000, after 10 s. [Those were canvasses](#after-an-overload).

The benchmark's line `overload` does not overload: sites merge their changes. On 32 feeders it had no election, and a save took 17 ms afterwards.

### After an overload

Three deployed servers had 700 zones of four relays, on two shared cores. For 12 s each core also ran three busy programs, while every feeder was ordered into fast trip and back. Each build ran once.
The table has all packets in a second, at so many seconds after the load went. Idle, there were about 3,300.

| | 1 s | 3 s | 5 s | 10 s | 15 s | 20 s |
|---|---|---|---|---|---|---|
| Before | 32,700 | 28,900 | 25,800 | 18,700 | 14,400 | 4,500 |
| A sign that finds no room is dropped | 29,100 | 24,800 | 8,500 | 3,600 | 3,100 | |
| Signs also allow for the loop's own queue | 31,300 | 8,600 | 5,000 | 4,600 | | |

Counting each datagram by its caller found the cause. Followers had told each overloaded leader that the API waited for it. The leader kept that sign until the ration had room for a canvass.
So 30 zones a second went on comparing sound links, for 20 s. A follower repeats the sign for as long as anybody waits, so there is no need to keep it.
The three runs had 512, 111 and 25 canvasses for trouble. A leader that is really cut off takes up to 2 s longer to make way, but only on a loop that is over 60% busy.

The first 3 s are the orders that were still open. What follows is the record's copying, which gave way during the load: one second, the seventh, had 9,400 packets. None of the three runs had an election.
I first took the extra packets for leaders going home.

## Orders first

When a process dies, its zones with an order campaign at once. The others waited 60 ms, but only if a neighbour had one. That is [now 150](the-tail-on-five-servers.md#a-servers-death). A loop that is behind also tells one idle zone in each turn, in place of eight.

These are feeders that met the death of every leader, among 36 on three servers, in ms. The two builds ran in turn. The trial also counted moves on the ladders as orders, and lacked the last rule.

| Changes a second | Mean, before | After | 90%, before | After | Other zones' median election, before | After |
|---|---|---|---|---|---|---|
| 150 | 64, 77 | 56, 60 | 75, 94 | 65, 66 | 27, 27 | 84, 87 |
| 600 | 135, 162 | 70, 113 | 177, 248 | 77, 158 | 38, 45 | 89, 103 |

On 32 quiet cores, `feeder-kill` took 81 / 147, 52 / 120 and 78 / 114 at 77d7310e, and 62 / 127, 52 / 114 and 49 / 109 with this and many other changes. **That misses the goal of 80.**
With idle cores a feeder takes 25 ms to elect, 8 for the first epoch, 10 for the order's, and 26 to move. So 80 needs the order to go in the term's first epoch, or less work in the field.

**The benchmark's silent death was not silent.** The killed process's kernel refused datagrams despite the partition, so leaders were replaced in 25 to 40 ms. The line now freezes the server first.
`server-death` then takes 175 / 200, and `server-return` 46 / 59, in one run each. Older figures of those lines lack the grace of 100 ms.

## Idle zones

| Change | For each zone of target B, in a second |
|---|---|
| **A quiet relay goes on resting.** Its node reports each poll unasked, after a silence too long for a brief datagram. The leader read that as a full report which offered no rest, and asked every second from then on | 4.5 polls became 0.8, of which half are in stalled feeders. The first profile had missed it, since it looked like ordinary work |
| **A pledge is asked only once its node has had an input**, or its time has run out. The model `beat` has the three rules | By arithmetic, 160 looks at pledges and watches became one review of a node after each beat that follows an input |
| **All chores share one round a second** | The leader's timers woke it 3.7 times, and now 1.6. Comparing clocks no longer steps an agent |

Six hundred zones with six quiet relays each stood in fast trip for a minute, on three one-core servers. A zone's agents took 0.72 to 0.93 ms a second at 77d7310e, and **0.48 to 0.57** at bdd10e9e, in three windows of 5 s.
The goal is 0.5. That includes the API's rarer and shorter views, and a lazier collector. Packets fell from 4,100 a second to 2,000. With 2,000 zones it was 0.41.

An idle zone with 40 relays and 11 sites still takes 3.3 ms, against a goal of 2.5, as it did before. Its sites' renewals are 17 of the 21 datagrams that its leader sends the field.

**What is left** for each idle zone is 3.7 views, 3 clocks, 1.6 notes of the record, 1.3 heartbeats and a look at each folder. Clocks every 4 s were not built, since an agent would count as parted after one loss.

## What went wrong

- With fewer steps, standing orders never ended. A leader found a gap in its leadership by the age of its last step's confirmation, so it had relied on being woken for other reasons. The beat now says whether it had a break.
- Once the API asked followers only every 10 s, no leader went home: a follower counted an API only if that had spoken just before the canvass. A shared finding then made every zone back off at once.
  A follower now counts those that answer the canvass, and only a zone that has counted for itself backs off.
- Canvasses in the central example looked like the order's. Those that were traced came at the start, from sites that had yet to answer.

Tests: `TestAWaitThatHasEndedCallsNoCanvassWhenItsTurnComes`, `TestALoopThatStallsIsWaitedForWhileItsProcessIsHeard`, `TestTheZonesOfAServerGoHomeOnOneCanvass`, `TestTheBeatNoticesWhateverBefallsANode`, `TestAQuietRelayGoesOnRestingAfterItsPolls` and `TestAWatchKnowsOfABreakThatItsNodeSleptThrough`.
