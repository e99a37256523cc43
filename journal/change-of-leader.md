# A cheap change of leader

**Problem.** With every leader killed, a feeder's p99 was 1,500 to 2,000 ms at full size, on 18 cores. In `sim` it was 120, so the rest was processor time,
syncs, and [patience](leader-lateness.md). Every relay and site checked two signatures and synced its disk at once, though 70% of the zones had no work.

Figures are median / p99 in ms, of the feeders (`feeder-kill`) or moves (`storm-kill`) that met a death. They are single runs of 30 feeders, with kills from 10 ms before an order to 35 ms after.
Real runs had eight cores of a machine that was otherwise overloaded, and their data in memory, so they understate what the syncs cost. Read differences under a fifth as none.

| Step, each on top of the last | `sim`: feeder | `sim`: storm | A process each: feeder | Storm |
|---|---|---|---|---|
| 0c0f3fb, on the shared disk | | | 756 / 1,144 | 645 / 1,775 |
| 0c0f3fb | 90 / 120 | 61 / 217 | 395 / 651 | |
| A term is stored later | | | 367 / 466 | |
| Idle nodes are asked later | 89 / 120 | 61 / 217 | 335 / 592 | 212 / 476 |
| An order is resumed | 84 / 114 | | | |
| A death is noticed at once while relays move | 84 / 93 | 46 / 70 | 354 / 668 | 192 / 395 |
| The new patience; certificates on any majority landed here too | 75 / 85 | 48 / 75 | 142 / 290 | 97 / 301 |
| No habit from a new term; 400 ms where no site has news. Other seeds | 74 / 85 | 57 / 71 | 121 / 187 | 90 / 160 |

Under `serve` the last took 91 / 108 for a feeder, where a healthy one takes 44 / 48. The storm took 59 / 98 one step earlier.

## Asking later

- The deferral counts from the predecessor's last word, and not from the election. A slow election then uses it up, which keeps leases and slow links right, and zones need no random spread.
  That is also why it gained nothing until the followers stopped being patient for 250 ms.
- **It costs the relays that need not move.** After a kill their p99 to learn an epoch rose from 66 to about 250 in `sim`. With a process each it is about 300, where it was 440 to 1,270.
- The model first claimed that a deferral never costs a lease. It can: it uses half of the tightest lease's spare time, so a further death within that lease may find too little. The model now says for how many deaths it holds.
- A new leader cannot tell from the log that relays were moving. The followers can, from the last heartbeat.
- My first version ended the deferral when a switch spoke. Switches are asked with the relays, so their answers woke all 44 sites. Only a trace of real processes showed it.
- With 250 ms for all, the idle zones filled the cores from 100 ms after the death, just as the slowest feeders reached their last wave.

Tests: `TestANewLeaderAsksIdleRelaysLaterButTheyLearnItsEpochInTime`, `TestADeferralEndsWhenASiteWantsAPermit`, `TestALeaderThatFollowsAShortTermDefersNothing`, `TestTheTightestLeaseOutlastsAnElection`.

## Storing later

The prototype put off every new term. A blackout could then hide a term in which a status had been called saved, from agents whose disks were put back.
So a node stores at once when it moves, is told of a save, or gets a permit, and for a new log. What is left is a term under half a second old on which no node has acted. Epochs were always stored only once a minute.

Not taken: writing a move's announcement without its sync, and storing a move's end later. Each lets a person's choice pass for the zone's, and I found no way to close that.

Tests: `TestATermIsStoredAsSoonAsANodeActsOnIt`, `TestAQuietTermIsStoredLateButShowsOldDisksAfterABlackout`, `TestANewLogsTermIsStoredAtOnce`.

## Resuming

The prototype moved a relay without a stamp if the link had met its boot before the leader was confirmed. That check is not needed. A relay's first epoch takes a usable stamp,
so any epoch that it reports in this term shows as much. Moves on the ladders already rested on that. My first model of it held vacuously: it needs an epoch from a third, earlier leader.

Test: `TestAnOrderThatMeetsADeathGoesOnAtTheElection`.

## What is left above the floor of 30

Under `serve`, a feeder takes its healthy 44, and then 30 for the election, 6 for the first certificate, 6 to ask the relays, and up to 11 for the wave that died with the leader.
Of the election, 8 is the heartbeat, 14 the probes, 5 the pre-votes and 6 the votes. Sending the pre-vote sooner gains nothing for free, since its round trip is part of the time that a live leader gets.

With a process each, a kill costs 65 ms of processor time for each zone: 40% in the kernel's wake-ups and 20% in signatures. Vouchers in place of those signatures were not built.
A site that falls alerts the followers only after 20 ms. Alerting at once is worth about 12 ms of the storm's p99 in `sim`, but a mass trip is all falls, and is short of processor time.
