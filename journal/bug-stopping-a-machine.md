# Three faults in stopping a machine

## `can-stop` said yes just before a fast trip

It looked only for a change of mode that was under way. With an order saved for 10 s later it said "it is safe", and the order was then unmet.
It now refuses to stop a gateway of a feeder with an order that is unmet, or starts within an hour. An order's end does not count, since a late end only keeps the safer mode.
Refusing every stop of a gateway was rejected: no field machine could be rebooted.

## `agents_ready` counted a dead machine

A second after a kill it still said 3. The API asks followers every 1.2 s, and gave them 4 s. A leader gave them 2 s, counted afresh after an election.

| Option | Why not |
|---|---|
| Ask followers more often | Telling a loss from a death within a second takes several questions, so it multiplies an idle API's work |
| Shorten the leader's 2 s | Events and the census rest on that, and would flicker under loss |

The leader's view now also lists the followers that have not answered it for 800 ms, which is five heartbeats. An agent is shown as ready only if its leader or the API has heard it within that time.
That costs a byte in each view. Under heavy loss the count can dip for a moment, which errs on the safe side. The alerts wait longer than that.

## A leader that was removed took up to 7 s of its record

A leader marks how far its record reaches every 5 s, and the others copy that every 2 s. On a clean stop it wrote a last mark, but only to its own disk.
The next leader vouches for the relays' groups, but not for the mode or the holds.

It now writes a mark, urges the others to copy, and stops once one of them has all of it, or after a second. It leads meanwhile, so only those few milliseconds are missing from the copies.
Waiting for the usual round would have lost the 2 s of that wait. Handing the leadership over first would lose nothing, but needs a new rule in the protocol.

The first version also urged agents that had just started. The leader then went in the middle of their first comparison, and `RecordBehind` stood until it came back: 1 of 16 runs of `TestOneDeadMachineGivesOneNoticeThatNamesIt`. Such agents now take no part.

**Tests.** `TestCanStopKeepsTheGatewaysOfAnOrderThatIsDueWithinAnHour`, `TestCanStopKeepsTheGatewaysOfAnOrderThatIsUnmet`, `TestAnAgentThatStoppedASecondAgoIsNotReady` and `TestALeaderThatIsStoppedForGoodLeavesItsRecordBehind`.
