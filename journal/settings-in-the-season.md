# Changing settings in the fire season

## The problem

A rollout stopped every agent and needed every feeder in normal, so one feeder in fast trip blocked it, and a utility keeps hundreds so for months.
An amendment needed its whole substation in normal. Once orders stood, the only way on was to cancel one that might list 800 feeders. A new feeder needed a fresh install.

## Which zones

A rollout now uses the amendment's digest for each zone, and concerns the substations whose zones differ. Going by the plan alone would have refused an inventory that changes a device elsewhere,
which the last release allowed. So a substation is concerned too if any of its nodes would get another file.

## Keeping a mode

A feeder's mode is proven on its own tree of relays, so a neighbour's settings do not enter. It would still be wrong to take the two plans' proofs for granted: the grid during a rollout need be neither plan's,
and a neighbour's relay may change its type. So the mode's last state is proven again on each mixture. With three times the load in the grid meanwhile, both plans have the mode and the proof refuses it.

The steps go by the groups that the fenced gateways read, and not by the API's memory of the mode, which a restart loses.

The agents of such a feeder stop with their substation's, so it takes no order meanwhile. Leaving them running was not tried: they share sites and ties with the feeder that is loaded,
and would have to lease nothing, permit nothing, and change plan at a step of their own.

## Leaving a mode

| Option | Why not |
|---|---|
| Cancel the order and give it again | It is lost if the operator is interrupted, and nothing shows it as unmet |
| A flag in the agents' files | Agents with different folders would disagree, an old folder would end a fast trip, and the record would not say who decided |
| Load relays in fast trip | It needs a second order of waves for each mode. Not tried |
| **A standing order that outranks the rest** | Chosen. It has an owner, a record, an alarm, a way into zones with no leader and a way through a lost log already |

The waiver carries the number of its change, and not the plan's digest, since an amendment can load a relay and leave the digest as it was. Leaders end it on the new plan.
After an abandonment the agents have just their old files, so an API cancels it. An API with an old folder does so too, which errs towards fast trip.
On real processes, with one of two relays loaded, both APIs and all agents were put back on their old folders. The waiver was cancelled and the zone set out for fast trip, but the fenced gateways moved nothing.

The number alone proved too little. An abandoned change leaves it to the next, and an API that saw no folder between the two kept a feeder reclosing through a change that loaded none of its relays.
So the waiver also carries a checksum of the new plan and of the modes that it keeps (`TestAWaiverDoesNotPassToTheNextChange`).
Skipping the abandoned number was not chosen: nodes remember their numbers, so a folder that is put back from before the abandonment would count too low.

## Feeders

The roster numbers zones as it does relays. The planner compares two grids place by place in some thirty spots, so an amendment first gives the running grid the next one's places.

The first version refused a feeder that splits or joins parts of the grid. The first one tried did just that, by its tie to another substation.

Removing a feeder at first reloaded 12 to 20 of the 20 or so relays beside it, in four cases of five on six generated feeders. The lost restorations counted as lost modes, which made the planner start afresh,
and their groups failed the proof of the kept settings. Those groups now stay unused, and all five removals load none. Adding each of the five to a plan made without it loads 5 to 17, and where it joins two substations by a tie, some of every feeder.

A removed feeder's record lies in its agents' folders, which no other node may read. Moving it would have needed a new protocol for copies, so its agents stay, with no relays. That costs three idle nodes.

## Measured

On real processes under `serve`, 107 feeders of four DNP3 relays stood in fast trip. One feeder was added on a new machine, a rollout loaded two others, and one was removed.
By the emulators' logs only the two that were loaded moved a relay, and they were back in fast trip at the first look, some 3 s after the last step. Two feeders elsewhere took an order and its cancelling after each of the 12 steps.

The search's operations drew no standing order before. None of ten grids with modes kept one under `add_site`, so one in four now rolls out a plan for the same load.
The search adds and removes no feeder, since its world has a fixed set of nodes. `TestRandomChangesInTheFireSeasonMoveOnlyWhatIsLoaded` does, with the real commands.
