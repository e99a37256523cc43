# Cellular reclosers on central servers, as a shipped example

A trial with 300 feeders had shown that a utility with no computer on its poles could not use the product. Its rig was a patch, and its figures could not be repeated.
`examples/central` plays that layout with the deployed programs, and prints every figure of the target. It shares the fire season's orders, watchers and verdict.

## Choices

| Question | Options | Chosen |
|---|---|---|
| The link | A TCP proxy that sleeps needs no privilege. But it acknowledges at once and loses nothing, so it hides retransmission, the guard on late writes and most of the bill. `netem` cannot sleep, or count for each device | A TUN device in a user namespace. It exchanges each packet's addresses, so the kernel's own TCP meets every delay and loss, and no checksum changes |
| 20,000 emulators | One process would need 40,000 open files, and many machines allow 20,000 | A process for each of five regions. They share one log, and the verdict reads only that |
| A dead server | After `kill -9` the kernel resets every connection, so each recloser is free at once. A burnt server sends nothing | The modems drop those resets, and all later packets of the same connections |
| A stale write | The emulator cannot tell who wrote | Any move on a feeder that had done what was ordered. Every move is also held against the proven order |
| Idle cost | Reading both APIs twice a second is needed to time an order, but is no idle load | They are read every 5 s while cores are counted |

A user namespace may not lengthen a TUN device's queue, so each device has 16 queues of 500 packets. If a region's process falls behind, that loses more than the stated 1%.

A relay's node holds five open files while it serves, and an agent three. So the example gives a pair of servers 450 feeders. An agent's folder takes 1.5 MB, which makes 17 GB at full size.
Planning 3,600 feeders takes 13 minutes of one core, and uses every core.

## Figures

Each column is one run on four cores of a shared machine, which also ran the emulators. [Full size](central-at-full-size.md) has its own entry. Every answer was right in all of them.

| | 300 feeders, b8375791: polled, no standbys | 300, ed83490d | 900, 90df20c8: cores overloaded | Goal |
|---|---|---|---|---|
| 99% and all shown in fast trip, s | 7.6, 11.0 | 9.1, 11.3 | 12.4, 14.2 | 10, 30 |
| The same with half a region dark | 7.4, 11.1 | 8.5, 12.8 | 12.8, 13.7 | 10, 30 |
| Reclosing stopped beside dead modems, s | 2.9 | 6.4 | 7.2 | 15 |
| Added by a centre that is dead, cut off or frozen, s | | 2.4, 8.7, 6.8 | 3.6, 11.8, 11.2 | 15 |
| Modems that return together, s | 10.0 | 11.3 | 12.6 | 60 |
| Silence shown, s | 3.3 | 50.8 | 51.6 | 60 |
| A recloser's month, MB | 774 | 21.7 | 22.3 | 25 |
| A dead modem's month, from its first minutes, MB | 156 | **79** | **102** | 25 |
| Idle cores and Mbit/s, scaled to 3,600 feeders | 18, 377 | **7.9, 143** | **6.5, 141** | 6, 50 |

A later run of 300 feeders, at 9c012c9d, had 99% in 10.0 s and all in 11.2. The three losses added 2.8, 9.1 and 5.7 s. Idle, it scaled to 7.3 cores and 143 Mbit/s.

Over its second to seventh minutes a dead modem still cost 69 MB a month, with 1,600 SYNs an hour. The likely cause, not confirmed, is that its two nodes keep taking over from each other, and each begins its back-off afresh. [That was only part of it](quiet-relays.md#a-dead-modem).

## What takes the time

At full size, 3,530 feeders have two or three waves, 42 have five and 28 have six. So the 99th percentile is a feeder of five waves, and lies close to 10 s however many cores there are.
A wave takes 1.4 s: a second in the recloser, and three round trips to select, operate and read. Waking the modems takes up to 1.3 s, and the watchers add up to 0.5 s.

The head's move comes too late to stop reclosing in 5 s, so it takes a side step first. A second selection must wait W after the first, which puts the head's own move off by about a second.
That rule guards against a person who chose the same group unseen, and was left alone.

## Wrong guesses

- Silence seemed to show in 37 s. The order had had every recloser read at once, so their polls were in step, and the modems died late in a period. They now die just after a reading.
- The reclosers' select timeout was W. With a second to switch, a late operate could then land after W. It is now W less that second.
- `deploy` seemed to take 11 s at 900 feeders. It was sharing its cores with the servers, which are now stopped first.
