# What the checker excuses

A review compared the checker with the promises. It excused more than they allow, and raised false alarms too.

## Narrowed

| It excused | Now | Effect |
|---|---|---|
| In a change of mode, every sample after a pickup in any linked zone, or a fault in a switch's substation | Only a pickup that the proven order puts first | `fast-trip` judges 7,635 samples, against 7,287. The 348 are the number that the review had counted |
| The 500 ms on relays that switch slowly | The clock stops while one is switching | 13 of 20,000 seeds then failed, all in their first half second: a node that starts waits out a switch too |
| A whole fault, if a bypass came in it; and the next relay beyond a bypassed one | Nothing | No seed needed it |
| Relays that are released together | A move from a proven state must end in one | It found the jump of a head past a relay whose group two modes share |
| It counted P4's fallback as tested on relays that were never leased | Only on one that was | No relay of `quick-start` had ever been leased. Of 12 grids of its shape none fell back without `every_group`, so it has that |

One excuse stays that the promise does not name: a fault while a switch is due to move. The test bed moves no switch then, so that wait is its own.

## Slow inverters

A move to a faster group is timed from when its inverter has obeyed. On 40 or more seeds of `slow-inverters.toml`:

| Option | Seeds that fail |
|---|---|
| Take `obey` off each such sample | All. A move also waits for falls that came later |
| Start at the inverter's record of a lower limit | All. A permit that it has yet to obey shows in no record |
| Count each site at its highest wish of the last `obey` | 17 of 60 |
| The same, and allow for a later change that sent the relay, or its primary, further | 2 of 100. Chosen |

It needs no record of the inverter's, so a node that is slow to write a limit is not excused. The last two seeds, 214 and 250, were [a real bug](bug-two-seeds-of-slow-inverters.md).

## False alarms

| Alarm | Cause |
|---|---|
| P2, on word of an epoch 33 terms old | It kept 32 terms of each disk. It now keeps them as long as their epochs |
| A feeder that waits for the other feeder of its tie | It looked at one zone's failures |
| A switch or a relay that "waited 10 s" | It added up several requests |
| A relay "too fast" after a site's node had restarted | The node had missed a status, and hysteresis gave it another band |
| `Unproven` while relays are put back | It gave a relay back to its zone at its first step, or for being on its old group while the zone knew it on another |
| `Unasked` | An order given amid failures can act 5 s after they end. A switch's node that restarts asks again |
| `Unasked`, as a standing order starts | Only the leader's record shows orders, and a relay had put the epoch together and moved 1 ms earlier. A relay that is ahead of its leader may now move if an order is due to start or end (`relay-starts-an-order-before-its-leader.toml`). To count every order as asking from when it is given would excuse more, and still miss one that starts later |
| A change that "is in no epoch" | It was undone in 0.1 ms, and the connection dropped with both readings on their way. Only a drop before the undoing was excused (`blink-is-lost-with-its-connection.toml`) |
| P4, as an island is withdrawn | An open tie barred it from going home, as it must, and the wait counted against its relays (`refused-tie-bars-an-island.toml`) |

A tie that was closed by hand was also put back by hand, onto groups that do not cover that. Counting it as exposure would have hidden
the zone's own return, so its node now brings it back.

## Two operators

An order acts once if each change in the log's holds uses up one open order of its kind. Linearizability would not do: a release whose answer is
lost is still open, so it may lawfully come after the next hold, though it has acted before. Matching each change to the oldest order would raise false
alarms when a later one acted, so only counts are kept.

### A closed tie that was "held back"

Seed 72003920 broke P6. A tie with no device was closed on its permit. Its node restarted while a person had a relay, so the zone declined it, and was then cut off for 18 s.
A node that has been declined does not free itself, on purpose. The checker counted that as a site held at level 0, though the tie was closed all the while and its zones still allowed for it.
P6's release now leaves out a transfer that is in force, in the checker and in the audit. One that is open is judged as before (`TestFallbackAndRelease`), and `closed-tie-restarts-beside-a-person.toml` keeps the case.
