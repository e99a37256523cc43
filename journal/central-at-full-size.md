# Cellular reclosers at full size

## The question

Does `examples/central/play.sh 3600` meet its goals, also when a centre is lost? If not, is that the work, the tail or the waiting?
[Smaller runs](central-example.md) had four shared cores, which 900 feeders overloaded. The example runs on one machine, so this needs one with 32 cores and nothing else to do.

## Method

The machine had 32 virtual EPYC cores, 62 GB and one disk. It ran 19 servers, two APIs, 20,000 emulators and the links between them all. Each figure is of one run, with seed 7.
`perf` sampled each core 29 times a second. Planning took about a minute, and the servers' folders 17 GB.

## Two runs failed

Both were of 7c4fa5c9.

1. **The zones could not be begun** in 2 minutes. The example's carrier sent each server's datagrams through one lock. At 200,000 a second they queued there, in 6 GB. It now sends from several cores.
2. **The first order collapsed.** Each server took the machine's cores for its own, which made 544 loops. Beats and the ration of canvasses are for each loop, so the servers took 17 cores with nothing to do.
   In the order the cores were full, and the carrier lost up to half of the datagrams. There were 5,360 elections, and the last move came after 54 s. The runs below gave a server of agents 6 cores, and one of relays' nodes 2. [The defaults now serve](calm-servers.md), though that was shown only at a smaller size.

No write was stale or out of order in the second, and no feeder was wrongly shown as protected. But **it gave two wrong answers, which are the product's and were not mended here**:

- The history had 132 periods as `normal` though relays had moved for the order, up to 8.9 s before the period's end. A relay completes a certificate from the followers' signatures,
  but the record dates an epoch by when its leader does. That was the cause, and [it is mended](bug-history-behind-the-relays.md).
- For 2 minutes, `ctl orders` said that a feeder "waits for leases to end, or for its relays to be read", and did not name its dead modem. Its leader and that relay's serving node had changed meanwhile. [That is mended since](bug-stalled-change-names-nobody.md#the-same-kind-at-full-size).

## Four runs with those mends

Every answer was right in all of them. One at full size has 203,000 moves, over 186,000 periods, and 1.1 million showings of a feeder as protected. Times are in seconds, and misses are bold.
Only the first column was profiled. The last counted idle costs for 50 s, and the others for 100.

| Feeders, and the product's commit | 3,600, c7533672 | 3,600, 2a8b3b97 | 1,800, c7533672 | 900, 2a8b3b97 | Goal |
|---|---|---|---|---|---|
| 99% and all shown in fast trip | **17.9**, 21.9 | **15.0**, 18.7 | **12.0**, 13.8 | **10.7**, 12.5 | 10, 30 |
| The same with half a region dark | **17.2**, 21.2 | **18.2**, 21.7 | **11.0**, 12.8 | **11.5**, 12.4 | 10, 30 |
| Reclosing stopped beside dead modems, in those two | 13.0, 13.0 | 10.2, 13.5 | 5.6, 4.5 | 4.8, 8.2 | 15 |
| The same with a centre dead, cut off or frozen | 13.6, **23.9**, **17.2** | 14.2, **24.7**, **18.3** | 12.2, **18.6**, 11.7 | 10.5, 12.6, 10.0 | 15 |
| Added by those three, with no stale write | -0.2, 8.2, 3.9 | 2.2, 11.5, 6.4 | 4.2, 10.2, 6.0 | 3.5, 8.2, 5.4 | 15 |
| All shown, in those three | 21.8, 30.1, 25.8 | 20.9, 30.2, 25.1 | 17.9, 24.0, 19.8 | 16.0, 20.7, 17.9 | |
| Half a region's modems return together | 18.2 | 17.4 | 14.6 | 11.8 | 60 |
| Silence shown | 49.2 | 50.7 | 49.0 | 51.7 | 60 |
| A recloser's month, and a dead modem's, MB | 22.0, **76.6** | 22.2, **75.5** | 22.0, **72.9** | 22.9, **99.7** | 25 |
| Idle cores, and Mbit/s among the servers | **9.3**, **129** | **8.9**, **126** | 5.6, **68** | 2.8, 35 | 6, 50 at full size |
| `deploy` after a change of one device | 8.5 | 9.6 | 4.4 | 2.5 | 10 |

Full size holds, but no size met the 10 s. The two runs at full size differ by no more than two orders of one run do, so the second shows no gain.
A lost centre adds little partly because the first order is slow. In the first column the TUN devices also overflowed: they dropped 3,400 packets in the first order, and 270,000 when the west was cut off, on top of the stated 1%.

## Where the time goes

This is of the first column.

