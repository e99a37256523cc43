# A removed feeder never had `RecordBehind`

**Found by** an independent test of the operator's tools.

**Showed as** a lost record. Three machines were replaced in turn behind slow links, each while no alert stood, and the new agents had a fifth of a removed feeder's record at most.

**Cause.** The metrics listed only the feeders in service, though a removed feeder's agents go on keeping its record.

**Fix.** A removed feeder has the four series of its agents' troubles, under a label such as `F1/removed/0`. Its zone's number keeps it apart from a later feeder of that name.

**Cost.** Four series for each removed feeder. The console and `ctl utility` still list only the feeders in service.

**Test.** `TestARemovedFeedersRecordIsWatched`.
