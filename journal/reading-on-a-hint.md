# Reading a relay on the first word of an epoch: built, measured and left out

**The problem.** A node reads its relay after each grant that moves it, and only then selects. That is about 1 ms of each wave in `sim`, and a whole request on a real device.
The reading could be made while the epoch is still being certified.

**What was built.** `reading-on-a-hint.patch`, which applies to the commit that adds it. In a change of mode the leader sends each relay that will move a hint as it proposes the epoch.
On the ladders, the grant that goes ahead is the hint. A hint allows nothing and stores nothing. The node reads at once, and may select on that reading for 50 ms, in which nobody comes and goes.
After that it reads again, as today.

`go run ./bench -sim -feeders 30 -moves 1000 -seed 7310000`, on top of the [next selection](next-selection.md) and the first step of [shorter warnings](warnings-of-long-answers.md). Times are ms, as median / p99.

| Line | Without | With | MB a relay a day |
|---|---|---|---|
| `feeder` | 41 / 77 | 38 / 71 | 14.9 to 15.0 |
| `restoration` | 103 / 117 | 99 / 112 | 15.5 to 16.2 |
| `feeder-kill` | 87 / 144 | 84 / 144 | 51 to 52 |
| `roomy-storm` | 16 / 37 | 16 / 35 | The same |
| `mass-trip` | 18 / 46 | 17 / 44 | 45 to 44 |
| `feeder-lte` | 339 / 604 | 344 / 601 | 20 to 22 |

It held on 500 seeds of the search. It was not modelled, and the protocol's tests were not run on it.

**Why it is left out.** It gains 1 ms a wave, and it spends part of a [fix](bug-write-on-an-old-reading.md). Today a selection follows its reading at once. With the hint the last of three waves
selects on a reading that is about 30 ms old. The stated assumption covers that, but a relay need not show local control, and then a choice is one press of a key. If that relay is polled,
or its report is lost, any choice in those 30 ms is written over and never seen. The next selection's shortcut differs: there the person must choose the very group that was selected, and nothing of theirs is lost.

A slow device, which has most to gain, gains nothing, since its reading is over 50 ms old by the time that it is used. On LTE the hints are only a cost.

**The model agrees.** `models/reading` lets a person choose with one press of a key whenever the node waits.

- Without `READ_AFTER_GRANT`: the hint comes, the node reads, a person chooses, the grant comes, and the node writes over them.
- Without `STORE_AFTER_GRANT`: the hint is stored, the node dies, and a person chooses that group. Its disk and its relay are then just as if it had been granted the move and had made it.
  A new leader cannot tell either. So any rule for that restart either takes the choice for the zone's, or invents a person.

What is safe is to read while the move is being stored, which [gains 0.6 ms a wave](shortcuts-in-a-change-of-mode.md).

**What is left to try.** Use the hint only where the relay's profile has `local`, so that any visit must take control and hand it back. Since the store must follow the grant, that gains only what a reading takes longer than a store.
