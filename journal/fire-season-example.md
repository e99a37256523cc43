# The fire season as a shipped example

Standing orders, side steps, ties in fast trip, waivers, several APIs, NAT and the history had each been tested alone, and the history only on two feeders in virtual time.
Nothing had played them together on real processes. `examples/fire-season` does, and `TestAFireSeasonAgreesWithTheEmulatorsLogs` plays its small form.
That test also forges periods and an emulator's log, so that the verdict is seen to fail.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where it lives | A shell script with a process for each emulator would need 7,200 of them. `bench/orders` already deploys, and emulates in one process | A mode of `bench/orders`, and a script that builds and starts it |
| Links like LTE | The kernel's `netem` needs privilege, and the kernel at hand lacked it. The test bed's delays are in its workers, and not in a deployed node | A carrier in the example's own process. Each machine's `host` is one of its sockets, and `listen` is the real one. It passes no ICMP, so a killed centre is as silent as a burnt one |
| Devices out of reach | Stopping a gateway's node is easy, but a dead modem leaves the gateway running and reading its relay | Four small machines with 2% of the gateways each, which the carrier cuts in turn |
| 4 to 8 devices | The generator gives each feeder an equal share, and may not change | Generate 8, and leave up to four laterals without a relay |

## What it found

**The history blamed a clock or a misused key in a healthy run.** A feeder that leaves a tie under an order closes one change and opens the next within a few milliseconds.
Each open change was stretched over the clocks' slack towards its neighbour, so the two overlapped for 12 ms. The same stretching could name an order a few milliseconds too early or too late.
Each epoch's time is now bounded by all the others. The first checker passed that run, since the period stated a doubt; it was seen only by reading the table.
The checker now refuses a doubt that blames anyone. Test: `TestEpochsThatAreCloserThanTheClocksAreNoContradiction`.

**It showed lapses that never happened,** in 3 of 7,722 periods. On LTE a relay's single reading is dated only to within a round trip, so its first move after a cancelling
reached back to before that cancelling, and the feeder was `partial` for about 10 ms, with a doubt. A move by grant now makes no such period. The time is `unknown`, and never fast trip.
Test: `TestAMoveByGrantIsNoLapseOfTheOrderBefore`.

No API showed a feeder wrongly as protected in any run.

## Figures

These are from 86aa2b21 and just before, with data in memory, on eight cores that other work was using too. So the times are only upper bounds.

| Feeders | Listed | Last move with a centre lost, s | Reclosing off beside silent relays, s | History, s |
|---|---|---|---|---|
| 300, three runs | 250 | 0.72 to 1.40 | 1.08 to 1.44 | 0.6 to 1.1 |
| 600, two runs | 500 | 2.70 to 2.73 | 2.77 to 2.85 | 2.6 |
| 1,200 | | It got about four cores, had 1,942 elections, and did not get through its beginning | | |

On 32 idle cores, 1f69f5b played 1,200 feeders with one amendment in 227 s. With either centre lost, a list of 1,000 had its last move after 3.9 and 3.6 s, and reclosing was off as soon.
None of 29,963 periods was wrong, 4.3% of the time was in doubt, and none of 307,289 showings as protected was false.

With 2% of devices out of reach, about one listed feeder in ten falls short. So a list of 1,000 moves about 900, and names the rest.

## What takes the time

The guess was 20 s for an amendment, of which 15 are the wait for leases. It is 34 s on 24 feeders, and 59 to 77 s on 300. Each step asks the APIs one after the other, and waits at each for nodes that are silent.
A step also copies the whole deployment's folder: at 1,200 feeders that takes 3 s, and `amend` itself 17 s on two cores. A reload reads every node of its machine, so the example reloads only the machines that a step names.
The substation's history is `unknown` for all of that time, even for feeders that stay in fast trip.

A site of 50 kVA had 8 relays loaded, and needed waivers for three of its substation's four feeders. Modes' groups that were planned with no sites have next to no margin to spare.
