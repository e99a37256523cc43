# A revoked key could sign the record for ever

**Found by** a reading of the manual's limits against the promises.

**How it showed.** A file for any later day passed as sound if it was signed with an agent's revoked key.

**Cause.** Old keys must go on vouching for their own days, and nothing knew when those had ended.

**Fix.** `site` notes when it revokes or retires an agent's key, and tells the zone's agents in their configurations. The record's own folder would not do, since a forger can write it. It has a copy for those who read the folders with no agent, and any one folder's copy counts.
Every listed key that has no date gets one whenever `site` is written. That covers those which eb9f02d revoked, and those which `site` had lost.
Lines count as unsigned if their file began over a day later, which leaves time to reload every machine.

**Left.** Whoever has a key can still forge the days on which it was valid, and only another agent's copy shows that. eb9f02d kept no time for the keys that it revoked, so the upgrade's is the earliest that can be known.

**Cost.** About 100 bytes for each such key. If the clock of the machine with `site` is days behind, those days count as unsigned until `endings` in `deployment.json` is mended.

**Tests.** `TestARevokedKeyVouchesForNoLaterDay`, `TestARevokedKeyWithNoDateGetsOne` and `TestAgentsAreToldWhenTheirZonesKeysEnded`.
