# Shortcuts in a change of mode

**The problem.** On healthy links a restoration took 1.9 times its floor, and 2.7 times on LTE. A feeder on radio took 1.7 times. Traces of single zones in `sim` showed why:

- Once its relays had moved, a switch spent 11 ms having "closing" logged, and 11 more on its roll.
- Its second zone was asked only after the first had certified an epoch, and then spent another on taking the permit for home away.
- Each move stored, and only then read its relay.
- On radio a step was repeated at each sweep, and its answer then did not count, since it was not to the newest grant.
- On LTE one lost datagram to or from a switch cost up to 450 ms, and a lost order a round trip.

## What each change gains

Times are ms in `sim`, as median / p99. Each row is on top of those before it.
These rows are from `go run ./bench -sim -feeders 30 -seed 4410000`, on plans that still had feeders of six waves. A restoration's p99 is the worst of about 40.

| Change | Gain | Cost |
|---|---|---|
| Open switchgear logs "closing" and calls its roll while the relays move | `restoration` 104 / 132 to 82 / 114. LTE 1,144 / 1,490 to 684 / 919 | The answer is older when it is used, though within its second |
| The next zone is asked once the last one's leader has taken the request up, and the permit for home is withheld meanwhile | To 81 / 102. LTE to 626 / 857 | One bit in a grant |
| A step counts as made while its repeat is on its way | `feeder-radio` 3,261 / 6,621 to 2,685 / 4,465 | None: bytes fell by a tenth |
| The first wave goes ahead, among three distant agents | `feeder-radio` to 2,442 / 4,185. `feeder-lte` 329 / 586 to 302 / 544 | A relay's bytes on LTE rise by 35%, with an order every 2 s |
| A relay is read while its move is stored | `feeder` 41 / 76 to 39 / 72. `restoration` to 79 / 93 | One wasted reading, the first time that the disk is the slower |

These are from longer runs on a grid of three waves, with 110 to 400 samples for each of two seeds.

| Change | p99 before | After |
|---|---|---|
| "Closing" is logged along with the request, which saves each zone an epoch | `restoration` 93, 89 | 90, 90 |
| What a switch's move waits for goes twice on slow links | `restoration-lte` 807, 918 | 713, 750 |
| So does the first copy of an order for a mode | `feeder-lte` 406, 426 | 379, 367 |

`sim` draws each copy's delay and loss apart, which flatters the last two.

## Why each is safe

- **The early roll.** An answer allows nothing by itself. The switch closes on its present permits, which a hold, a person or a lockout takes away. A lockout that no zone can hear of counts once the answer's second is over,
  as it did before. That second now starts sooner, so more of it is used. "Closing" uses up no order, since a restart ends every order. `models/line` has both rules.
  That argument missed a lockout on a healthy network whose report from the switchgear is lost. The late roll's reading had found it, and now the tie closed onto it. So switchgear that has answered
  is read every 20 ms while the answer is good, which is about 50 readings (`TestALockoutWhoseReportIsLostWhileTheRelaysMoveStopsAClosing`). Calling the roll again would also have done, but gives the whole gain up.
- **Asking the next zone.** The order of zones only keeps two switches from getting half each. No permit rests on it, and withholding one is always safe.
- **A repeat** names the step that the relay has already made, and any later grant voids it. A refusal still needs the answer to the newest grant.
- **A step that goes ahead** is a late message that takes effect only if a majority has the entry. Three agents keep such an entry through a lost disk, and five may not.
- **The reading** is made again if the disk outlasts it, so no selection waits for anything after its reading.

## What was tried and lost

| Try | Result |
|---|---|
| The first wave ahead on fibre too: `StepsGoAhead` asking only for three agents | `sim` 38.7 / 40.4 to 36.1 / 37.6. Under `--serve` with data in memory, the p99 rose from 49 and 48 to 54 and 54. [A cheaper form](the-fields-part-in-a-burst.md) has since been taken |
| Sending the step that goes ahead twice | No gain, and 5% more bytes. It is repeated in full a hop later anyway |
| Holding renewals back from a relay whose step has gone ahead | No gain on LTE or radio |
| Exempting a switch's reports from pacing | No gain, once jitter was no longer taken for a queue |
| Selecting on the reading from before a slow store | Real medians of 47 and 48, against 46 to 49. It would also write over a choice |
| Two processors, or a lazier collector, under `--serve` | Within the noise, which was 6 ms |
| [Reading or storing on the first word of an epoch](reading-on-a-hint.md) | `models/reading` has a counterexample to each |

**A wrong guess.** Going ahead was expected to be the cure on radio. Most of that gain came from counting the answer to a repeated step, which had been tried only as a part of it.

## What is left above the floor

- **`feeder`, 41 against 30 in `sim`:** the two hops by which the leader gathers a certificate take 5, and three readings 3. The rest is jitter, since the floor takes the soonest of three agents.
- **On real processes,** 30 feeders on eight cores under `--serve` took 44 to 46 / 48 with data in memory, and 46 to 49 / 55 to 60 on a shared disk. While a feeder moves, a relay's process spends 0.24 ms
  on each move, and its agents 0.30. Neither profile has a peak: the relay's state machine is about a fifth of the first, and the writer another. A wave of 30 relays delays the next by up to 5 ms.
  A move has two stores, and the second cannot be put off: until it is made, a restarted node would take a person's choice of the old default for the zone's.
- **`restoration`, 96 against 69:** six waves are 1.5 over each, the first certificate takes 5, waiting for the first zone 5, the closing epoch 5, and readings of the switch 2.
  Asking both zones at once would refuse both of two rival switches. A permit that is sent before the closing epoch leaves a tie closed under an open change, which the API and the way home would both have to allow for. Neither was built.
- **Processor time for a move did not fall.** With the DNP3 driver, three feeders and one run each, it is 2.3 ms with a process each, against 2.1 before, and 1.0 under `--serve`.
  In a relay's own process the two stores take 23%, the runtime's monitor 18%, the driver 22%, scheduling 14% and signatures 7%.
- **`feeder-radio`:** the first wave takes up to four hops, probably where the order finds an epoch in flight.

Tests: `internal/protocol/waves_test.go`, `TestOnlyAnAnswerThatShowsTheStepOutrunsItsRepeat` and `TestAMoveIsReadWhileItIsStoredUnlessTheDiskWasTheSlower`.
