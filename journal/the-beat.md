# One beat between two processes

## Problem

Every zone found out by itself what was true of a whole machine. An idle zone's leader sent 27 datagrams a second to and from its followers, and a late machine was sent up to five times as many.

## The design

A node gives a peer a pledge over their own link, and the two processes' beat lists the pledges that have ended (`protocol/beat`, and the model `beat`).
A follower pledges that it is still in the term, so a beat confirms a leader as a heartbeat's answer did. A leader pledges that it still leads, which bears only on timing.
Probes, brisk heartbeats, grace and lateness now belong to the pair. With no pledge, a zone sends its own heartbeats, so a beat that fails costs time and no more.

- **Relays.** A node that shares its process pledges that its last report holds, and that its newest reading is no older than a stated bound. It reads the relay by itself, and the leader polls it every 15 s.
  A beat only extends the relay's stay. It answers no grant, and gives no stamp.
- **Pacing.** When a process dies, zones with work are told at once, and the others in order, 4,000 in a second. A process begins ten canvasses in a second, and more once they find better leaders.
- **Stretch.** From a load of 60% to one of 95%, up to 2 s is added to a leader's wait for its majority and its disk, and repairs slow down. A loop sends its beats in the middle of a long turn.
- **The record.** Its leader says when it has grown. Asking once for each process would have saved no more, since every record grows by a mark in each 5 s.
- **The API** asks a large utility's idle zones every 900 ms. Once the heartbeats were gone, views were the largest cost.

| Option | Why not |
|---|---|
| Seal the beat with the keys of any two of its nodes | One stolen key could then confirm the deposed leaders of every other zone. Not built |
| A secret for the pair, handed over each zone's link | The thief of one key would be handed it too. Not built |
| A bit for each pledge | 20,000 relays need several datagrams, and a bit that is used again can vouch for the last pledge that had it. Not built |
| Have nodes withdraw their pledges | Each path that ends a term would have to remember to. Asking them all before each beat costs a function call each |
| Keep each zone's heartbeats, and only align them | They would share packets, but each is still sealed twice and steps three agents. Not built |

## Measured

Each figure is one run on four virtual cores of a host whose load was between 5 and 180, so times are rough and counts are steady.
The first table is a deployment of 300 zones in fast trip, each with four DNP3 relays and no lease, on three agents' machines with two APIs. Each row is on top of the last.

| | Agents' ms a second, for a zone | Packets a second | kbit/s for a zone, with the devices' traffic |
|---|---|---|---|
| Before | 2.30 | 11,000 | 96 |
| The agents' beat | 1.42, 1.62 | 5,200 | 71 |
| Relays' pledges, the record's notes and fewer views | 1.10 | 3,550 | 40 |
| Chores that share a wake-up | 0.82 | 2,700 | 39 |

The three changes of the third row were not timed apart. In the profile before them, views were about a third and the copier a tenth.
With 40 relays and leases, `run --serve --servers 3` on 44 idle feeders gave 6.1 ms before and 3.7 after.
**Both miss their goals, of 0.5 and 2.5 ms.** At 39 kbit/s, 3,600 zones would take 140 Mbit/s, against a goal of 50.

These are p99s of a whole feeder's change in `sim`, with every leader struck within 50 ms of each order, on 12 feeders.

| | Killed | Killed, served | Cut off | Cut off, served |
|---|---|---|---|---|
| Before | 80 | 61 | 181 | 167 |
| After | 73 | 69 | 171 | 164 |

The served kill is a round trip slower. The likely cause is that the simulator bounces a beat only to the node that carried it, where a kernel's refusal reaches every agent.

Three agents' machines then shared two cores.

- With 500 zones and leases, the sites' machine was cut off, one agents' machine died silently and another was killed. No sound relay lost its lease, and the slowest order took 0.14 s. It used to take 2 s.
- With 1,300 zones, a silent death cost about 230 elections in a second, and no order took over 0.35 s, nor did one during the return.
- Those zones were then offered 3,000 changes a second, which filled the cores. There was one election in 6 s, and the slowest answers took 3 s.
  Packets stayed at twice their idle rate for the 10 s that were watched afterwards. That was not traced.

## What is left

[Later work](calm-servers.md) shares comparisons of links, and asks a pledge only after an input.

- A machine with 1,300 agents takes about 20 s to start on half a core.
- What an idle zone still costs is flat, and mostly cache misses: views, the clocks that each zone compares, sites' renewals and a look at each folder. Clocks could go in the beat, and views could rest on a pledge.
- With no pledge a follower still probes by itself, so `replica` keeps a small detector.

## What went wrong

- The first model passed with two of its rules taken out. A step that begins with `if` shares its `else` with the whole loop in Promela, so no beat was ever sent without an ended pledge.
- A follower answered its leader before it had taken the leader's word in, so each pledge and each warning took a second heartbeat.
- A new pair counts as silent until it is heard. A new leader left such a follower out of its round trip, and with 400 ms each way stepped down for ever.
- Each follower's process finds a silence at its own beat, so the heir was often not the first. The others now wait one heartbeat longer, unless there is work.
- That wait also applied while a leader made way, and an heir that had campaigned too soon forgot that it did. On a link that lost half, a move was then 1.1 s late. Both now keep to the hand-over's pace.
- A node that read a slow relay unasked kept it busy, and its fast trip took over 5 s (search seed 1188). A relay that takes over 250 ms is now left to its leader.
- With several agents killed in one process, only the carrier's zone got the bounce, and the others waited out the grace: 90 ms against 61. A bounce now has every zone with work ask for itself.
