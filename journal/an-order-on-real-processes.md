# An order on real processes, stage by stage

## Problem

Under `serve` at full size, [`feeder` had a p99 of 76 ms](figures-after-serve.md) where virtual time gives 40, and `feeder-kill` 145 where it gives 85. Profiles were flat.
So a build was given time stamps at each datagram, grant, store, device command and wake-up, and single orders were followed through it.

Times are in ms. The machine had a load average of 120 to 400 throughout, and its disk was shared. Equal builds differed by 5 in a median, and severalfold in a p99.
So stages and counts are the evidence here, and whole runs only a check.

## Where the time went

These are 45 orders on 30 feeders and eight cores, at f361695. A feeder took 54 at the median, and 39 in `sim`.

| Stage | Times in an order | The scenario's own delay | Median | p90 |
|---|---|---|---|---|
| From the order to its proposal | 1 | 2.5 | 3.3 | 4.3 |
| To its certificate | 1 | 5, and a sync | 7.0 | 8.1 |
| A grant's way to its relay | 3 | 2.5 | 3.2 | 4.7 |
| From the grant to the selection | 3 | 1 | **3.1** | 5.2 |
| To the relay's word that it has moved | 3 | 5 | 5.6 | 7.6 |
| That word's way to the leader | 2 | 2.5 | 3.5 | 4.2 |

Signing and verifying are about 0.3 in all. A sync took 0.7, and an agent had its outcome after 1.1.

## What changed

| Found | Change | By itself |
|---|---|---|
| A store that lost to its reading once, however narrowly, made the next move wait for the two in turn | Up to three readings follow one another during the store. The selection still follows the last at once, which `models/reading` already allowed | 0.3 in `sim`, whose disk seldom loses. On a real disk it was not told from the noise |
| The test bed held each bundle for up to 0.5 beyond its delay | It holds it for 0.05. The rival gains too | A datagram's median lateness fell from 0.17 to 0.07 at agents, and from 0.38 to 0.14 in the field. The extra wake-ups are the likely cause of 5 to 15% more processor time for agents on the test bed |
| Each flush of the [one writer](one-writer.md) wrote up to 128 kB of JSON, about ten times for each order | Facts wait in binary, and blobs share their start | At most 38 kB |
| Memories were settled in the middle of an order, with a sync each | They wait for a lull | That had been 4.5% of the field's time in a burst |
| Reading the clock was two system calls, and an eighth of the field's time in a burst | Suspension is looked for only once the time of day has moved by a millisecond. A step takes the process's latest reading if that is under 50 µs old | It is no longer among the profile's larger parts. Nothing is extrapolated, so NTP's slew still reaches no lease |
| **Agents that restarted held up their process's loop for 20 to 84.** With one processor, Go does not poll while goroutines derive keys. Followers [learn patience](leader-lateness.md) from such delays | A start or a reload gives way to the loop between its pieces | On six feeders the longest such delay fell from 35 to 12 |
| After a change of leader, each of a substation's 300 nodes stored the term at an instant of its own | They do so at one of five | With the writer's changes, the field's cores in `feeder-kill` fell from 0.73 to 0.42 |
| Each site's promise was renewed at an instant of its own | A renewal takes along those that are due within 50 | At 13 changes a second on 30 feeders, in two pairs side by side: agents 0.33 to 0.315 cores, and the field 0.105 to 0.09 |

These totals, as median / p99, are without the last change.

| | f361695 | After |
|---|---|---|
| `feeder` at full size, one run each | 59 / 79 | 55 / 63 |
| `feeder-kill`, the same | 110 / 133 | 95 / 113 |
| `feeder`, 30 feeders on eight cores and the disk, in turn | 52 / 59, 65 / 80 | 49 / 54, 69 / 130 |
| `feeder-kill`, the same | 95 / 118 | 91 / 110 |
| `feeder`, 6 feeders with data in memory, side by side on two cores | 47 / 53, 47 / 60 | 45 / 55, 45 / 56 |
| `feeder-kill`, the same | 92 / 116, 92 / 112 | 86 / 99, 87 / 122 |

In five more pairs, on the disk, both builds had p99s of 170 to 1,060. Three medians of the five were better.

## Agents whose core is full

At ten times Larkspur's rate, with 18 agents to a core, an order took 29 to its certificate at the median, and 70 to 140 on the busiest machines. A permit, which needs no epoch, took 9.
[The scheduler](one-scheduler.md) judged queues only by relays' and sites' answers. A [patch](an-order-on-real-processes-spacing.patch) has it also space epochs that move no relay, by up to 50, while certificates take over 2 longer than their shortest.
That holds only a zone with over 20 epochs a second, after its burst, and never an order.

These are four pairs side by side: six feeders with 300 or 600 changes a second, data in memory, and their agents on a third of a core.

