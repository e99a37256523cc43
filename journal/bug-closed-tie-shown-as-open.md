# A closed tie was drawn as open, or listed as home

**Found by** two independent tests.

**The console.** Beside a hold, a silent relay or an outage, a hand-operated tie's node gives no leave to close, and so no position. The console took that for a request that was not in force, and drew the feeder on its own busbar.
An operator could conclude that opening the head made the line dead. The API now works out each switch's `route` from the zone's own word, and the console draws that. The tie's node can only turn it into "not known".
A feeder with no leader now has every route unknown, where the console used to ask each tie.

**`ctl ties`.** A new log carries a switch's last status over, but not its position, whose zero value is `home`. After a restore, a closed tie was listed as home, and `ctl positions` took that list.
A position that was lost is now `away` if the status is a connected one, and otherwise empty. So is that of a switch which only counts as open.

Tests: `TestAClosedTieIsDrawnClosedBesideAHold`, in a browser, and `TestANewLogGivesAClosedTieNoOtherLastPosition`.
