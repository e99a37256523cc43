# The console took switchgear for a switch that is worked by hand

**Found by** an independent test of clients.

**How it showed.** If the gateway was silent as the dialog opened, the outcome was "its tie may close" when the gateway had closed it.

**Cause.** No answer was taken for "no switchgear", and the outcome used the same guess.

**Fix.** The dialog says that it is not known, and the outcome goes by the order's own answer.

**Test.** `TestTheConsoleDoesNotTakeASilentGatewayForNoSwitchgear`.
