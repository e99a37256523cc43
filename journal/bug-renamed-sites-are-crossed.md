# A new import crossed or doubled renamed sites

**Found by** an independent test of the importer's fixes.

**How it showed.** Of two renamed sites on one bus, the wrong one got the model's new reactance. A renamed site was doubled if the model moved it or its fellow was taken out, and it stayed if the model removed it.

**Cause.** Names were paired by the present bus and by order. A site that was left over passed for one that the user had added.

**Fix.** Two entries are paired only if each fits just the other, by the values that the model has or had. Marks now count each bus's entries, so one that has left both the grid and the model is noticed. Doubt is refused. Sources follow the same rule.

**Cost.** Two more marks for each site and source. Renamed twins on one bus are refused. So is an added site while the grid lacks one of the model's of its kind or on its bus.

**Still open.** A grid of an earlier version has no such count. At its first new import, a renamed site that the model has removed passes for an added one: `TestAnUpgradeKeepsNoRenamedSiteThatTheModelHasRemoved`.

**Test.** `TestARenamedSiteFollowsItsOwnOrIsRefused`, `TestARenamedSiteKeepsItsEditsUnlessItMayBeAnother`.
