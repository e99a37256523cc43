# The console dropped a hold's warning that a switch may close

**Found by** an independent test of clients, in a browser.

**How it showed.** A hold's outcome said that a tie "MAY STILL CLOSE". Half a second later it said only "your hold stands", with the tie closed.

**Cause.** The page looked for the answer's unconfirmed names only among relays, found none, and took the failure for mended.

**Fix.** A switch that had not answered stays in the outcome, which stays red.

**Test.** `TestTheConsoleKeepsSayingThatASwitchMayCloseOnAHold`.
