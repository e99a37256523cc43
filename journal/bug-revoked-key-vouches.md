# A revoked key could sign the record for ever

**Found by** a reading of the manual's limits against the promises.

**How it showed.** A file for any later day passed as sound if it was signed with an agent's revoked key.

**Cause.** Old keys must go on vouching for their own days, and nothing knew when those had ended.

**Fix.** `site` notes when it revokes or retires an agent's key, and tells the zone's agents in their configurations. The record's own folder would not do, since a forger can write it. It has a copy for those who read the folders with no agent, and any one folder's copy counts.
Only the command that revokes a key dates it. A key that is found in the list with no date, as those that eb9f02d revoked are, vouches for no day.
At first such a key was given the time at which it was found. That let it sign a false record for any day up to the upgrade.
Lines count as unsigned if their file began over a day later, which leaves time to reload every machine.

**Left.** Whoever has a key can still forge the days on which it was valid, and only another agent's copy shows that. A date that 4cca65ba has already given to such a key cannot be told from a true one, so the changelog says how to remove it.

**Cost.** About 100 bytes for each such key. If the clock of the machine with `site` is days behind, those days count as unsigned until `endings` in `deployment.json` is mended.

**Tests.** `TestARevokedKeyVouchesForNoLaterDay`, `TestOnlyAKeyThatIsRevokedNowIsDatedNow`, `TestAKeyThatWasRevokedWithNoDateVouchesForNoDay` and `TestAgentsAreToldWhenTheirZonesKeysEnded`.
