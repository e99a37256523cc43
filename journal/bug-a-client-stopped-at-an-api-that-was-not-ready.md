# A client stopped at an API that was not ready

**Found by** an independent test of the control room.

**How it showed.** The identity provider was down, and the first API had restarted. `ctl` stopped at its 503, and the fast trip was not given, though the second API would have taken the token.

**Cause.** Any answer of an API counted as final.

**Fix.** After `not_ready`, the client tries each of the others.

**Cost.** None.

**Test.** `TestAnOrderGoesOnToTheNextAPIIfOneCannotCheckItsToken`.