| | Without | With |
|---|---|---|
| Epochs | 2,286 to 3,778 | 1,337 to 1,792 |
| Cores, mean: agents; field | 0.34; 0.24 | 0.29; 0.19 |
| `feeder` | 58 / 98, 61 / 112, 60 / 89, 69 / 300 | 59 / 84, 58 / 87, 62 / 284, 55 / 104 |
| Saving, median | 27 to 44 | 52 to 55 |

So it halves the syncs, and a busy zone's saves pay for that. The gain for an order is within the noise here, and is expected where the disk queues too.
With a whole core, 70 to 87% busy, it changed little. In `sim`, `roomy-storm`, `slow-leader` and `storm-lte` have the same epochs and times as without it.

**It was taken out again.** At ten times Larkspur, on 400 machines of one core, three runs with it gave `feeder` a p99 of 301 to 332, and two without it 315 and 346.
It saved a twentieth of the epochs, and raised saving's median from 28 to between 31 and 34. The patch applies to the commit that added its file.

## What lost

| Try | Result |
|---|---|
| Sorting the writer's blobs at each flush | It was 15% of the field's time after a change of leader. They are now kept in order |
| Bringing every renewal forward to a multiple of 50 | It saved more in one pair: agents 0.53 to 0.48 cores, and the field 0.16 to 0.13. But `TestAnAgentCatchesUpOnThinLinksAndDisturbsNobody` then had an election, with five agents and a restart. That zone has one site, so a shift of milliseconds was enough, and the case has little margin |
| Syncing by Linux's asynchronous I/O, with the loop yielding after each turn ([patch](an-order-on-real-processes-async.patch)) | A goroutine in a sync keeps the only processor until the runtime's monitor notices, and one trace had grants wait 5 for that. I expected this to be the main cause. The loop's wait during a store did fall, from 0.3 to 0.05 at the median. But three pairs side by side gave 52, 47 and 50 without, and 53, 47 and 52 with. It may be worth another try on a disk whose syncs take 5 or more |
| [Handing the processor over](served-processor-time.md) before a sync; three processors | 52 / 60; 49 / 61, against 49 / 58. Each took a sixth more processor time |
| Holding idle epochs back for up to 200 when certificates take long ([patch](an-order-on-real-processes-pacing.patch)) | With 90 agents on one core, two pairs gave 553 and 422, against 212 and 465. The core stayed full, and every one of those runs broke P4. That overload may have been too deep to show a gain |

These two patches apply to the commit that added this page. The first is only a probe, which ignores a sync's errors.

One flush for all of a process's agents was not built. On a full core their stores are 14 to 23% of their time, and the threads that those wake another 10%.
But a process has about six agents, whose writes seldom overlap, and [the reasons against it](one-writer.md#agents-keep-their-own-syncs) stand.

## What is left

- **`feeder`, about 49 against a floor of 30.** [The protocol](shortcuts-in-a-change-of-mode.md#what-is-left-above-the-floor) has 9 of that. A relay's store, which waits for the flush under way and often costs a second reading, has 1 to 2 in each wave.
  Some twenty wake-ups have 2 to 3, and the agents' syncs 0.5. The rest is the field's one thread, which spends about 0.1 on each move. A substation with five feeders ordered has 200 moves, and sets the p99.
- **`feeder-kill`, about 90 against 30.** Virtual time gives 71 / 81. In a traced order, the followers' first probe came 10 after the death, and their probes took 9, the pre-votes 6, the votes 5, the first certificate 8, and asking the relays 10.
  Then the waves that were left took as long as healthy ones.
- **`restoration`** has the same waves, and was not traced.
- **A status's processor time is no nearer its target.** On a full core with continuous epochs, an agent spends 23% on stores, 15% on signatures and vouchers, 14% on the leader's step, 10% on sleeping and the monitor, and 7% on sending.
  Encoding the whole state is 2%, and looking at every site and relay about 3%. No one of them can give the factor of three. That takes fewer epochs for each status.
- **A move's** has copying the record as its largest part among agents, about a fifth. Each move is a line of 270 bytes or more, which two followers fetch about five pieces at a time, since [more overran a shaper](bug-copy-overruns-a-shaper.md).
- An idle agent's time is now mostly heartbeats. Putting a machine's zones in step would merge them, but would also end their [deferrals](change-of-leader.md) together.

Tests: `TestAMoveIsReadWhileItIsStoredUnlessTheDiskWasTheSlower`, `TestWaitingWritesAreStoredAsTheirSample`, `TestWaitingFactsAreStoredAsTheirSample`, `TestSettlingWaitsForALullButNotForEver`,
`TestAnyLeapInTheTimeOfDayMayBeASuspension`, `TestARecentReadingIsNeverBeforeAnEarlierOneNorOld` and `TestDerivingKeysGivesWayToTheLoopButNotForEver`.
