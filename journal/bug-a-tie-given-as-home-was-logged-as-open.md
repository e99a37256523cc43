# A tie that had been given as at home was logged as open

**Found by** CI. `TestOneListGivesTheTiesTheirPositionsAfterARestart` failed in 23 of 73 runs, and in none of 76 at 81497b17.

**The cause.** A tie's node that is told of its normal position passes through open, until its feeders permit it to be at home. The API answered as soon as the status was saved.
If the node restarted in the few milliseconds between, the log kept open, and the next list was refused for that tie. That is on the safe side. The gap was old, and the epoch that now logs each withdrawal made it wide enough to meet.

**The fix.** The API waits up to 0.5 s more for home. It does not where a feeder has yet to find its mode, since that needs the ties that come later in the list. The test is unchanged, and then passed 242 of 242 runs.

**What is left.** If the permit takes longer, the answer still comes first, and says that the tie is open.
