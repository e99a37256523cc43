# A new import crossed or doubled renamed sites

**Found by** an independent test of the importer's fixes.

**How it showed.** Of two renamed sites on one bus, the wrong one got the model's new reactance. A renamed site was doubled if the model moved it or its fellow was taken out, and it stayed if the model removed it.

**Cause.** Names were paired by the present bus and by order. A site that was left over passed for one that the user had added.

**Fix.** Two entries are paired only if each fits just the other, by the values that the model has or had. Marks now count each bus's entries, so one that has left both the grid and the model is noticed. Doubt is refused. Sources follow the same rule.

**Cost.** Two more marks for each site and source. Renamed twins on one bus are refused. So is an added site while the grid lacks one of the model's of its kind or on its bus.

**Earlier grids** have no such count, so a renamed site that the model had removed still passed for an added one. But its old name leaves marks that neither the grid nor the model accounts for. If there are such marks, the first new import refuses a site or a source of the user's. It can do so needlessly, if both the user and the model have removed something else, or changed several values.

A later test found that such a grid also lost a raised `kva` without a word, if the model renamed the site. Each site that goes is now named, and the import is refused if a smaller one has come to its bus: `TestAnUpgradeLowersNoSiteThatTheModelHasRenamed`.

**Test.** `TestARenamedSiteFollowsItsOwnOrIsRefused`, `TestARenamedSiteKeepsItsEditsUnlessItMayBeAnother`, `TestAnUpgradeKeepsNoRenamedSiteThatTheModelHasRemoved`.
