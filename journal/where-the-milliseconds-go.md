# Where the milliseconds go in a burst

## Problem

On the [corrected plans](figures-after-the-fire-season.md), six lines were over 1.5 times their floors under `serve`. `mass-trip` and `storm-kill` had never been traced on them.

Figures are p99s in ms, of single runs unless a range is given. Real runs had 30 feeders, whose plans are not frozen, on a virtual Xeon. Other work shared its disk,
and its host took about a quarter of the time that these cores wanted. So equal runs differ by up to half, and small gains were judged in `sim`.
Runs are of cc2ab66, or of a later commit with the two changes below.

| Line | Floor | `sim` | Eight cores | Four cores | Full size | The direct rival, on four |
|---|---|---|---|---|---|---|
| `mass-trip` | 30 | 41 | 64 to 79 | 120 | 138 | 59; 46 on eight |
| `storm-kill` | 25 | 77 to 83 | 72, 92 | 127 | 111 | |
| `feeder` | 30 | 44 | 51 | 73 | 67 | 46 |
| `feeder-kill` | 30 | 79 | 90 | 116 | 115 | |
| `restoration` | 68 | 83 to 95 | | 114 | 111 | |
| `slow-leader` | 25 | 29 to 41 | | | 40 | |

**A wrong guess.** I took 30 feeders on eight cores for the same load as 120 on 32. It is four cores that give the full size's figures, on every line that was tried.
Two causes are likely, and were not told apart. Virtual cores may share real ones. And the disk does not grow with the cores: 90 threads that each synced a page were done in 6 to 13 ms, and 360 in 12 to 35.

## `mass-trip`

The p99 is a chain of three relays. In `sim`, the leader hears the first report at 3 ms, and certifies an epoch for that alone by 9. The rest of the crowd is in the next, which the first relay has at 14.
It has moved at 19, and each later wave takes 11. No relay may go before the lower caps are heard, at 8, so the wasted epoch costs little.

**The rest is processor time.** One trip of 30 zones takes 300 to 370 ms of it: two thirds in the agents, a quarter in the field and the rest in the test bed. Each hop of the chain then waits for a core.
The profile is flat. Signatures are a tenth, sealing and opening datagrams 6%, sending 5%, stores 7%, the test bed's history 5% and collection 3%.

A site reports to each zone of its substation, so 276 sites make 1,050 reports. The rival has one leader for a substation. A traced trip had these datagrams in its first 80 ms, besides brief ones:

| Reports of a wish, and then of a cap | Answers to them | Alerts to followers | Raft | Grants, signatures and reports of moves |
|---|---|---|---|---|
| 2,170 | 2,010 | 1,480 | 1,350 | 360 |

[The patch](where-the-milliseconds-go.patch) applies to cc2ab66. It has these tries, which `TRY` names, and [the model of crowded cores](one-scheduler.md), which `CORES=300` sets to three times its costs.
Pairs are the median and p99 of `switching`, on grid 6422. The real runs had a trip every 1.5 s, and their data in memory.

| Try, each by itself | The model | Four cores: p99s of four runs | Verdict |
|---|---|---|---|
| None | 49 / 109 | 169 to 240 | |
| **`oneack`: the word of a save acknowledges the lower cap too** | 43 / 99 | 112 to 178 | Taken |
| `backlog`: the first of those answers tells a crowd to wait 50 ms | 45 / 107 | | It needs the answer that `oneack` drops |
| `fallwait`: an idle epoch waits 4 ms after a fall | 45 / 106 | | It adds those 4 ms to the saving of a lone fall |
| `gather`: an epoch that moves relays waits for the crowd too | 50 / 103 | 144 to 254, with `fallwait` | No clear gain for two more rules |
| `mute`, on top of `oneack`: no alert or repeat for 150 ms | 42 / 109 | | Only a bound |

On grid 4177 and two fresh seeds, `oneack` took the model from 50 / 101 and 51 / 91 to 42 / 98 and 43 / 83. It changed nothing on idle cores, or with a process each (37 / 93 to 39 / 100).
In two minutes of the LTE storm, `switching` went from 267 to 237, and saving from 322 to 324. Do not trust the real runs' larger gain: with `falls` beside it, they gave 160 to 263.

With no collection at all, eight cores took 60 in place of 69. With the data in memory they took 65 in place of 79. **None of these brings this line near 42.**
That would probably take one report and one epoch for a substation, as the rival has.

## `storm-kill`

The slowest samples in `sim` are falls. A site that falls alerts the followers only after 20 ms. The election then takes 27, the first certificate 6, asking the relays 6, and the first move 8.
On four cores, the mean was 32 for the election, 8 for the certificate and 29 from there, against 29, 6 and 15 in `sim`. In a storm most new leaders soon ask all of their 40 relays and 45 sites.
`all` is 260 because [idle relays are asked later](change-of-leader.md#asking-later), on purpose.

`falls` has a fall alert the followers at once, as a rise does. At 120 feeders in `sim` it took 83 to 63, but 169 to 179 in the model at its plain costs. With a process each it took a mass trip from 37 / 93 to 59 / 125.
One of its four crowded runs of `mass-trip` broke P4, perhaps through the host. So it lost. `dips` does so only if the site still gives something, and left the p99 at 84.

### A new leader pinned relays by an old round trip

One traced move took 972 ms. A follower times a relay only when one of them starts, and on a crowded machine that trip is long. Once elected, it found by that trip that the relay could keep no lease.
It sent the relay to its default, and brought it back at its next sweep. That is safe, but it wears relays, and it came however long ago the start was.

Now a relay is pinned as slow only once it has answered this leader. If that answer takes under half as long as was thought, the older trips are forgotten, and it is judged again at once.
Until then its lease counts as having no time to spare, so the leader does not put off asking.

In three runs on four cores, on grid 4177, the first two kills pinned 10, 9 and 12 relays before, and none after. The p99s were 150, 86 and 92 before, and 140, 69 and 101 after, which is no change.

## The other lines

- **`feeder`.** In `sim`, the first wave takes 21 against a floor of 10, since it is certified, stored and read before it moves. The later waves take 24 against 21. Eight cores add 7, and four add 29.
  With no collection it took 58, against 56. [Reading on a hint](reading-on-a-hint.md), [shortcuts](shortcuts-in-a-change-of-mode.md) and [processor time](served-processor-time.md) have the earlier tries.
- **`feeder-kill`.** On eight cores the means were 19 until the death, 26 for the election, 7 for the certificate, and 27 to ask the relays and finish. On four they were 22, 28, 9 and 36. The floor counts a death as free.
- **`restoration`** is within 1.4 times its floor in `sim`, so the rest is the hosting's. It was not traced further.
- **`slow-leader`** is the protocol's. Its p99 is a chain of three relays: 10 to certify, 8 for the first move, and 11 for each of two more.
  No grant goes ahead of the certificate, since that needs the leader's own disk. [Sending it unsigned](any-majority.md) was tried before.

Tests: `TestOneAnswerAcknowledgesAFallAndItsLowerCap`, `TestASuccessorThatStartedInACrowdMovesNoRelay`.
