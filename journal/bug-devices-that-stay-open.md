# Bugs of devices that stay open, and why

Each has a test that is expected to fail.

## A disk that mends brings a pass back

The node revokes its pass while it is cut off, its disk takes no write, and it is killed. The disk, the logs and the relay are then exactly as they are after a plain crash with a sound relay.
So a next life that refuses this pass must refuse one after every crash, and a crew would have to commission the relay again. `TestAnUnstoredRevocationLeavesAllAsAPlainCrashDoes` compares the two runs.
A mark that is stored with each lease, and voids the pass of a life that finds it, was tried. The marked test passed, and `TestASoundRelayThatRestartsWithItsLeaderKeepsItsPass` and two others failed.
The node revokes the pass again at the first fallback that it has to make itself. `TestADiskThatMendsOverARestartBringsNoPassBack`.

## A sleeping inverter is unknown all night

A logger that loses its inverter at dusk serves the same registers as one whose inverter sleeps, and goes on serving them at noon. To believe the second is to show the first as off while it generates.
Believing still registers that show it off the grid was tried. The marked test passed, and `TestALoggersRegistersAreBelievedOnlyWhileTheyChange` failed: both serve such registers, and need opposite answers.
A site that is only read may not be written, and SunSpec's measurements have no time. So the node takes the side that costs only gain, and `direct` ends that. `TestASleepingInverterBehindALoggerStaysKnown`.

## Twins of an earlier plan share a stamp

Two relays that hold the same settings and stamp give the same answer to every request. Only a new stamp in one of them tells them apart, and that takes a crew's visit.
Giving twins new stamps in `plan --after` was tried, and passes the marked test. It does nothing for a running plan, and was not kept, since it would force a visit to over half of a generated utility's relays, with their feeders out of fast trip meanwhile. A plan that is made afresh has them. `TestTwinsOfAnEarlierPlanAreToldApart`.

## A frozen store denies a move that seemed to fail

With neither `alive` nor `direct`, a relay that truly refuses looks just like one whose converter's repeat was refused before its store froze with good flags.
Never believing the old group was tried. A change could then not be called off at any such relay that refuses writes, which takes one fault where this takes two: `TestAChangeThatAnUnvouchedRelayRefusesCanBeCalledOff` failed.
Writing the old group back settles nothing while writes are refused. It would help once they are taken, but needs a certificate for a node that has not answered, and was not built.
`TestAFrozenStoreWithGoodFlagsDeniesNoMoveThatSeemedToFail`.

## A lease outlasts a site's restart

Counting on a limit for only 7 s from the site's last word was tried, with a question every 750 ms. A lease and its fallback delay reach 6.02 s ahead in the protocol's tests, and the zone starts to withdraw 0.5 s before that.
So a site lapsed 0.4 s after each answer, and no limit was ever counted on. It would take some ten times the messages, and any lost one would end a feeder's leases.
Shorter leases need new settings in every relay. The manual now asks for 12 s, which outlasts any limit lease. That does not mend a site that was checked for 7 s. `TestNoLeaseOutlastsTheRestartOfASiteThatLostPower`.

## An owner's limit just after the lowest yet

Until a limit has once read back, another value may be the inverter's own version of it. To stop its timer could limit the site for good, so the node warns, and leaves it to end.
The limits that have read back are [now stored](bug-inverter-habits-forgotten.md), so only the first write of a lower one is left. An inverter that goes no lower than the owner's value then shows the same registers. `TestAnOwnersLimitJustAfterTheLowestYetLasts`.
