# A node repeats a move to normal after a hold

**Found by** an independent test. Behind a front end, the head's move to normal failed, and a crew then held the feeder. 26 s later its node sent that move again, and the head reclosed.

**Cause.** A node repeated a move that did not show for as long as any grant had come lately. It never asked whether the zone still wanted it.

**Fix.** A grant says whether the zone is restoring reclosing at that relay. A node repeats a move that was granted so only while its newest grant says the same, and the leader
sends a grant at once when that ends. Behind a front end, only a move for fire is repeated after the first 5 s. Any other runs out, and the zone decides anew.

| Option that lost | Why |
|---|---|
| Repeat only what the newest grant names | A doubted relay's grants name no group, so repeats towards fast trip would stop too |
| Stop once the newest grant is for fire | A hold can keep a mode of the utility's own, and a tie's return would stall. Brief grants also lacked that flag, and now have it |

**Cost.** A failed move to normal behind a front end is tried again after 30 s and the lag, and not 30 s.

**Found in the first fix,** by an independent test. A relay with none of the three keys is believed only once a move shows, so it stayed in doubt, and its feeder never reached fast trip.
Once the move can no longer land, its node now selects the group that it had, and believes it again if that is accepted. Test: `TestAMoveThatIsCalledOffIsUndoneOnceItCannotLand`.

**Test.** `TestNoMoveToNormalIsRepeatedOnceTheZoneNoLongerWantsIt`, and the model `tags`.
