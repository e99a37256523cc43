# Slow switchgear took an order from a lockout

**Found by** an independent test of the core, as a lead.

**How it showed.** With readings that take 0.9 s, an order that was given 2.5 s before `local` went off, and was held up, still counted.

**Cause.** An order that follows `local` off at once must count, so the node allows for four readings before the one that shows it off.

**Fix.** That allowance now stops at the last reading that showed `local` on, less 250 ms for the order's own date.

**Test.** `TestSlowSwitchgearTakesNoOrderFromWhenItWasReadToBeLockedOut`. **Cost.** None.
