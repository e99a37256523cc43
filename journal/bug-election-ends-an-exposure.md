# An election ended an exposure's alarm

**Found by** an independent test of the core.

**How it showed.** A switch was closed at home by hand, while a silent relay kept its group for the other position. The alarm ended when the switch's node stopped and the leader changed.

**Cause.** Home counted only if the present leader had heard it, since it is also the position of a switch that nobody has heard.

**Fix.** It counts too if the log has a status of that switch.

**Test.** `TestAnElectionEndsNoExposure`.
