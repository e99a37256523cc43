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

A user namespace may not lengthen a TUN device's queue, so each keeps 500 packets. If a region's process falls behind, that loses more than the stated 1%.

A relay's node holds five open files while it serves, and an agent three. So the example gives a pair of servers 450 feeders. An agent's folder takes 1.5 MB, which makes 17 GB at full size.
Planning 3,600 feeders takes 13 minutes of one core, and uses every core.

## What takes the time

Most feeders have three waves, and a few have six. A wave takes 1.4 s: a second in the recloser, and three round trips to select, operate and read.
The head's move comes too late to stop reclosing in 5 s, so it takes a side step first, which puts its own move off by about 0.9 s.
