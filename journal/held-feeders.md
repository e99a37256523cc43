# A held feeder keeps its fast trip, however that ends

**Problem.** A timed end waited for a crew's hold. A cancelling, an order for `normal`, a waiver and SCADA's latch off did not, and their answers did not name the hold.
With a hold on one recloser, `ctl cancel` exited with 0 and put every relay back on a group that recloses. The manual said so in bold, which protected nobody.

| Option | Why it lost |
|---|---|
| Refuse the order on a held feeder | The other feeders of a list must still end it. A cancelling is also passed on by APIs, with nobody there to be refused |
| Leave the order standing there, as a timed end did | An order with no id has no note that could stand. A cancelled note that stands again also breaks the merging of logs, by which any API knows what a zone is owed |
| Extend `callBack` to cancellings | It searched the book for an order to revive, and had already needed three rules and a count in the log. It could not serve an order for `normal` either |
| Put the override in the cancelling's note | It would be passed on hours later, and override holds that the supervisor never saw |

**Chosen.** The rule is about the mode, and not about orders. The log remembers the mode that is being left (`Left`), and while a hold stands the leader is bound for it (`Kept`).
`callBack`, `endedByTheClock` and the log's `Diverted` went. Orders are logged and merged as before.

- A timed order that guards a crew still does not lapse until the release. That no longer decides whether the feeder recloses. It keeps the [last call](bug-order-never-ends-after-a-gap.md) for missed orders just before reclosing returns.
- The override is a second, small order, which the API sends once the first is logged. It costs one more epoch. It counts as a release of every hold, so the rules for late and repeated orders cover it unchanged.
  A first version sent it only to zones that were kept. A zone that another order kept in fast trip then did not know its key, and a repeat could have acted later. So every held zone gets it.
  Those rules missed a hold through the same API, so an override that a proxy had held up passed it. The API now notes when it first heard of each deed, and refuses an override whose ticket is older than that for any hold.
  A mark at the API's gate lost: it dates a hold by its arrival, which can be long before anyone can see it, and the gate does not know a cancelling's feeders.
- `lost-log` counts as a hold, since it stands for the holds that may have been lost. Five tests had cancelled under it. Only a mode that a supervisor names in `begin` passes it, or no such statement could ever be followed.
  At first any order passed it that came while the mode was unknown. With one relay's node down, an operator's `normal` or SCADA's latch off then restored reclosing, and the checker excused every new log.
  The log now says which it was (`ByBegin`), so that an election changes nothing. Refusing such orders lost, since SCADA does not repeat a latch off, and the feeder would stay in fast trip after the release.
- The API shows the mode that the orders come to as `ordered_mode`. If SCADA's `ordered` stayed on after a latch off, nobody would latch on again when the risk came back, and the release would then end the fast trip.
- A grant that has left cannot be called back. A hold on one relay was confirmed at once, and the head began to reclose up to 1.7 s later, on 11 of 16 feeders whose relays answered in 700 ms.
  So while the mode is kept, or its change is open, the answer waits for every relay, as it does for a hold on the feeder. The open change counts too, since a new order for fast trip also turns a feeder round.
- A fast trip of an old plan that moves no relay restores nothing, so no hold keeps it.

**What is left.** The record's `ordered_mode` names the kept mode until the release, as it did at a timed end. A feeder that cannot turn round, because a relay that its fast trip needs has been bypassed, goes on to normal.

**Tests.** Those of `protocol/crews_test.go` and `systemtest/orders/crews_test.go`, the model `callback`, `TestADayOfOrders`, and the audit's `hold keeps fast trip`.
