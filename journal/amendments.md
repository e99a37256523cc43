# One substation is planned again, and the rest run on

## Problem

Adding a site took a new installation. A plan has one digest, so every node refused every other. It also numbers nodes by their places in
the grid: one more site renamed every transfer in the utility, moved the ports after it, and would have put a log's holds on other equipment.

## Options

| Question | Option | |
|---|---|---|
| What stops | Nothing: a new table goes in through the log | Needs a table for each mixture, and relays are loaded by hand anyway. Not built |
| | Only the zones whose plan differs | A site reports to every zone on its busbar, so each would need several digests. Not built |
| | **The substation** | Shares no node with any other but the API, whose link takes a digest for each peer. The rollout's proof and steps carry over |
| Numbers | Lasting ones in the plan | The planner, checker and true grid all take a site's number for its place |
| | Rewrite the logs and the record | Certificates sign the numbers |
| | **A roster in the deployment** | Plans stay as they were. Nodes are given theirs renumbered, and to them a vacancy is a fuse |
| Settings | Plan the substation afresh, after the running plan | Below |
| | **Start from the old ladders, and replace those that the proof blames** | Falls back on the other if that leaves no order, or loses a mode |

Relays to load, median and most, at a substation of 160 or more. Seeds 0 to 3 of eight feeders, on which this was developed. None was refused.

| Change | Afresh | Keeping | Mixed utility, afresh | Keeping |
|---|---|---|---|---|
| Add a site | 18.5, 20 | 16, 20 | 43, 73 | 26, 43 |
| Remove a site | 11, 12 | 0, 2 | 39, 69 | 22.5, 38 |
| Add a relay | 3.5, 7 | 3.5, 7 | 23.5, 43 | 2, 7 |
| Remove a relay | 0.5, 3 | 0, 3 | 22.5, 43 | 0.5, 5 |

The guess was that a fresh plan would change nearly every relay. Without modes it does not, and keeping gains little but for a removal.
Other modes' groups are always designed anew, which is probably why the mixed utility loads more. What keeping costs in operate time was not measured.

## When the grid changes

Every order is proven on the old grid, and the work in the field comes after the last wave. So one proof serves for coming and going: a relay
that goes keeps its old default, and its backup's new one trails it. No plan covers the time between two relays, so a second is refused.

## What the control room sees

The console showed only a step's number, and nothing before step 1. Yet what step 1 waits for, a connected site or a hold, is the control room's to clear.

| Option | |
|---|---|
| Take the steps through the API | It would need the deployment's folder, with every node's key, and it restarts in the middle |
| The command writes its last refusal into the API's folder | Old by the time that it is copied |
| **The API runs the command's check, from a small file that describes the next step** | One check in `hosting/ready` for both. It waits 1.5 s for each silence, so the console asks on request and gives the time |

## A fallback far away

In one run of three (seed 5203) a relay outside the zones concerned fell back, and the history could not say why. No node, key or message is shared,
but the cores are. Of Larkspur's 1,002 leased relays 142 have a heartbeat of 320 ms, pulsed every third of it, so a wait of 210 ms can end a lease.
Processes now record when they run late. In a starved storm with no amendment that explained 75 fallbacks of 75. The first run cannot be
looked at again, so for it this stays the likely cause. Three new seeds on an idle machine had none.

## What was found

- The checker and the merge both put a site with no zones into the first substation's stream. Small grids have only one, so that showed first on Larkspur.
- The command read the API's plan and later replaced it, which the guard on inputs refused. Every test had given each step anew.
- The rollout's progress was first `rollout.json`, in a folder where each such file is started as a node.

## Adding a site in a storm

`epochrelay sim add-site --seed N --out DIR` adds Larkspur's largest site, five seconds into the storm. These are simulated runs at 46fba1b, and
`run` plays the same on real processes. It takes the command's plan and steps, and leaves out its folders and its checks.

| Seed | Promises | Faults below the margin | Fallbacks in the 4 zones concerned | In the other 116 |
|---|---|---|---|---|
| 88101 | All held | 0 of 1,122 | 12 | 0 |
| 88102 | All held | 0 of 1,154 | 12 | 0 |
| 88103 | All held | 0 of 1,152 | 12 | 0 |
