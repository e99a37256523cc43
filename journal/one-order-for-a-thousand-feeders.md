# One order for a thousand feeders

One order through the API is to be answered in 1 s on a deployment of 1,000 feeders. **That is not met.** It takes 1.1 to 1.7 s on eight cores, and 1.8 to 7.2 s on four.

## Method

`go run ./bench/orders -programs DIR` plans 1,000 feeders of four relays, deploys them on three agents' machines and 20 field machines, and runs `serve`, the API and `ctl` as real processes.
It emulates the relays on DNP3, and asks each for its group as soon as an order is answered. No answer was wrong in any run. Orders come 2 s apart.

All 24 processes and the 4,000 emulators share the cores that are named. Data was in memory unless a row says otherwise. The other 24 cores of the machine were crowded, and the same work
took up to twice the CPU from one minute to the next. So a difference of under a quarter means nothing here.

| Seconds, best to worst | Eight cores, before | After | Four cores, before | After |
|---|---|---|---|---|
| `ctl mode` | 4.0 to 9.4 | 1.1 to 1.7 | 11.7 to 13.5 | 1.8 to 7.2, median 3.2 |
| Elections in one order | 4 to 1,073 | 0 to 49 | 771 to 1,091 | 0 to 364, median 1 |
| `begin --all` | 7.9 | 2.0 to 2.6 | 9.7 | 3.5 to 5.9 |
| Orders timed | 4, under `perf` | 16 | 4 | 21 |

Before is 20696c16, and the last runs after are of d145c18a. On a real disk, with another seed and eight cores, an order took 1.1 to 2.3 s. With four cores for the API and the agents, and four others for the field, an order took 1.4 to 2.4 s.
A preview takes 0.10 s, `/v1/utility` 0.09 s and `/metrics` 0.12 to 0.15 s, as they did before. They took about 1 s only while the idle agents were deposing each other, so nothing was changed for them.

## What was wrong, and what each change gained

The first guess was the API: its turns, and an operator that walked every request. But the API used a twentieth of the CPU. A thousand idle agents took over half of their one core,
and mostly not for heartbeats. An order then made them late, lateness cost elections, and elections made more work.

| Change | Its own gain |
|---|---|
| An agent keeps its public key, rereads the record's context only if that has changed, and looks at its slots once a round | Those were 5%, 11% and 5% of its CPU |
| A second processor for over 100 agents | Without it, on eight cores: 1.6 and 3.9 s, and up to 570 elections. Four did no better than two. Where three such machines share four cores, one processor was the faster, at 1.8 to 3.6 s, but with more elections in most orders |
| An order for many zones goes to the leader alone, unhurried | Without it, on four cores: 2.6 to 5.2 s against 1.8 to 5.0 in the next run. On eight, only a quarter of the API's CPU |
| Copying gives way to a strained loop | Without it, on four cores: 4.4 and 4.8 s, and 8.3 s to begin. Nothing on eight |
| A record that does not grow is asked for once a minute | Under half of the notes in a calm term. Nothing in an order |
| 60 zones at once, and no more while any of them still finishes | In one run on eight cores, 120 took 1.1 to 1.2 s, 60 took 0.9 to 1.0, 30 took 1.3 to 1.7, and 15 took 1.4. The second half was not told from noise |
| The operator finds requests by the node that answers | `Receive` fell from 46% of the API's CPU to 37% |
| A store's writes share buffers | Collecting garbage fell from 16% of the field's CPU to under 5% |

The costs: a copy of the record can be 6 s later on a busy machine, and one that is deleted comes back within a minute, not 2 s. In an order for over 60 zones, a leader that has just died costs 200 ms more.
If no zone answers at all, the last of 1,000 is sent its order after 3.2 s, not 0.8.

It is [240 zones at once](central-at-full-size.md#the-answer) since, and a leader has such an order to itself for 500 ms.

## What lost

Putting the agents' distant timers on a grid of 5 ms, so that heartbeats share wake-ups, changed neither idle CPU nor an order's time.
It is `one-order-for-a-thousand-feeders-muster.patch`, for 1acc943c. Several loops for one port were not built: each loop was about three quarters busy, while six of the eight cores were.

## What is left

An order takes about 6.5 s of CPU: 3 for the agents, 2 for the field, 1.3 for the emulators and 0.3 for the API. So 1 s needs seven cores, and on four the floor is 1.6 s.
The agents' profile is flat, and looks like cache misses. They take 1.6 cores when idle, for 13,000 messages a second on each machine, and 2 s more to copy an order's record afterwards.

The slow orders on four cores are mostly those with elections. A follower allows its leader some 20 ms during a change, and learns of lateness only from its own timers.
It could be told that its loop is strained. That was not tried, since the loss of a machine strains the others too, and failover would pay for it.