| The first order, in s | Half | 90% | 99% | The last |
|---|---|---|---|---|
| A feeder's first relay has moved | 2.9 | 9.2 | 10.4 | 11.2 |
| Its last relay has moved | 7.8 | 13.9 | 16.3 | 20.8 |
| It is shown in fast trip | 10.1 | 14.8 | 17.9 | 21.9 |
| The limit | 5 | 5 | 8 | 9 |

The moves are of all feeders, and the showings of those with every relay in reach. The limit is [1.4 s for each wave](central-example.md), and 0.9 s to wake the modems and read an API.
The order took about 145 core-seconds above the idle load, which 32 cores could hide behind those waves.

| Cores: computing, sending, disk | The order's first 15.6 s | Idle, in fast trip |
|---|---|---|
| Agents | 10.6, 0.8, 0.9 | 6.1, 0.4, 0.4 |
| Relays' nodes | 3.9, 0.6, 0.4 | 0.9, 0.1, 0.1 |
| APIs | 1.3, 0.1, 0 | 0.8, 0.1, 0 |
| The example: carrier, watchers, modems and emulators | 3.8, 1.8, 0 | 1.4, 0.7, 0 |
| Unused | 7.5 | 20.7 |

**The last were last because they began late.** The first 90% waited 3.6 s for a first move and took 4.5 s more. The last 10% waited 9.5 s and took 5.5 s more.
By fifths of the list, the median first move came at 1.8, 2.1, 2.8, 5.3 and 9.2 s. With 1,800 feeders those medians were within 2.2 s.
An API gives an order to 60 zones at a time, in the order of the list. That probably slows down once the first feeders' moves fill the cores, but certification was not timed.
`ctl`'s wait of 5 s ended before every zone had the order. Certifying all zones before the moves compete with that is the first thing to try.

**Idle agents are mostly woken by their own timers**, for 3.3 of their 6.9 cores. Leaders' steps take 1.2 of that, and reviewing the pledges before each beat 0.7.
Datagrams that arrive take 1.1, the record's copier 0.9, Go's scheduler 0.6 and sending 0.4. The review also takes 1.5 cores during an order.

## The second question

Do the last feeders begin late because of the API's 60 turns, because of its lock, or because the agents are full? And what does each cut in the API's polling gain?
A slice of 450 feeders shows none of this, since its last feeder begins within 0.1 s of its first.

### The answer

It was all three, and they fed each other. The cores are full for about 8 s, and leaders then answer late. The API took that for trouble in every zone at once.
It asked all three agents in every round, repeated each order, and warned every relay's node. In one order it sent 16 questions a second for each zone, and its socket dropped up to 15,000 packets a second.
Both APIs also passed the order on after a second, to zones that its request was about to reach.

Two deployments of 3,600 feeders tried the changes, with temporary switches that turned each off between orders. Their host took up to 6 of the 32 cores for others, and alike orders gave 16.2 and 21.0 s.
**So only large differences mean anything.** Each figure is of one order, or of 12 to 14 s of an idle fast trip.

