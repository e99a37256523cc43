# A held write moved switchgear with no permit

**Found by** an independent test of gateways, with a converter that held one write.

**How it showed.** A closing was held for 8 s. A crew's hold was confirmed meanwhile, the relays went back, and then the tie closed.
A held pulse on `ask` ran a transfer again after it had been withdrawn.

**Cause.** Only relays waited for a held write. A switch's node waited `switch_ms`, and its driver dropped the word that there was no fence.

**Fix.** Both now use `device.Held`. A switch keeps one for each of its five writes. Only `direct` is a fence, since nothing tests the select of switchgear.

- While a held move could change the position, the node says nothing to its zones. They already keep a silent switch's permits, and a hold already names it.
- It makes no move meanwhile, but to open from away.
- A change of the request that a held write could explain is an order only if an operator's order is waiting for it. No order that it could undo is confirmed.
- A starting node assumes held writes unless it finds the switch at rest, so no write waits for the disk. Its memory only adds to that, as for a profile that has gained `direct`.

**Cost.** Without `direct`, a move that is lost or refused is tried again after 30 s. A sound move costs nothing.

Switchgear that is found at home, and not asked away, may have been put back by a person under a held closing. Its zone is then still serving it, and says so in its first grant.
Only then does the node wait, so an ordinary start holds no restoration up. `TestAHeldClosingIsNamedThoughItsSwitchIsFoundAtRestWithNoFolder` shows that.

**Left.** With a lost folder, a held request can undo an order that was never confirmed, until that is given again.

**Tests.** `TestAHeldClosingKeepsItsRelaysAndIsNamedByAHold`, `TestAHeldRequestDoesNotUndoALaterOrder`, `TestAHeldMoveThatLandsFinishesItsOrder`, `TestATieOpensThoughAWriteIsHeld`, and `models/closing`.

A second independent test found that a held withdrawal still counted after a hold: `TestAHeldWithdrawalDoesNotOutlastAHold`.
