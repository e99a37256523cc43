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

The alarm still needs 5 s of fetching, and a busy agent may put its first question off for about 7 s. Raising it from every start would close that gap, but would warn after each sound restart too.
I did not try that, and the manual gives the wait.
