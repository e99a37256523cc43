# `RecordBehind` ended before a new agent had the older days

**Found by** an independent test of the core, as a lead from reading.

**Showed as** no alert while a new agent still lacked a file that only copies held. The manual lets the next disk be replaced then.

**Cause.** The walk through others' copies waits for the originals, 10 s at a time, and counted as behind only after 5 s of its own fetching.

**Fix.** A first walk that has had to wait counts as behind until it ends.

**Cost.** If its peer dies meanwhile, the alert lasts until that is back.

**Test.** `TestANewAgentIsBehindUntilItHasWhatNoOriginalHas`, in virtual time only.

## A copy that is set aside in mid-walk

A recorded run on crowded cores had one agent dead, put a second back on an old disk, and wiped the third 7 s later. In five of six runs some feeder lost 12 to 39 s of its record,
and its history said `unknown`. In the one that I traced, `RecordBehind` had not been raised.

The agent on the old disk fetches its own record from a peer's copy. That peer soon finds that the original differs, and sets the copy aside for an empty one.
The walk took the file to have gone, ended, and began again only after 10 s, with no alarm meanwhile. It now lists the day again (`TestACopyThatIsSetAsideForAnEmptyOneIsFetchedInTheSameWalk`).

## The alert began late

The alert needed 5 s of fetching. Before that came up to 2 s of jitter and 5 s of giving way to a busy loop, and after it up to 2 s until the agent's next report. The manual had people wait 15 s.
Even on an idle machine, a zone showed every agent ready and no alert while a new one had none of the record.

| Option | Result |
|---|---|
| Ask the first question at once | Not built. A machine's agents would all copy together, in the burst that follows their start |
| Raise it at every start | Not built. Each sound restart and each first deployment would warn, with two events for every agent |
| **Raise it until the first comparison ends: at once on a lost disk, and otherwise within 5 s of the start** | Built. It does not depend on the copier having run |

A disk that is old without showing it gets the 5 s, and so does a zone that has just been begun, which an agent cannot tell from a first deployment.
The cost is a warning after a sound restart, if the machine is too busy to compare in that time or no other agent answers.

The tests are `TestAnAgentOnANewDiskIsNeverShownAsSoundWithoutTheRecord` and `TestAnAgentThatHasYetToCompareItsRecordSaysSoWithinFiveSeconds`. The second holds the copier up with cut links, and not with a busy loop.

## An old disk had no alert for 5 s

`TestNoRecordIsLostWhereADeadAnOldAndAnEmptyDiskMeet` repeats the recorded run in virtual time, on a slow link, and wipes the third disk as soon as no alert stands.
It lost the record in the first 5 s after the old disk's start. An agent that restarted in mid-copy had the same gap.

A restarted agent now says at once that it has yet to compare its record. It counts as behind in the metrics and for `can-stop`, which waits for it.
Events and warnings still begin only after the 5 s, so a sound restart makes none. The cost is that `can-stop` can take 2 s longer just after a restart.
