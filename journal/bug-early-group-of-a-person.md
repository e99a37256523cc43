# A person's group was believed before its settings followed

**Found by** an independent test of gateways, with a relay whose group shows 2.5 s early.

**How it showed.** A person put a head on its fast group, and the feeder was shown in fast trip while it still reclosed.

**Cause.** The wait for W was skipped in local control, so that the zone would hear of the person at once.

**Fix.** The node reports the person at once, and then the group as unknown until W has passed.

**Cost.** Such a relay shows as unreadable for W after each choice at its panel.

**Test.** `TestAPersonsGroupThatMayBeAheadOfItsSettingsIsUnknown`.
