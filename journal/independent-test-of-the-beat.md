# An independent test of the beat, the shared log and the control room's notes

## What was tried

Everything ran on real processes, through the API and `epochrelay-node`, and was judged by the emulators' own logs. There were 100 zones of four DNP3 relays, on three or five servers.
Each server had its own ext4 image. It had one loop in the first three storms, and then several. Devices and links had no delay, and the machine was crowded.

Fifteen storms had 216 failures of whole machines and 55,000 moves. Servers were killed, frozen, or cut off one way or both, alone or as a majority. Their disks hung, filled, or came back old or empty.

| Aim | What was done | Result |
|---|---|---|
| Stale reads | 6,700 live readings, each at once after a confirmed hold or release at the other API, while servers flapped | None was stale |
| Leases on a beat | About 1,470 leased relays lost their node or their majority, also one way | All had fallen back in 5 s |
| Nodes inside a living process | 200 stops of an agent, a majority or a relay's node, 32 of them with an old or empty folder | Nothing was lost, and no zone was live without its majority |
| People and dead devices beside sound neighbours | 8,500 readings of fast trip, 1,600 of `unprotected`, and 10,700 checks of the history | All were true |
| Tags, declarations and bypasses at rest | 283 tags under an order for normal, 381 declarations and 453 bypasses | No reclosing, lease or wrong group |
| `actions` | 5,700 confirmed deeds, while the leaders' disks hung, filled or were emptied, or every server was killed | Each was listed once |
| Leaders that go home | For 40 or 60 s the home server could not reach the field, or its disk was hung or full | No fallback, and no flapping |
| A declaration through an election | A tie was asked for while the zone had no leader | It was declined |

A frozen device was shown as fresh for 2.1 s in fast trip, and for up to 3.8 s in normal. For a frozen or cut-off substation that took 1 s.

## What was found

Two bugs, both by reading the code. A tag did not turn a feeder round once a hand-operated tie had been asked for on its way back from fast trip.
The feeder reclosed, while the API said that it kept its fast trip. It is [fixed](what-a-control-room-must-know.md), with `TestATagTurnsAFeederRoundThoughATransferWaitsForItsReturn`.
The search had not found it, and has no planted bug for it yet.

After a lost log, `unprotected` left out a feeder whose fast trip was stalled, with 4.8 km still slow. Its order had no id and was lost, but it had a leader, so it was not among the unknown either.
A feeder that does not know its order now is: `TestAFeederThatHasLostItsOrderIsNotTakenToNeedNone`. A tag did outlast a lost log, and a `begin` in normal.

## False alarms

- The checker took a permit's 200 for a saved status. Without a majority, a permit within the site's limit gets 200 with `"saved": false`, which is true.
- It wanted a thinned relay that never recloses in `unprotected`, counted no time in `fast-trip-head`, and took a relay with no power to be leased.
- Once a feeder seemed to leave fast trip with no order, in the very last reading of a run. The clients could send one more order after they were stopped, which the record then lacked.
  That run's record was not kept, so this cause is inferred. Further storms, and an aimed story of orders beside a frozen server, did not repeat it.

Forged records failed every check but those of `totals` and of panics, for which none was made.

## Leads that were not followed

- Delayed and reordered beats on real processes, and devices that take 100 ms.
- Tags beside switchgear, islands or a waiver.
- A relay that is bypassed for maintenance may be one that the fast trip cannot spare. By the code, a later order for fire then stops no recloser. That was so, and [is mended](bypass.md#at-rest).
- One return of an old disk on five servers cost 44 fallbacks, just as other runs were starting on the same cores. Three repeats cost none.
