# A relay that had died could not be removed

**Found by** an independent test of the operator's tools.

**How it showed.** A relay died while it was bypassed, or in local control. Step 1 of the amendment that removed it was refused for good, since `reinstate` and `release` both need a reading.
After `--unchecked` the log kept the bypass or the choice on the vacant number, where no order could name it. The feeder leased nothing and refused fast trip, with no alarm.

**Cause.** Only holds ended with their equipment, and the check did not know which relay goes.

**Fix.** A leader drops the bypass, the choice and the release of a vacant number. The checks leave out a relay that goes, if the operator answers for it with `--unheard`.

The order of loading is still proven with that relay in service. While it is out, its primary and its backup are outside that proof, as in any bypass.

**Test.** `TestARelayThatHasDiedCanBeRemoved`.

The same test found that a restore from `site/keys` alone forgot which keys were revoked, so that folder now has a copy of the list (`TestACopyOfTheKeysRestoresWhatWasRevoked`).
It also suspected that `amend` did not list a site that only grows, which was so (`TestAnAmendmentListsASiteThatGrows`).
