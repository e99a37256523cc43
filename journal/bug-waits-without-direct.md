# What a device with no `direct` costs since eb9f02d

**Found by** a reading of the limits and assumptions that had been added since that release.

## Waits that stay

A converter that holds a write answers just like one that has lost it. So a node that goes on sooner in one case does so in both.

| Wait | What comes back without it | Marked test |
|---|---|---|
| A relay's node has a new folder, restarts in mid-move, or reboots as its leader changes. Or its selection is refused | A head is faster than its primaries: `TestANodeThatMayHaveForgottenAHeldMoveWaitsForIt`, `TestAHeldMoveOutlastsBothItsNodesFolderAndItsLeader`, `TestAConvertersRetryLeavesNoHeadOnFastTrip` | `TestANodeWithANewFolderHoldsNoFastTripUp` |
| A move of switchgear does not show, or its node starts in mid-move | A tie closes after a crew's hold: `TestAHeldClosingKeepsItsRelaysAndIsNamedByAHold` | `TestAClosingThatDoesNotShowIsSoonMadeAgain` |
| For 30 s after its node starts, a controller's request does not undo an operator's order | A withdrawn transfer runs again: `TestAHeldRequestDoesNotUndoALaterOrder` | `TestAControllersRequestSoonAfterARestartIsCarriedOut` |
| A limit does not show, or a limited site's node restarts | A site passes its cap: `TestAHeldLimitIsAllowedForAfterARestart` | `TestARestartAtRestKeepsALimitCounted` |

An independent test found that such a request was blamed on a person or a lockout. It now has its own reason: `TestARequestThatMayBeAHeldWriteIsCalledSo`.

The wait after a plain reboot [is gone](bug-reboot-holds-a-fast-trip-up.md). These ways to narrow the others were weighed, and not built:

- A leader could speak for a new folder too. But a node that is cut off can write a fallback, and then only its folder knows.
- A closing could be sent again under the same permits. But the first may have landed and tripped, and a second copy may follow a later opening.
- A site's node could store each rise or request first. Each would then wait for a disk, and an old folder would still lack it.

## Two statements that only became true

eb9f02d depended on both, and did not say so.

**Converters' 30 s, for every device.** eb9f02d gave up on a write to switchgear after `switch_ms`, and to an inverter after its write bound. So it needed far quicker converters:
a closing that was [held for 8 s](bug-held-write-moves-switchgear.md) broke it. Some bound is needed, or one lost write would stop a switch for ever.

**That a relay still works cannot be known on any protocol,** without `alive`, `direct` or a pass. A concentrator's stored answer has the same bytes as the relay's.
eb9f02d believed it, and [showed fast trip for a head that reclosed](leads-of-devices.md). Such a profile now shows `partial` even with no concentrator, which is worse for its users: `TestASoundRelayWithNeitherKeyIsVouchedFor` is marked.
