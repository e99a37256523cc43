# A waiting request outlasted a hold that its node never heard of

**Found by** an independent test of the core.

**How it showed.** A transfer timed out, and its node was cut off. A crew's hold came and went. When the link returned, the switchgear closed the tie by itself. With the link up, the hold ends the request.

**Cause.** The zone declined by its present holds, and only the node made a refusal last.

**Fix.** The number in each grant is that of the newest hold, released or not. A node that sees it rise stops a request as it does a withdrawal. A node that has just started goes only by holds that stand.

**Test.** `TestAHoldThatCameAndWentUnheardStopsAWaitingRequest`. The model `waiting` has no release.
