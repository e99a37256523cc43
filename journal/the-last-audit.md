# The audit stopped its own relays while it looked for secrets

`audit all` of 399b2d50, with seed 1597948132, exited with 1 on a busy machine. The only failure was `others run on`, once in 1,845 checks of `amendments`.
The cause was the audit, and neither the product nor the machine.

## What the record shows

All clusters of `all` share one process, which is their relays and carries their datagrams. Times are seconds of the diaries, whose clocks began within 11 ms of each other.

| Time | What happened |
|---|---|
| 312.005 | `live --serve` has finished its play and copied its last log line. It begins to gather its logs, to search them for secrets |
| 312.648 | In `amendments`, the feeder's head r0.0 takes a lease. Its timeout is 320 ms, and its next pulse is due a third of that later |
| 312.72 to 313.00 | The audit stands almost still. All nine clusters that were watching for a stall note one, of 264 to 283 ms. None notes any other in the whole run |
| 312.968 | The timer of r0.0 runs out, and it falls back. So do two relays of `live --serve`, where that is allowed |
| 313.049 | r0.0 has its lease again |
| 313.552 | `live --serve` notes its first secret |

## Wrong guesses

| Guess | What ruled it out |
|---|---|
| [A trial that drags on](bug-a-trial-never-ends.md) | The gateways had restarted over 90 s before, and no relay of that substation had lost a lease in the 95 s since |
| The machine stalled | The nodes ran. In mid-stall, an API ended two waits of 1 s, 0.3 and 2.7 ms late. A cluster that was no part of the audit logged right through it |

## The cause

The search appended each node's log to the diary, in one slice. With `serve`, nodes share a log, so one of 7 MB went in 44 times, and the whole came to about 570 MB.
Go cannot interrupt a copy or a search of such a slice, so a collection waits for it, and the rest of the process for the collection. That step is inferred, since no trace of the runtime was taken.

I ran the search alone on that run's folder, three times each way, beside one goroutine that allocates and one that wakes every 10 ms:

| Search | Longest gap, ms | Time, s |
|---|---|---|
| One slice | 378, 299 and 17 | 34 |
| **Each log once, 256 kB of whole lines at a time** | 16, 16 and 16 | 10 |

It reads the same files for the same words, and no check changed. The test is `TestSecretsAreFoundWithoutHoldingTheLogsInMemory`.
A process for each cluster would rule out every such stall, but is a larger change, and was not built.

## Left

- The [stalls of an earlier audit](checks-of-the-servers.md#the-audit) may have had this cause too. I did not check.
- The failure did not name the stall, since a stall is noted when it ends, and the timer had run out 35 ms before.
