# The API listed a lost hold as standing

**Found by** an independent test of the core.

**Showed as** a `live` zone that listed one crew's hold, and leased its relays, after its disks were put back and another crew placed a hold.

**Cause.** The API knew a log's holds by their count, and the second order took that back to where it had been.

**Fix.** Each view has a digest of the holds in force. If the API's copy differs, it fetches them again, names those that are lost, and holds the zone.

A status that is not known was also shown as `false` and 0, against the manual. It is `null` (`TestAStatusThatIsNotKnownIsNull`).
And an identity that came with a reload reached the disk only after a restart (`TestAnIdentityThatComesWithAReloadGoesOnTheDisk`).

A site's hold that was repeated after it had gone to only one zone got another id in the rest (`TestARepeatedHoldHasOneIDThoughItWasSentToOnlyOneOfItsZones`).

A lost removal of a pass was [mended later](bug-pass-comes-back.md).

**Test.** `TestALogThatWasPutBackAndHasCountedAsFarAgainIsSeen`.
