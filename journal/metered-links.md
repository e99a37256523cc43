# Metered links

## The problem

An idle relay cost 123 MB a month, and about 330 in fast trip, where it is asked each second. The budget is 30 MB, which is 11.6 bytes a second.
One question and its answer are about 130 bytes with headers, and even an empty packet every 3 s in one direction is 24 MB. With keep-alives, no format can keep the 3 s in which silence is noticed.
So the longer time is a choice in the inventory, and other relays keep theirs.

## What was tried

MB in 30 days behind NAT, in virtual time (`TestAnIdleRelayCostsLittleOnAMeteredLink`):

| | 3 agents, 1 API | 3, 2 | 5, 1 | 5, 2 |
|---|---|---|---|---|
| A longer period alone | 343 | 347 | 350 | 354 |
| And a renewal that grants nothing counts as sent | 21.0 | 24.7 | 28.5 | 32.3 |
| And the question stays brief after a long quiet | 19.1 | 22.9 | 26.7 | 30.4 |

Five agents with two APIs miss the budget by 0.4 MB. Knocks 29 s apart would meet it, but leave too little room under a NAT's 30 s.
Counted by nftables on real processes, three agents and one API take 19.6 MB in 31 days, and with two APIs 23.5, in both layouts. An order after a long rest took 0.08 s, and a person was shown in 0.02 s.

**Never leasing a metered relay** was built first. It broke P4 and convergence in about half of the metered seeds, since the relay was not on the group that the plan gives it.
That would have needed an exception to both. A metered relay is now leased like any other, and `deploy` says that this costs more.

**A dead neighbour** made the leader canvass every 20 s, and all agents then asked the metered relay: 654 MB a month. A count now takes idle metered relays to answer, unasked.
If it finds an heir all the same, it is made again with them (`TestADeadNeighbourCostsAMeteredRelayLittle`).

## What the frequent question was also doing

Each of these had to be done another way.

| It | Now |
|---|---|
| Made up for a lost report of a person, or a lost greeting after a restart | The node repeats its news every 250 ms, and the leader asks it as soon as it hears any |
| Brought a changed stamp, or a converter's stored answers | Those are news on a metered link |
| Showed a lost notice. The search found this one | A relay is left alone only once it has reported the newest epoch |
| Showed a fenced or replanned gateway before a switch was permitted | The leader reads it first, and the API asks the gateways itself |
| Dated the gap in exported events | The gap starts from the relay's last reading |

Sending every relay's age in each view made a reader on the thinnest link miss its time (`TestAReaderFetchesTheHoldsOnTheThinnestLinksAndDisturbsNobody`). Only metered relays have one.

## Behind NAT as well

At first the search drew NAT and metered links in different seeds. With both at once, 2 of 153 seeds were late, and later 7 of 400, after a relay's link had been cut or agents' disks wiped.
A node cannot tell that its address has changed. It knocked at all of its peers together, and then at none for 28 s. There were three causes.

| Change | Alone, in this order | Idle MB in 30 days |
|---|---|---|
| None | Six shrunk cases fail | 19.1 to 26.7 |
| Knock at one peer every 4.5 s, in turn. Any peer's probe already made the node knock at all | Four of the six pass | 28.6 |
| Knock at all when a peer has restarted. Its probe names no boot, so the node had refused it, and only that peer found the node | All six pass, with turns of 4.6 s | 26.7 |
| Keep asking a relay that is refused a lease for its slow link. Left alone, it gave no round trips that could end that | Seed 102101817 passes | What its lease would cost |

So three agents and one API now cost what five did, for a sixth of the wait. On real processes that is 27.4 MB in 31 days, in both layouts. I first thought of knocking quickly once a busy leader falls quiet, and did not build it: it does nothing for an idle relay.

Before the last change I played 1,018 seeds that have a cut or a wipe, with every node metered and behind NAT. Three failed: that one, and these two.

- An island forms just after an address has changed, and must be followed in 3 s. A knock every 3 s is 31 MB by itself.
- Every agent loses its disk, and the relays are found after 5.9 s. The times fit a turn that went to the API, whose route was still good. Giving only agents turns would cost about 30.4 MB.

Of 248 fresh seeds after the last change, one failed (102155897). It too had lost every disk.
Neither remedy fits the budget, so each got another.

- **A feeder with an island saves no data** (`TestAnIslandIsFollowedJustAfterAMeteredRelayChangesAddress`). Until its relays have moved, faults in the island can go unseen, and that outweighs the bill. `deploy` names those relays.
  Having only the leader ask them every 3 s did not do: a metered node's gap doubles to 4 s after one knock.
- **The API probes a zone's relays when it has begun the zone** (`TestMeteredRelaysBehindNATAreFoundWhenTheirZoneIsBegun`). It still has its routes, and a probed node knocks at every peer. That costs nothing while idle.

All of this is only the timing of knocks and probes, so the model of routes is as it was.
