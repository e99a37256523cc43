# A change just before midnight left seconds of the record unknown

**Found by** an independent test of the record, with a shifted clock.

**How it showed.** After a change of mode in the last second of a UTC day, up to 5 s before it were `unknown`.

**Cause.** The change's lines say how long the state before it lasted. They went into the new day's file, which had only the state after them.

**Fix.** In the last 15 s of a day the recorder keeps the state as of each write, and begins the next file with that.

**Cost.** None.

**Test.** `TestAChangeJustBeforeMidnightIsKnownAsWellAsAtNoon`.
