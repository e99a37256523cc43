# The field's part in a burst

## Problem

Under `serve`, `feeder` had a p99 of 75 to 79 ms. 4cca65ba had 67 to 74, the rival 45, and the goal is 39. [The table](where-the-time-goes.md) put the loss in the field's first wave.

## Method

A scratch build noted the time of each proposal, signature, grant, flush, selection, report and collection, in a mapped file for each process. It had a switch for each change below.
Runs are of `bench -short -serve -only feeder`, on 32 virtual EPYC cores, in four sittings. Each run has five bursts of 36 feeders, so **its p99 is about its second worst feeder**.
Times are in ms, and pairs are a run's median and p99. Five runs in which the cores waited over 100 s for their host are left out of the p99s. Theirs were 50 to 378.

A Xeon that played 30 feeders did the same work about three times as quickly, and was within 3 ms of the protocol's own time. So it could find faults, but not tell gains.

## Where the milliseconds went

This is the median feeder, counted from the burst's first proposal, which is about 3 after the order.

| | Before | After | With free work |
|---|---|---|---|
| The leader has proposed | 1.2 | 1.1 | 0 |
| A follower has signed | 5.8 | 6.5 to 7.4 | 2.6 |
| The first relay has a whole grant | 13.5 | 10 to 11 | 7.6, or 5.1 if it goes ahead |
| It has selected | 19 to 22 | 14 | 1 more |
| A relay's move, until its node sees it | 5.8 | 5.7 | 5 |
| From a cue to the next wave's selection | 3.1 to 3.7 | 2.9 | 1 |
| The last move is seen | 45 to 52 | 38 to 39 | 25.6, or 23.1 |

**The tail was one fault.** In a process's first two bursts, its first flush took 20 to 47. A substation's memories come to 185 kB, which is just over a sixth of the log's file.
So that flush made each file twice as large: it read a megabyte, wrote two and synced them. The garbage then set off a collection of 25 ms, all of it on the process's one processor.
The change that let a log grow was meant for servers, and had not been timed in the field.

## What each change gains

| Change | Before | After |
|---|---|---|
| **A log grows only once its tail has run full** | 51/86, 48/109, 46/76, 53/96, 46/73, 51/71 | 46/63, 48/68 |
| **Steps go ahead of their certificate on fast links,** where relays share a process | 47/60 and 45/54, with the first whole grant at 14.6 and 13.5 | 43/52 with one loop, and 42/48 with three. That grant is at 11. The runs are of two sittings |
| **The log's other slot is started while a step waits for its signatures** | 43/52, and 5.8 from a grant to its selection | 42/64 and 41/48, and 5.3 and 4.5. That is probably a gain, but within the noise |
| **A substation has a loop for each two large feeders** | 40/54, 40/51, 41/50, on 1.8 to 1.9 cores | 40/48, 39/45, 40/49, on 1.9 to 2.0. All six had huge pages |
| One slow answer no longer keeps a relay from being armed | After a crowded start on the Xeon, two runs in four had feeders of 41 in their first two bursts, and not 30 | It still befell about one run in four there, when the start had slowed two answers. So the gain is not shown |
| A memory is copied to its own slots once a minute, and not every 5 s | That was 25% of the field's time between bursts | Not timed alone |
| The writer keeps its buffers through a collection | | Not timed alone |

**Going ahead** had [lost on fibre](shortcuts-in-a-change-of-mode.md), and in its old form it lost again: 48/61 and 50/67, for 26 MB a day in place of 19. Each follower signed to all 40 relays, and the leader then granted each again.
So the field took in four datagrams for a move, and that cost it all that the hop saved. Now a follower tells only the first relay that moves, which passes the signature on.
The leader grants only one relay again, in case both signatures were lost, and that one passes them on too. The traffic is as it was without going ahead.
No rule of safety changed, since such a grant was already only a late message. The models allow it whatever the links.

**The first flush** after a pause must write every memory, [because of the seal](one-log.md). It takes 2 to 5, against 1 for any other. It now starts on the grant that goes ahead, and stores nothing of that step.

## What lost

| Try | Result |
|---|---|
| No collection at all | 52/78. Fresh pages cost more than collecting does. With huge pages it was 47/59 and 45/62, against 45/56 and 44/52 |
| The heap in huge pages. [The patch](the-fields-part-in-a-burst.patch) applies to the commit that added this page | With one loop, medians of 40 to 41 in place of 41 to 42, for 5% less processor time. With three, 39 to 40 against 40. On the Xeon it saved nothing, and the field took 30% more memory |
| A second processor for the field's one loop | 48/64, against 46/63 |
| Yielding to the writer after each turn of the loop | 47/64, against 48/68 |
| A loop for each feeder | 46/53 and 45/54, against 46/63 and 47/60. A loop for each two does as well |
| Selecting on the reading that overlapped the store, with no second one | A wave took 2.7 in place of 2.8, in one run on a busy host. It would also give up a rule of `models/reading` |
| Storing a whole armed chain at once | Not built. A restart could ask the leader whether the stored step's cues have been made. But a person may have chosen that group before they were, and the choice would then pass for the zone's |
| A small first flush, in the other file | Not built. Neither file would be whole until the states had been copied, which a backup relies on |

