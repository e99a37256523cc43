# The whole audit failed after the round's fixes

**Found by** `audit all`, which had not been run since ce64397. Its short form in CI met none of these.

## Where the audit was wrong

| Check | What was wrong | Now |
|---|---|---|
| `P3 epoch rises` | It held one API's stale picture of a leaderless zone against the other's, of the same epoch | Such a picture is held against its own API's. A live one is still held against both |
| `rights`, `bad requests refused` | An API started between the request for a ticket and the order, which then had none and got `late` | An order is not sent if its API gave no answer for a ticket |
| `switchgear` stopped | It counted on the refusal of an order for fast trip. A feeder now takes one if its log does not show that the switch has moved, and follows it once that is home | It takes that order back. The order must still not finish while the switch is closed |

The product had two bugs: [an old report](bug-old-report-ends-a-silence.md), and [a misdated fallback](bug-fallback-after-a-frozen-pickup.md).

## Starving

At cc2ab66, seed 325218997 failed `sound relay passes`, `others run on`, `readings true` and `metrics true`. Starving was likely, and not shown.
One build has now failed those same four with its five cores full, and passed them with two parts at a time. A commissioning or a pulse that gets no core misses its write bound, and a node that gets none is rightly shown as silent.
The first run's diaries were not kept. So its `readings true` may also have been the old report, which needs no starving.

`all` starved itself: its twelve parts at once kept eleven cores about 90% busy. At 4279bee six leases were lost, each by a feeder's head, whose timer is the shortest.
Five followed a write that was too late to send or that the relay turned down, and the sixth a stall of the audit. Both failed commissionings had a write turned down, and each stale reading came within 0.5 s of a stall.

## An order that did not end

`order timed` kills both APIs, and then each zone's leader. With `--serve` that kills the leaders' machines, and if they are two, each zone loses its majority along with the APIs.
It cannot then know what it has missed, and keeps its fast trip until an API is back. That is the open bug of `TestAnOrderEndsWithNoAPIThoughItsZoneHasBeenWithoutALeader`.
The check is right and unchanged, so `centres --serve` can fail whenever the leaders are apart.

## Runs

Up to 758dff8, all were on five cores of a shared machine. The later ones had eleven.

| Product | Run | Result |
|---|---|---|
| 8f8b5ee | `all`, seed 3072589198, with the cores 99% busy | Exit 1. Every history and control held, and of the parts only `modes`. It met the three mistakes above. About a dozen other checks failed, which were not traced one by one. `amendments` stopped, waiting for a lease |
| 8f8b5ee | `operations`, `amendments --serve`, and `live` in both layouts, two at a time | All held |
| With some later fixes | `centres`, `modes` and the mended `switchgear`, in both layouts; `operations --serve` and `live --serve` with seed 3157454308 | All held |
| The same | `amendments`, beside six other parts and a build | `others run on` and `sound relay passes` failed, with the audit starved for up to 156 ms |
| The same | `amendments`, beside one other part | It held |
| The same | `live --serve` | `readings true` failed: the old report |
| The same | `live --serve`, with 100 pauses for its failures | `events true` failed: the misdated fallback |
| 758dff8 | All twelve parts, four at a time | Eight held. Both `amendments` failed `missteps refused`, [a new bug](bug-deploy-hides-an-amendment.md). The next three rows have the rest |
| The same | `operations --serve` | `readings true` failed once, as the audit stalled for 322 ms beside a build. A second run held |
| The same | `amendments --serve` | `others run on` failed once, with the cores 94% busy. The relay's node logged a pulse as too late to send, 0.2 s before the lapse: starving |
| The same | `switchgear --serve` | `switch follows` failed once. On the rough network, a tie opened 10.5 s after its withdrawal. The slowest in three other runs took 8.4 to 9.4 s, so starving is not the likely cause. It is [an open bug](bug-tie-is-slow-on-a-lossy-network.md) |
| 4279bee | `all`, seed 2994755905, twelve parts at once | Exit 1. Every history and control held, and eight parts. Both `amendments` failed `others run on` and `sound relay passes`, and `live --serve` failed `readings true`: starving. `centres --serve` failed `order timed` |
| 02475698 | `all`, seed 77970617, changed to play six parts at once. The cores were 66% busy | Exit 1. Every history and control held, and eleven parts. `switchgear --serve` failed `switch follows` once, with no stall |

**Test.** `TestAudit` has the forgery `P3 epoch rises: other API`.
