# A repeated request took feeders off a closed tie's groups

**Found by** an independent test of switching.

**How it showed.** A hand-operated tie was closed, a crew held its feeder, and its node restarted. The same `ctl transfer` was declined, and both feeders went to normal under the closed tie.

**Cause.** A node that did not know its position took any request for word that the tie was open, and that overwrote the logs.

**Fix.** Such a report says that its position is only presumed. A zone that has the switch closed keeps it so, and tells the node, which then counts it as closed. Only a withdrawal opens it.

**What lost.** The node or the API could ask every log first. But with one zone down, the other would then not learn that a section had been opened.

**Left.** Until it is asked for or withdrawn, the restarted node's switch shows as unknown.

**Tests.** `TestARepeatedRequestLeavesTheRelaysOnAClosedSwitchsGroups` and the model `waiting`.
