# A hold missed a held closing after the loss of a folder and a log

**Found by** a review of [the fix for held closings](bug-held-write-moves-switchgear.md).

**How it showed.** A converter held a closing, and a person put the switches back. The node lost its folder, and the zone its log. A hold then named no switch, though the tie could still close.

**Cause.** A node that finds its switchgear at home goes by its folder, or by a zone that still serves it.

**Fix.** A grant says whether the zone has ever lost a log. To a node with an empty folder, that counts as being served. `models/closing` already has that wait.

**Cost.** Without `direct`, such a node closes nothing for 30 s, and its zone may take that long to find its mode.
The mode shows as unknown meanwhile, so a fast trip waits too. `TestANewLogSoonFindsItsModeBesideANewSwitchNode` is expected to fail, and `TestANewLogWaitsOnlyWhileAClosingMayBeHeld` bounds the wait.

**Left.** If every node of the zone forgets too, that is a first deployment, and nothing waits.

**Test.** `TestAHeldClosingIsNamedThoughItsFolderAndTheLogAreLost`.
