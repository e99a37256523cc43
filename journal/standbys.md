# Standby nodes

## Problem

A relay had one node. With 300 feeders on central servers, one dead server left 75 feeders out of fast trip, and a lost centre 150.
Starting a second node by hand was unsafe. A frozen node that woke after its stand-in had finished an order, and the order had been cancelled, moved a relay off its default in three runs of three.

## The rule

A relay with a standby has two nodes, and the log counts their **stints**. The first node has the odd ones, so the log needs about a byte for each relay.

1. A move's grant gives a **right** to write, until 5 s after the usable stamp that it quotes. Every write needs one, even a probe. It is the same field that ends [an armed step](armed-steps.md).
2. The leader grants only to the node whose stint it is, and hears only its answers to that stint's grants. A new log has no stint.
3. The leader waits until every right is over, and 5 s after its own election, and only then logs the next stint. It gives no right while that entry is in flight.
4. A node starts each stint knowing nothing of its relay, and waits W. It stores no place.
5. To the rest of the leader, a new stint is a restart: it adds the stint's number to the node's boot. So a move on its way and a person's choice outlast it, and a release does not.
6. The relay refuses an operate that would take effect later than W after its select, and the driver never operates it directly.

The rest is only timing.

| Question | Answer | Why |
|---|---|---|
| When does a stint end? | Its node owes an answer, and has said nothing at all for 2 s | A busy server is late by less. The wait runs beside that for the right, so it costs nothing in mid-change |
| And if the node lives? | Its relay has been given up for 10 s. That doubles, up to 10 minutes | The server may have lost its path, but most likely the modem is dead |
| Who takes over? | The other node, if it has answered since the failure was found | A leader that was itself cut off or paused then changes nothing |
| Who has the connection? | Only the node that serves. It hangs up when told, or after 7 s with no leader | Many outstations take only one |
| How fresh a stamp? | At most 2 s old, less a slow device's reading. Time on its way counts, beyond two round trips. The leader asks first if need be | The right must outlast a modem's waking. Age was first counted from arrival. In seed 360019360, a report came 3.1 s after its node was cut off, earned that node a new right, and made its takeover last 8.2 s |

## What it takes

In virtual time, with W of 2 s, quiet relays and an order at the moment of the loss, three relays were in fast trip after 6.5 s. It was 7.3 s if the leader was lost too, whether the nodes were killed or cut off.
An idle relay whose process stopped beating had a new stint after 3.2 s.

On real processes, the nodes' server was frozen as a fast trip was ordered, and cut off 0.3 s later. With two DNP3 emulators behind a 10 ms link, the standbys had finished 6.2 s after the cut.
It was 4.3 s if the relays had been resting on the beat, since a node with no fresh stamp is given no right to wait out.
The order was then cancelled and the first server woken, and no relay moved, in three runs of each kind.

## Evidence

- `models/standby` plays one set of steps in two ways: in any order for safety, and by the clock for progress, with a quiet relay, the beat and a single connection. Each of its 25 rules fails when it is taken out.
- The search gives standbys to a third of the seeds on grids with modes. The checker judges a relay by the node that serves it, so a dead spare excuses nothing.
- The search finds each of 15 planted bugs, the slowest after about 900 seeds.

## What was tried

- **A takeover once the relay has gone unread for 10 s.** That was the first design, and it fires on every quiet relay. The model keeps it as `AGE_ENDS_NO_STINT`.
- **Restarting the node for each stint.** Thousands of restarts at once would each read keys and meet three agents. The node instead rebuilds itself from a short list of what it may keep, so a field that is added later is forgotten by default.
- **Watching only for stale writes.** Six planted bugs escaped 1,500 seeds, since a node has to wake within the very seconds that a bug opens. The checker now compares each node's right with the log, and five plots aim at those seconds.
  One of the six, a takeover that forgets a person's choice, needed an operator who does not release a relay while its node is dead.
- **Counting the 7 s from a grant's arrival.** On real processes, a server that woke from a freeze read the old grants in its socket, and was still connected to its relays 6 s later. A relay with one connection would have lost its standby's. The time now counts from when the grant was sent.
- **The search found one bug** in its first 200 seeds with standbys. A node that was asked for a reading before any stint took up the new term, but kept the old term's grant number, and so ignored its next 8 s of grants.

These were considered and not built:

| Alternative | Why not |
|---|---|
| A right that is always renewed | It would undo the beat, whose point is that an idle relay costs no message |
| No entry in the log | While one server is dead, every election would cost 5 s and W |
| Log first, and then wait | A new leader cannot tell whether the wait is over |
| Both nodes connected | It needs two masters, and each takes the other's moves for a person's |
| A copied memory, or a shared disk | A copy can be old, and so invent a person |
| A floating address, or the one connection as the lock | Neither stops a frozen node that dials again |
| One stint for a whole machine | No log spans zones, and one broken path would move them all |

## A node that is cut off

A node keeps its line for 7 s with no leader, but its twin can take over after 2. A recloser that lets a new connection replace the old then saw the two take it from each other, with a TLS handshake each time.
[At full size](central-at-full-size.md#the-third-question) that tripled the handshakes, which filled the cores.

| Option | Result |
|---|---|
| Hang up after 2 s | Not built. A busy server is silent for that long, and each hang-up costs 5.4 kB and a gap in the record |
| The node issues no command once its line breaks | Not built. The driver has redialled before the node hears of that |
| **The node tells its driver until when it may redial: 2 s after the leader's last word** | Chosen. A sound node that loses its line waits for the next word at most. The word counts from its arrival, or a slow link would never allow a redial |

## The audit

The audit's `standbys` part was first played with reclosers that all kept one connection, and froze the server in mid-change. It passed with rights that never end, in eight runs of eight.
A frozen node must have a move's grant in its socket, and its connection must still be open when it wakes, or its first reading fails and it refuses that grant.
With both, the same planted program broke `order called for` in four runs of four.

One run failed `P3 epoch rises`. A node and its leader had died together, and the two APIs had different last words of that relay, which both showed as stale. The check now holds a stale relay only to what the same API has said.

## The price

- A new log, or a new standby, leaves its relays unread for 5 s and W.
- Elections that come under 5 s apart put a takeover off. [The wait is logged since](bug-elections-start-a-takeovers-wait-again.md).
- A stamp must reach the leader, be confirmed and come back within 5 s. So these relays do not move while every message takes over a second.
- A person's choice that no log has is taken for the zone's after a takeover, if the zone may have granted that group.
