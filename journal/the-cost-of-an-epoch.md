# The cost of an epoch

## Problem

On the slice of target A (120 feeders, 500 changes a second, three servers of one loop) a site's change cost the agents 3.2 ms of processor time at 81497b17. The goal was 2.0, and the limit is 0.6.
08fc99c9 took 3.1 to 3.5 in the same sitting, so the fixes between them added nothing that shows. **The goal is missed: it now costs 2.6 to 2.7.**

The profile of 81497b17 was flat. These are shares of the agents' time, in %, with the tick held at 160 ms.

| Raft, and encoding the state | The record | Ed25519 | Leaders' steps, sites and relays | Sending, receiving, opening | Disk | Loops, scheduler, beats | Notices, vouchers | Looking for trouble | Test bed, and the rest |
|---|---|---|---|---|---|---|---|---|---|
| 17 | 12 | 9 | 13 | 12 | 8 | 11 | 7 | 5 | 6 |

## What each change gains

Builds ran side by side on a quiet machine, on six cores each, with three seeds and the lane free. Every run kept every promise. Figures are ms for a change.

| Change | First sitting | Second sitting | Counts |
|---|---|---|---|
| 81497b17 | 3.45, 3.29, 3.15 | 3.22, 3.21, 3.27 | 8,700 epochs in a run |
| **The third agent gets idle epochs together** (37541eb3) | 3.23, 3.04, 2.98 | | 9,100 epochs. With the tick held, 70% of them are withheld |
| **A busy zone's followers are alerted only if the answer is late** (6d7e327a) | 3.12, 3.07, 2.93 | | 9,300 epochs. With the row above and the tick held, steps fall from 11,700 a second to 9,900, and datagrams among agents from 5,400 to 4,600 |
| **Less garbage** (bac2f057) | 3.09, 3.11, 2.90 | 2.88, 2.93, 2.92 | 9,500 epochs. With both rows above, 33 to 37 MB a second in place of 42 to 46, on a busy machine |
| **The longest tick lasts** until the load is below 20% | | 2.55, 2.69, 2.72 | An idle relay's p99 stays at about 205 ms |

The lane spent much of the first three gains on more epochs, so the last row includes what they had really saved. A feeder's p99 did not improve: 179, 171 and 168 ms, against 169, 164 and 150.
The slice has a tenth of a server's heap, so it cannot show what less garbage does for the collector's tail. That was not run at full size.

## The rules, and what they cost

- Only the agent that would not lead next may lag, so the successor still wins the election. Its first epoch then waits for the third to catch up, which is a round trip or two.
- A run ends after 800 ms, 8 entries or 1,400 bytes. The log keeps only four long entries, so a longer run could need a snapshot.
- The leader turns to the third agent when a certificate is 30 ms old. Our first version left that to the heartbeat that repairs a loss. A busy process puts that off, and a test showed an epoch waiting all of a slow disk's 100 ms.
  It withholds nothing more until both disks are prompt again. So an overloaded server, whose answers all take longer, loses this saving.
- A saved status is on two disks for up to 1.25 s, where it was usually on three at once. A majority is what was promised.
- The third agent counts as having what is withheld, so it is not called cut off, and can be an heir.

At first both savings began with the shortest tick, at a load of 15%. One run of `storm-kill` then had a p99 of 115 ms against 96. In `sim`, with a load of 22% and every leader killed four times, they cost this:

| p99 in ms, two seeds | Neither | Withholding | Both |
|---|---|---|---|
| A relay has moved | 54, 47 | 57, 48 | 59, 50 |
| A site may rise | 50, 50 | 56, 56 | 61, 58 |

A loop with time to spare has no reason to pay that. So epochs are now withheld only with the longest tick, and alerts only after a wait of over 40 ms. The timings above are from before that change.

## What lost

| Try | Result |
|---|---|
| A steep lane, with the longest tick from a load of 20%. [The patch](the-cost-of-an-epoch-steep.patch) applies to 6c0d3cf1 | The slice gains the same: 2.52, 2.66 and 2.75. But Larkspur's loops reach that load. In one run each, `slow-leader` saved in 94 ms against 41, and `roomy-storm` moved relays in 40 against 32. The lasting tick had 46 and 33, and `roomy-storm` saved in 30 against 23 |
| Calling a certificate late after twice the last one that both followers were asked for. [The patch](the-cost-of-an-epoch-adaptive.patch) applies to 40a218c4 | 77% of epochs were withheld in place of 69%. That is under 1% of the agents' time, for a move that may wait 100 ms behind an idle epoch |
| Withholding from whichever follower is slower | Not built. If that is the successor, it loses the next election, and leaders pile up |

## What stands in the way

Nothing left is over a seventh of the time. An epoch still takes two signatures and a check (10%), 40 notices with their vouchers and packets (about 12%), and Raft's messages and writes at two agents (22%).
The record takes 12%, and grows with the slice's orders, not with its sites. A change goes to four zones, each of which opens it and answers it twice.
[One log for a substation](one-log-for-a-substation.md) would share most of that, and comes to about 2.0 on a busy machine.

The search draws all of this with its loads. In 800 seeds, at the first threshold, 4,137 runs went together. Others ended in 1,910 other epochs, 209 late certificates, 18 deposed leaders and 13 handovers. None failed.

**Faults on real processes are not shown yet.** The slice ran twice with a silent server, and twice with slow and lost disks, on a machine that others had filled. All four runs broke P4's 500 ms, and no other promise.
So did 81497b17 with the silent server, where a feeder's median was 643 ms against 569. In `sim`, with a load of a half, both scenarios kept every promise, and an idle relay's p99 was 186 and 204 ms.

Tests: `TestOnlyABusyZonesThirdAgentGetsEpochsTogether`, `TestAnOrderAHoldAndAMoveReachTheThirdAgentAtOnce`, `TestTheThirdAgentStandsInForASlowPartner`, `TestNoSavedChangeIsLostWhileTheThirdAgentLags`, `TestARiseAlertsABusyZonesFollowersOnlyIfItsAnswerIsLate` and `TestTheLongestTickDoesNotEndForTheLoadThatItSaves`.
