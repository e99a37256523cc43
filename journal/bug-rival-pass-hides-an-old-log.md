# Another API's pass hid one that old disks had brought back

**Found by** a review of the fixes for forgotten passes.

**How it showed.** A zone's disks were put back, with a pass that had since been revoked. An API did not notice, because another API had logged some other relay's pass meanwhile.

**Cause.** A view dated only the other APIs' last order about any pass, so that one order explained every pass.

**Fix.** A view dates it for each relay.

**Cost.** A view has a byte more for each relay that has a pass, or about five if another API gave it.

**Test.** `TestAPassThatComesBackIsSeenThoughAnotherAPIHasLoggedOne`.
