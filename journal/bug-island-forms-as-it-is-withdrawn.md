# An island that forms as its request is withdrawn returns a second late

This is a stated limit. It costs time, and the relays are on the island's groups meanwhile.

**How it showed.** Seed 110028603 broke P4's 500 ms, for 2 of 45 moves. In the shrunk case an island that had been asked for formed by itself, and its request was withdrawn 0.5 ms later. Its switch opened after 1.01 s.

**Cause.** One reading showed both changes: away, with the request off. A controller that goes away by itself has a second to set its request, so the node waits that long before it undoes the move.

| Option | Why not |
|---|---|
| Do not wait if the reading before had the request on | A withdrawal followed by the island's forming reads the same. The node would then undo an island that is needed, against rule 3 of `docs/switchgear.md` |
| Move the relays back meanwhile | The island is still formed |
| Time the moves from the end of that second | P4 names no such wait, so the promise would be weaker |

No rule can serve both. For that second the node reads the same whether the island formed and was then withdrawn, or was withdrawn and then formed because the grid failed.
In the first case its switch must open within 500 ms, and in the second it must not. Only a shorter time for the controller would close the gap, and installed ones have been promised a second.

None was built. A controller that set its request in the same scan as its move would need no wait, but we do not ask that of it.
So P4 now names that second. The checker still times it, and `TestAnIslandThatFormsAsItIsWithdrawnReturnsASecondLater` requires that nothing else is wrong.
