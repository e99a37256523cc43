# A lone node that knew a higher log stayed silent

**Found by** a test of the fix for [`begin` on a wrong clock](bug-begin-and-clocks.md).

**Showed as** one relay that never followed a zone which had been begun too low without it, once the founder had restarted.

**Cause.** Only a canvass asked such a node what it knew, and that needs a fifth of the relays or sites to be silent.

**Fix.** A leader takes any node that has not followed it for 2 s as a witness that is yet to be heard. The canvass has no part in it now.

**Cost.** A datagram each second to a dead node. One node that knows a higher log sends the whole zone back to be begun, as it did while the founder lived.

**Test.** `TestALoneNodeShowsThatALogWasBegunTooLowThoughItsFounderHasRestarted`. On real processes the node's stored term was raised in its file, in place of a wrong clock.
