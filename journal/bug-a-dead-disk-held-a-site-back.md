# Restarts on a dead disk held a site back

**Found by** an independent test.

**How it showed.** No agent ran, the field's disk gave EIO, and its server restarted every 6 s. A site with no device still had limit 0 after 40 s.

**Cause.** Each life must assume that the last made a promise as it died, unless it reads [that one's abstention](bug-restarting-site.md). That was only on the disk.

**Fix.** The node writes the same three facts beside its process's socket, which the units put under `/run`. They are about one boot's clock, so they need to last no longer than that folder does.
Each stored statement is true for ever, so a life takes whichever of the two ends its wait sooner, and `models/abstain` covers both as copies. With no store at all, nothing tells two lives apart.

**Cost.** A small file, written once a second while the node abstains. With a process for each node, the unit now keeps its runtime folder across restarts.
A process that has no socket, or has it on the dead disk, is as before.

**Test.** `TestASiteWhoseNodeKeepsRestartingOnADeadDiskIsFreedWithoutACoordinator`, which now gives the node that second memory.
