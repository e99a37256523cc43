# A starved server sheds its zones

## Problem

A server that is short of processor time still answers its beats, and every timeout stretches with its load. So it kept its zones, and [their moves took seconds](the-tail-on-five-servers.md#the-goals-and-what-limits-each) while four servers had room.

To repeat that, a slice of target A ran on five servers and five cores: 120 feeders, 500 changes a second, and an order every 2 s, for 20 s. After 4 s, one server's quota was cut to 0.15 cores, in periods of 10 ms.
It needed about 0.4, so that is harsher than a quarter of a real server. Its queue grew to 7 to 11 s.

## The rule

- **A loop is starved** from a lasting load of 0.8 until its load is under 0.5. A loop that goes from a third to full gets there in 1.2 s. The load includes its wait for a core as it wakes.
- **Its leaders offer their zones**, 12 at once and then 20 a second, those in a change of mode first. The heir is the first in the succession whose loop is 0.2 lighter, and has been under 0.65 for some 4 s.
- **The heir counts the field alone.** It credits the leader with every answer, but for the nodes that the leader says it misses too. If the leader could then outdo it by relays, APIs or sites, it declines. So it never has to make way again. It must also finish a write meanwhile.
- **The heir then has itself elected**, by telling the other followers. The leader joins in when it hears of that, which mends a loss.
- **A zone goes home only to a light loop**, and not for 30 s after that has shed one. That time doubles with each relapse, and so does each agent's pause between two handovers.
- A leader stays for its first 5 s, while a standby's takeover waits, and in mid-change if round trips between agents exceed 150 ms.

A beat gains one flag and one byte. There is no key for users. The test bed has one, `starved_spell`, since a stored case must not change with what its seed would now draw.

## What each step gained

Times are in ms. These are single runs on one seed, on a machine that had other work.

| Build | The zones' elections, after the quota was cut | A feeder's p99, from 5 s after | Over the whole run |
|---|---|---|---|
| The leader judges the heir's count. A load lasts after 1 s | 3 to 7 s | 265 | 1,402 |
| A load lasts after 0.5 s | 2 to 7 s | 257 | 1,595 |
| The heir judges itself | 1 to 3 s | 252 | 696 |

The second step alone gained little, since the heir's answer took up to 3 s through the leader's queue.

The last build then ran in turn with itself, with only the shedding taken out, on three new seeds. An order that the next one overtakes counts as 2,000 or 3,000.

| From 5 s after the cut | Without | With |
|---|---|---|
| A feeder's p99 | 3,000, 2,783, 3,000 | 318, 267, 232 |
| An idle relay's p99 | 7,068, 3,673, 5,201 | 277, 243, 232 |
| A feeder's p99 over the whole run | 3,000, 2,577, 3,000 | 1,320, 909, 940 |
| Elections | 2, 0, 0 | 24, 40, 37 |

The server led 24 zones. The other 16 and 13 elections came at once, later in their runs, and were not traced. Every run broke P4 over its whole length, since the order that comes a second after the cut is a tenth of all. No other promise was broken.
[At full size](target-a-with-a-starved-server.md) has the goal's own figures.

## Found by others

- **Servers that were all as full did hand over.** At 3,600 feeders on 20 shared cores, each order moved about 140 zones. A loop that waited for a core as it woke had counted as asleep, and such waits were up to half of its time.
  They now count. On 600 feeders and four cores, one run each, 17 handovers in 337 offers became none in 267. All 17 were during `begin`, so that slice shows the cause and not the order. **It was not run again at 3,600.** On five real servers an heir's waits are mostly under 5%.
- **An independent test had a quiet zone go to a follower whose disk hung.** That had nothing to write, so it did not know. An heir now rewrites its state during its count. The same test then passed three times of three.
- **A leader with no heir woke every 100 ms to look for one.** With every loop full, that was a quarter of the leaders' steps. It now wakes every 2 s.
- Of 2,000 seeds that all starved servers, one failed. A round trip across a relay's pause had lengthened a right, and starving only changed who led. Rights now go only by nodes that have answered in the term.

## What lost, and wrong guesses

| Try | Why it lost |
|---|---|
| The usual canvass, in which the leader counts too | Not built. It takes 48 steps of each zone on the one loop that has no time, and that would hear its own answers late |
| No count at all | Not built. The model shows the swing: an heir that misses a relay makes way for the starved agent |
| An heir must have answered lately, as one at home must | A leader whose queue is over 0.8 s takes every follower for a quiet one. It shed nothing, and fell 4 s behind |
| Go home as soon as the load is light | A server that used 0.24 cores of a quota of 0.27 showed a load of 0.25. Zones went home after 8 s |
| Judge an heir by its last second | With all five servers full, each looked light in turn. They made over 100 offers in a run, and some were taken. With the usual load too, the same kind of run had none once it had started |
| Spare every loop that has been full | Not built. A start fills them all, and none could then take a zone |
| A starved successor campaigns last | Not needed. It hears of a death late, and the third agent's request is then waiting |
| Count a spare as missed after 35 s of silence | After a centre's loss nothing was shed for 40 s. Each offer now asks the spares, which costs one pause of 3 s |

## What is left

- **Nothing tells a quota that has been raised from one that has not.** So a server that looks light is tried again, after 40 s and ever less often. If it is still short, it sheds them again. At full size that cost 278 elections, and showed in no feeder's time. On the slice, with a quota of 0.3, seven zones went home and stayed.
- **A zone that fills any loop by itself** goes round its servers, after 10, 20 and 40 s and so on, up to every 10 minutes.
- **Load stops at 1.** In one run, four servers were at 0.9 with a median of 150, and the fifth was 10 s behind. Nothing moved. The length of a loop's queue would tell those apart. It would also move zones in each order that fills a utility's loops unevenly, so it needs measuring at 3,600 feeders first.
- **Offers are still made as an order fills every loop**, and then declined. Each costs its heir some 200 datagrams. An heir could decline before it counts.
- **An heir's disk must work, but need not be quick.**

Tests: `TestAStarvedLeaderMakesWayForAFollowerWithRoom`, those in `internal/protocol/shedding_test.go`, `TestZonesWithAnOrderAreShedFirst` and `TestTheStarvedServersThatASeedDrawsShedTheirZones`. The model is `shedding`.
