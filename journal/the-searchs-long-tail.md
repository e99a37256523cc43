# Bugs that escaped the search, and what fresh seeds found

## Problem

Two planted bugs escaped 3,000 seeds, and two others had been replaced by easier ones. Operations were searched only on grids without modes.
A deployment's switches are all worked through the API, and the search ran only the node beside switchgear. Fresh seeds failed about once in 5,000.

## The bugs that escaped

| Bug | Why it escaped | Tried | Chosen |
|---|---|---|---|
| An answer without a reading | The node reads its device every 4 s anyway. A stale answer only hides a person or a fallback for that long, and no promise on margins depends on it | Looking for a consequence under P1: there is none | An invariant, `Stale`, which is the design's own rule in true time |
| A report from an earlier term | The same agent must lead twice, the report must be the newest that it has from that relay, and the relay must have moved in between | An invariant on the node's term would only repeat the line of code | A plot that holds up the first reports of a term for 2 s. `Unforeseen` then breaks at seed 11 |
| An agent keeps its own log | A follower whose log goes back makes Raft repeat itself without end. The run stopped at a million datagrams, before P2 was judged | Counting that flood as the verdict | A plot that rolls back the leader, so that no survivor remembers how far its log went |
| An answer for an earlier leader | The node must wake from a freeze to an old reading and a new term at once | | A plot that does that, and `Stale` |
| A node sleeps past its deadline | The device now falls back by itself | | It is still a bug where a watchdog dies in service, and that plot finds it |

Plots that other failures would undo were drawn by chance, at 2% of seeds each. They now take turns on every fourth seed, so a change of timing cannot starve one.

Wrong guess: that any grid would do. The planner leases a relay that takes 1 s to switch in 1 grid of 400, and 7 had a tie that needs no move beside one that does.
Starting the test at such a grid worked until the draw next changed. Now the plot is chosen from the plan.

## What fresh seeds found in the product

| Fault | Fix | Other option |
|---|---|---|
| After a lost log, a live island with a silent switch was taken for fast trip, and left (P1) | Wait for every switch that could be Away | Counting a silent tie as Away in the table would keep leases, but modes and other switches would have to wait all the same |
| The same for a silent tie that needs no move, found by reading | The same | |
| A node with a fast clock moved a relay again while it was blind (P1) | The allowance for drift, on the dwell time too | |
| A key rotation that ended under an epoch in flight stalled its zone for ever | Sign again under a new key, and drop an acknowledgement whose signature is refused | A new election after a timeout would hide the cause, and cost a second |
| Two relays that people had moved could each wait for the other's place, under a new leader | Place them by one rule | The checker used to excuse it |
| A rollout left a tie in force that the next plan covers only in a mode (P1) | Withdraw it first, as a refused one is | |
| After a lost log, a zone made moves into an operator's mode that its groups fitted by chance (P1, with a bypassed relay) | Only leave such a mode | |
| A person's choice of a default kept a zone with a lost log from ever finding its mode | A release ends that wait | |
| A bypassed relay was let back in on a report from before it fell silent, found by reading | Wait for an answer to a later grant | |
| A tie that withdrew and asked again got its permit while the epoch in flight took it away (P1) | A permit must be in the certified epoch, the one in flight and the next. The models write their log in one step, and so missed it | |
| A person chose the group of a slow selection, which passed for done and landed after the next move (P3) | Wait out W once a person has been seen | Waiting out every selection would also cover a person who comes and goes between two readings, but costs W for each wave |
| A restarted site's node read an inverter whose timer restarts on reads, and died (P6) | Write, to keep that timer short | |
| A sound relay lost its pass when its node's write was lost in a hidden pickup | Blame the watchdog only after an accepted write | |

A sound relay can lose its pass if a hidden pickup ends in the millisecond between its node's reading and its write. No reading can tell that from a dead watchdog.
Asking for a second occurrence would lease a dead watchdog once more, so the node still revokes, and the checker expects it.

The other failures were the test bed's: an operator that never released a relay or that waited for another zone, currents that lagged a mass trip,
and a checker that wanted a majority to be whole at one instant. Each has its scenario in `internal/testbed/search/testdata`.

## Large sweeps

Each sweep took seeds that had not been played, after the failures of the last had been fixed. None has been clean.

| Commit | Seeds, with operations | Failed | Of which the product's |
|---|---|---|---|
| 28976b6 | 125,000 | 17 | About ten |
| 7465bc8 | 400,000 | 4 | One |
| e60e09b | 250,000 | 3 | One |
| 14e778b | 250,000 | 6 | Two |
| 5625e9a | 250,000 | 5 | Four |
| 5b3eb45 | 250,000 | 3 | One |
| 2a73e04 | 250,000 | 1 | None by the promise's letter, but it showed that released relays are put back in no order |
| 6a4809b | 200,000 | 1 | One, not fixed then |

Up to 5625e9a the rate stayed near 2 in 100,000. Most of the product's faults needed a lost log and also a bypass or a person at a relay, which the models did not combine.
Patching `discover` one seed at a time did not converge. What did was to [have the operator name the bypass](lost-bypass.md), to [log a person's choice](people-at-relays.md), and to aim
a few thousand seeds at each such combination. The last two sweeps, of the same protocol, had 2 failures in 450,000.

In the last one a relay's node had yet to try its device again, 1.4 s after a dropout. Next to try: a probe straight after each dropout of a relay that has refused writes.

Two late moves came from sites' promises. A fall that crossed a renewal left the zone with the shorter promise, and a site that had been kept waiting had none until its next renewal.
The zone counted each at nameplate for up to 2.8 s. The site now reports again once its timer is written, and the leader renews a site along with its permit.