**A wrong guess.** I took the first wave for a queue of stages in one loop, and expected to reorder them. With a loop for each feeder, a lone relay's wave still takes over 2: a sync takes 1 when a dozen processes share the disk, and a reading must then end.

## A second look, burst by burst

At 54e837c7 `feeder` took 42/49, 41/53 and 42/50 on 2.2 to 2.3 cores and 20 MB a day. In turn with it, 4cca65ba took 56/73, 56/66 and 56/72 on 2.7 to 2.9 cores and 16 MB (seed 77310). The rival's p99 was 46 to 48.
Against 2ca9154c, `feeder-lte` went from 216, 197 and 215 to 175, 178 and 163, and `mass-trip` from 71, 70 and 61 to 62, 64 and 60 (seed 77320).

The gains left are smaller than the difference between two runs, and in one sitting the host trebled the times. So a scratch build drew each switch anew every 530 ms, with an order every 600.
That compares bursts of one run, under one host. [The patch](the-fields-part-in-a-burst-switches.patch) applies to f356cf23. Four runs gave 145 bursts. A switch that did nothing measured -0.3% and +0.7%, which shows the noise.

| Change | A burst's median | Its 93rd percentile | Kept |
|---|---|---|---|
| Each loop of the test bed's field has its own pipe to the devices. Commands used to pass through the first loop | -1.4% | -0.4% | Yes. It mends the benchmark, and not the product |
| A cued step's store shares a flush with its cues' second stores, by gathering for up to 0.4 ms | -0.3% | +0.7% | No. The writer is busy throughout a burst, so a store waits for a flush anyway |
| The leader's signature is checked while the grant waits for the follower's | -0.9% | -0.7% | No, since it is within the noise |
| A reading serves if the store ends within 2 ms of it | **-4.3%** | **-5.5%** | No. It gives a person's key 2 ms more in which to be written over, against a rule of `models/reading` |

The last would bring us about level with the rival's p99. It could be safe for relays that show local control, since a visit there takes 50 ms, but a node does not know which those are.

The trace also showed a server of 120 agents widening its log, where the slowest writes of all its states took 7 to 40 ms in place of 0.3. They come to about a sixth of the file, which was the threshold.
A log now grows only if they take over a quarter. `mass-trip` had 27/63 and 27/61 with a threshold of a third, and 29/71 and 27/63 without, so the gain in a p99 is not shown.

Two layouts lost. A loop for each 10 agents gave `mass-trip` 25/63 and 24/59 for 2 to 10% more cores, and left `feeder` at 39/48. Dealing agents to loops zone by zone gave 28/67 and 28/71, for a fifth more.

On a quiet host the median feeder, counted from the burst's first proposal, had a follower's write at 4, its signature at 6.5, a whole grant at 10, its first selection at 13.5 and its last move at 37.
A later wave's store takes 2.0, and its first reading 1.6. So most moves read twice.

## What is left

With all that was kept, one run took 40/46. In that sitting the rival took 42/49 and 41/46, on 1.9 to 2.1 cores. Over more runs [its p99 is lower than ours](figures-of-a18a4408.md). **So we miss it, and 39, and half of its cores.**

- **The waves** take 8.6 each against 6. Of that, 1.9 is the store and the reading that must end after it, and 0.7 is waking and queueing. A cued step's store often waits for a flush of its cues' second stores.
- **The signature** is at the relay at 10 to 11, against 5. The leader's and the follower's loops and the follower's sync take most of the difference.
- **Cores.** The field takes about a third of the nodes' time, and three quarters of that is between bursts. Three loops cost the field about a fifth more than one.
  With them, `mass-trip` on the Xeon had p99s of 41, 43, 48, 52 and once 149, against 42 to 47. The last did not come again on its seed.
- **Traffic** is still 19 to 20 MB a day for a relay, and the rival's 17. Why it rose from 16 was not looked into.
- **A process for each node** was not changed. It is [bound by two syncs for each move](a-lone-move.md#at-full-size-the-one-disk-is-most-of-it).
- The rival's field keeps one loop, as before. It was not timed with more.

Tests: `TestAWriterWhoseTailHasRoomIsNotWidened`, `TestAWriterWhoseStatesLeaveALongTailIsNotWidenedWhenThatRunsFull`, `TestAfterAPauseAPreparedWriterOnlyAddsToItsTail`, `TestOneRelayPassesTheSignaturesOnToItsProcess`, `TestOneSlowAnswerDoesNotKeepARelayFromBeingArmed` and `TestASubstationsFeedersHaveALoopEach`.

## A profile at 81497b17

The field was profiled for 20 s of orders, 700 ms apart, on four cores of a busy machine. A move cost it about 0.55 ms. System calls were 23% of that, and no other function had over 2.5% of its own.
Tending the nodes' own slots was 5%, and looking facts up by name 3%. At rest in the example of centres, with 360 feeders, the tending was 16% of the field's 0.17 cores, and the scheduler 17%.
Neither seemed worth a change, and [a profile-guided build](profile-guided-builds.md) gained nothing. So `feeder` and `mass-trip` are as they were.
