# Processor time under `serve`

## Problem

At 120 feeders and 50 changes a second, the agents used 2.2 cores and the relays and sites 0.9. [An earlier profile](agent-profile.md) had looked flat.
It was not flat once `perf`'s samples were grouped by the goroutine and the wake-up that caused them:

| `feeder`, share of the time, % | Agents | Relays and sites |
|---|---|---|
| Copying the record, without its datagrams | 15 | |
| Settling and tending memories | | 16 |
| The runtime's monitor | 9 | 20 |
| Going to sleep and waking | 15 | 15 |
| Sending, in the kernel | 9 | 3 |
| Writes that something waits for | 5 | 3 |
| Reading the clock | 3 | 5 |
| Collection | 2 | 3 |
| Ed25519 | 2 | 0.3 |

So the largest parts were chores that nothing waits for, and the wake-ups that they cause.

## What each change gains

Builds ran side by side, once, on 12 feeders that were all ordered every 2 s. The machine was very busy, and equal builds differ by about 3%. Figures are thousandths of a core.

| Change | Before | After |
|---|---|---|
| Copies go in binary notes, a piece is read with one call, and the folder is listed only at a file's end | Agents 276 | 240 |
| An answer's pieces are written together | Agents 244 | 237 |
| A last piece that has overtaken others waits 10 ms for them, where it had them all sent again. The test bed's jitter flatters this | Agents 237 | 226 |
| Memories are tended at four instants a second, and not each at its own | Field 115 | 92 |
| Settling does not decode what the node has just encoded. The profile promised only 2%, so part of this is noise | Field 92 | 78 |

DNP3's checksum now takes a table, and a request to an inverter that is due sets no timer. Those were about 3% of a profile with devices, and were not timed alone.

These are totals against 4624f1f3. They include other work of the same hour, which keeps the record's context and a node's public key, and shares the stores' buffers.

| | Before | After |
|---|---|---|
| `feeder` on 30 feeders, cores, the mean of six runs side by side: agents; field | 0.58; 0.25 | 0.50; 0.16 |
| Its p99 in those runs, on overloaded cores, ms | 61 to 132 | 75 to 177 |
| Its median and p99 on eight quiet cores, ms† | 48; 53 | 47; 51 |
| Idle with devices on 12 feeders, cores† | 0.30 | 0.24 |
| A move, ms† | 0.81 | 0.62 |
| A status, in its 2.5 zones, ms† | 7.7 | 8.3 |

† One or two runs, of builds that still had the hand-over below.

## What lost

| Try | Result |
|---|---|
| Handing the processor over before each sync ([patch](served-processor-time-hand-over.patch), on the commit that added this page) | One run on quiet cores gained: `feeder` 122 to 113. It was merged, and taken out again. On crowded cores it saved no time, five medians of six were worse, and one run at 120 feeders had a p99 of 676 against 199. Probably the thread that takes over waits for a core |
| A timer slack of 0.3 to 4 ms, so that the monitor wakes seldom | It saved 10% of the agents' time and 15 to 30% of the field's at first, and nothing once the chores were cheaper. A call that blocks also holds the loop for longer, and one run on overloaded cores broke P4 |
| `GOGC=400` | No gain, and 60% more memory |
| `GOMAXPROCS=2` | No gain in one run, and 35% more time in another |
| Yielding to other goroutines after each turn of the loop | Medians of 46.1 and 46.3, against 46.6 and 47.1, and worse p99s |

Three leads were not built. A clock that extrapolates between system calls could save 2 to 4%, but NTP's slew would then reach leases. Expanded Ed25519 keys could save
at most 2% of an epoch's agents, for a new dependency. Encoding an agent's whole state is 1% of them.

## What is left

- **A status did not get cheaper.** Of its agents' time, the sync and its write take 17%, the leader's step 13%, signatures and vouchers 10%, sending 6%, and sleeping and the monitor 16%.
  Each step of a leader looks at every site and relay, even after a heartbeat's answer.
- **A move:** its DNP3 exchanges are a quarter of the field's time, about half of that in the kernel, and its stores a tenth.
- **Sites' polls** are over a quarter of the field's time with devices. The test bed's inverters take 30 requests a second, where a default profile allows 1 or 5.
- **`feeder` on quiet cores** is 8 ms over `sim`'s median of 39. With the data in memory it took 45.3. It took 42.5 when the test bed also held no datagram for its 0.5 ms of slack, which was only a probe, of one run.