| Change | Its own gain |
|---|---|
| An unchanged view is answered in 150 bytes, and not 600 (`wire.Unchanged`) | Idle: 99.5 to 61.7 Mbit/s, and 8.4 to 6.5 cores |
| A follower that its leader hears is asked every 10 s, and not every 1.2 | Idle: 100.9 to 61.7 Mbit/s. That count met the relays' polls, so it overstates. By counted messages it is 20 |
| While over 200 zones change, they are asked only as often as idle ones | Idle: 64.7 to 61.7 Mbit/s, and 7.2 to 6.5 cores. None in an order |
| A reader of all zones no longer has every book read again for each 64 | Not timed alone |
| Those four, [earlier side steps](side-steps.md#on-slow-and-quiet-relays), and the longest feeders first | 99% shown: 23.8 s without, and 16.2 and 21.0 with |
| 240 zones at a time, and not 60 | 14.2 against 16.2 and 21.0, and then 16.7 against 18.3. All 3,600 at once gave 17.9 |
| The example's network devices have 16 queues | They had dropped 41,000 packets in an order, beyond the stated 1%. Now 150. This mends the example, and not the product |

The last run below ended with five more orders, for the rest:

| | 99% shown, s | Reclosing stopped, s |
|---|---|---|
| With all changes, twice | 13.5, 12.5 | 9.9, 9.6 |
| With no back-off while many leaders are late | 14.0 | 12.3 |
| Passing the order on beside its request | 12.0 | 8.2 |
| In the order of the list | 12.7 | 6.1 |

**The last two changes showed no gain, and were taken out** (f690c1a2 and 3ee23bc3 have them). On 32 cores, `bench/orders -ways -feeders 1201 -yards 12` had the API's last move at a median of 497, 441 and 514 ms with them,
and 421, 489 and 643 without, the last on a busy host. Those orders were logged within a second, so they tried only the order of the list. On 720 feeders and four cores, neither the back-off nor the passing on made a difference.

### Where it stands

This is bdd10e9e with those switches compiled in and all changes on, and `-idle 50s`. Every answer was right, in 416,000 moves and 1.2 million showings.
The host took 3 to 9 cores for others during the first three orders and the idle count.

| 3,600 feeders | 2a8b3b97 | bdd10e9e | Goal |
|---|---|---|---|
| 99% and all shown in fast trip, s | 15.0, 18.7 | **13.9**, 17.1 | 10, 30 |
| The same with half a region dark | 18.2, 21.7 | **12.1**, 13.1 | 10, 30 |
| Reclosing stopped beside dead modems, in those two | 10.2, 13.5 | 11.0, 9.1 | 15 |
| The same with a centre dead, cut off or frozen | 14.2, 24.7, 18.3 | 11.5, **19.2**, 13.6 | 15 |
| Added by those three | 2.2, 11.5, 6.4 | 2.3, 7.9, 3.5 | 15 |
| Half a region's modems return together | 17.4 | 11.4 | 60 |
| Silence shown | 50.7 | 56.7 | 60 |
| A recloser's month, and a dead modem's from its second minute, MB | 22.2, 75.5 | 22.2, **[77.8](quiet-relays.md#a-dead-modem)** | 25 |
| Idle cores, and Mbit/s | 8.9, 126 | **9.1**, **71** | 6, 50 |
| `deploy` after a change of one device | 9.6 | **10.2** | 10 |

The best orders of the earlier deployment, while its host took one core, gave 11.0 and 11.9 s. With the cores half free, 450 or 720 feeders take 8.4 to 9.7 s, since the feeders of five waves need that long.

### What limits it

- **The cores.** In an order the agents took 13, the relays' nodes 6, the APIs 1.4 and the example itself 6.6. Copying the record was 1.8 of the agents', and settling the stores 1.2 of both. Neither moves a relay, and neither gave way.
- **Leaders that move.** The last run had from 37 to 707 elections in an order with no failure, where the two before had 1 to 216. Over the whole run 1,268 leaders resigned because their disk lagged the others', and all servers share one disk here. Its cause was not traced.
- **Stale zones.** Before the back-off, nearly every zone went stale for a moment in an order, since 900 ms between questions leave 600 for a late answer. That was not counted again.
- **A centre that is cut off** goes on dialling for 7 s, and takes each recloser's one connection back from the standby. One such order logged 9,000 lost connections. Most takeovers came after 7 to 11 s, where the rule needs 6.
- **Idle traffic** was 20 Mbit/s for the APIs' questions and answers, 7 for the record and 7 for clocks. Only a leader that tells of changes unasked would remove the first, and a console that is open would bring it back.

## The third question

Why do leaders move in an order with no failure, and what does that cost? And what does each remedy gain, also for a centre that is cut off? Smaller runs have too few of these elections to tell.

### The answer

Four deployments of 3,600 feeders played chosen orders, with temporary switches and counters. Their hosts took from none to 9 of the 32 cores for others, so again only large differences mean anything.

**Elections are not most of the 12 to 14 s.** We guessed that they were. An order with 10 of them had its last moves at 9.4 s for 99% of feeders, and one with 66 at 10.0 s. Of that one's slowest 108 feeders, 10 had an election.
The slowest are the 3% that have five or six waves. A wave takes 1.4 s, but a move after a side step waits out W, and so takes 2.4 s. With the cores full, the first wave ends after 2 to 3.5 s. Showing takes another second.

Leaders moved for three reasons:

| Why | How many | What was done |
|---|---|---|
| The example's own network starved on full cores, and dropped up to 79,000 datagrams a second at its sockets. Leaders then heard no majority | 3,263 within a second in the worst order, which then took 16.8 s to stop reclosing | The servers now run at a lower priority than the network and the emulators. No order has done that since, in 5 with no failure. **This mends the example, and not the product** |
| One write of a server took over 300 ms, and every leader in it resigned | 130 and 322 in two orders | In a change of mode a leader now waits for 1 s. Three orders then had 69, 70 and none. Its gain in time is below the noise |
| Zones that had finished, or had yet to begin, went home to the agent that should lead | Up to 830 | Nothing. They are calm, but their elections take cores from the others |

The disk itself took 0.1 to 0.5 ms a write in the one order for which we looked. So the slow writes are probably the one writing goroutine, which waits for a core behind six busy loops, and looks at each store's files after each write. That was not shown.

| Other changes | Its own gain |
|---|---|
| [A node that is cut off no longer redials](standbys.md#a-node-that-is-cut-off) | With 10,000 relays to take over, about 30,000 connections were opened before, and 11,000 after. With 20,000 and a switch, at least 50,000 and 20,000. Reclosing stopped after 32.6 and 23.5 s, on a busy host |
| `deploy` writes the API's grid out while it lays the nodes | Those two steps took 2.8 s of 12.1, and now take 1.1 of 8.6, on another host |
| Settling a store no longer searches all accounts | It was 0.08 idle cores. Not timed again |
| [A dead modem is dialled less often](quiet-relays.md#a-dead-modem) | 440 to 352 packets an hour |
| **Not kept:** a zone gives up its turn for an order after 200 ms, answered or not | All logs had the order after 5 s, and not 6 to 9. But 99% were shown in 10.9 s against 10.5 and 12.5 |

## The fourth question

What does the commit of the final checks give, with no switch compiled in?

Both runs were of a18a4408, with seed 7, on a machine without AVX-512. Its host took up to 6.4 cores for others, by the minute. The first counted idle costs for 100 s, and the second for 50.

| 3,600 feeders | First run | Second run | Goal |
|---|---|---|---|
| 99% and all shown in fast trip, s | **15.9**, 17.3 | **14.6**, 20.7 | 10, 30 |
| The same with half a region dark | **14.8**, 17.1 | **13.0**, 15.1 | 10, 30 |
| Reclosing stopped beside dead modems, in those two | 10.8, 11.0 | 11.7, 7.8 | 15 |
| The same with a centre dead, cut off or frozen | **15.4**, **23.9**, 14.9 | 12.5, **20.5**, 13.6 | 15 |
| Added by those three, with no stale write | 6.1, 13.2, 6.0 | 0.4, 4.9, 0.8 | 15 |
| All shown, in those three | 23.5, 30.6, 23.4 | 21.2, 25.6, 21.5 | |
| Half a region's modems return together | 9.9 | 10.5 | 60 |
| Silence shown | 56.5 | 47.6 | 60 |
| A recloser's month, and a dead modem's from its second minute, MB | 22.3, **44.7** | 23.1, **50.8** | 25 |
| Idle cores, and Mbit/s | **9.8**, **71** | **9.6**, **70** | 6, 50 |
| `deploy` after a change of one device | **11.4** | Not reached | 10 |
| Wrongly shown as protected | 0 of 1,016,013 | **7 of 845,380** | 0 |

These are no better than the last table. On quieter hosts the same day, 99% took 10.5 to 12.5 s both before and after the changes, and `deploy` 8.8 s after them.

### The wrong answers

In the second run an API showed two feeders or more in fast trip, up to 8 s after a cancelling had moved their first relay. The age that it gave did not reach back that far.
The APIs had 0.1 to 0.5 of a core then, and sockets overflowed for 9 s. An API dated a view from when it read it, so the time that the view had waited in its socket was left out of `age_s`.

`age_s` now includes that time, which the link already bounds. A rollout's wait needs the least that a leader can have been silent, so it takes `delay_s` off again.
**That cause is inferred.** The example kept neither the answers nor their states, and the fix has a unit test but no run at full size.

### What limits each missed goal

- **99% in 10 s.** The feeders of five waves need 9.5 s with free cores: a modem's waking, four waves of 1.4 s, and one of 2.4 after a side step. Full cores add the rest, and they also delay the order's spreading to 5 to 9 s. The example itself takes up to 9 of the 32.
  Leaving out the side step of a relay that is next in turn would save a second, but only where the first wave is prompt. It was not built.
- **Reclosing stopped with a centre cut off.** A takeover waits 5 s after the election, all 20,000 handshakes then fill the cores, and W follows. That gives 12 to 14 s.
  The worst zones had a second election: their leader resigned for a slow write, the two agents left took up to 4.8 s to elect, and the 5 s began again. The first run had 2,209 such resignations in all.
  Logging that wait, so that a new leader need not repeat it, is the next thing to try. So is giving the writer a core of its own.
- **Idle cores and traffic.** A server of 3,600 agents takes in 12,000 messages a second, and steps an agent 19,000 times. Of those messages 3,600 are clocks, 3,400 the APIs' questions, 1,900 the record's, 1,600 heartbeats and 1,200 reports.
  Steps take 2.2 of the agents' 7.3 cores, Go's scheduler 1.5, receiving 1.0, the record 0.8 and sending 0.6. No one part would close the gap. Clocks and views would have to be sent for a whole process, as beats are.
- **`deploy`.** Of 8.6 s, reading the grid takes 3.2 on one core, and linking and unlinking the unchanged files 2.3.
- **A dead modem** [meets its goal over an hour](quiet-relays.md#a-dead-modem), but not in the minutes that these runs count.
