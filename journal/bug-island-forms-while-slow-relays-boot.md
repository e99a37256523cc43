# An island is not followed for 3 s after its slow relays boot

This is open. The last search of the round found it, with seed 990046428. No fix was tried, for lack of time.

**How it showed.** Five relays with a write bound of 5 s lose power in mid-move at 5 s. An island forms by itself at 10 s, and is withdrawn at 10.4 s. The relays are up at 12 s, but the leader learns their groups only from 15 to 16 s. The island stays formed on the wrong groups until 15.1 s.

**Cause.** Not confirmed. Their nodes seem to wait out a write that may still land, for longer than the checker's `mayWaitOut` allows. We did not establish whether that wait is needed.

**A possible remedy.** End that wait once the relay is known to have restarted. That is a new rule.

`TestAnIslandIsFollowedSoonAfterItsSlowRelaysHaveBooted` is expected to fail.
