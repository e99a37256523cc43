# An open tie was drawn as unknown while it waited for its supplier

**Found by** a test of the console in a browser.

**Cause.** A tie's route was unknown as soon as its own feeder had given leave to close.

**Fix.** It needs the leave of all its feeders, so it stays open while a recent view of any withholds that.

Test: `TestAFeederNamesTheOtherFeedersRelayThatATieWaitsFor`.
