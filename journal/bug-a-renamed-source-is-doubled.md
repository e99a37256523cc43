# A new import doubled a renamed source

**Found by** an independent test of the importer's fixes.

**How it showed.** A renamed source stood in parallel with the model's, and gave 3599 A for 1799 A. In a newer grid it no longer followed the model. Sites were doubled too.

**Cause.** Sources and sites were known only by name, so a new name passed for one entry taken out and another added.

**Fix.** An entry of the user's is taken for the imported one that is missing from its bus. It is merged under the model's name, and gets its own back at the end.

**Cost.** An import is refused if the grid has a source of the user's and lacks one of the model's, since they may be the same.

**Test.** `TestARenamedSourceOrSiteIsStillTheModels`.
