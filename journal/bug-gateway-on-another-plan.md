# A gateway on another plan than its relay's selected groups by number

**Found by** two independent tests of the operator's tools.

**How it showed.** A field machine that was down through a rollout booted, and put relays on fast-trip, island and bridge groups. So did a backup of the deployment from before a rollout.
A gateway that started on a new machine wrote the default under the old one's lease. And a new gateway wrote the new default into a relay that had not been loaded, which the last check then believed.

**Cause.** A starting gateway took any lower group for a lease that its logic had failed to end, and wrote its own default. Nothing remembered which plan was the newer.

**Fix.** A gateway writes nothing until it has heard an agent on its own plan. Each configuration has the count of changes of plan, and a node keeps the highest in its data folder, and does not start on an earlier plan.

**Cost.** If a relay's logic has failed, and its gateway restarts, and it can reach no agent, the relay stays on its leased group until one is heard, as it does while its gateway is dead.

A list of plans left behind would have refused a rollout back to the first plan, and a count for each digest an amendment that undoes the last. So the count is for each zone.

**Tests.** `TestANodeThatHasHeardNoAgentSelectsNoGroup`, `TestANodeRefusesAPlanThatItHasBeenTakenFrom`.
