# One overtaken datagram left a restarting inverter counted at its cap

**How it showed.** Seeds 110112026 and 110119026 broke P1, each for 5 ms and by 1 A. In both, inverters were out of reach for 3 s, and came back with no limit.

**Cause.** After 2 s a site's node tells its zones to count it at nameplate. It said that once, and again only a second later.
In a trace of the second seed, a later datagram overtook that report, so the leader dropped it as old. A loss would do the same.

**Wrong guess.** We suspected the change that acknowledges a fall and its cap in one answer. Both cases fail before it too.

**Fix.** The first repeat comes after the link's patience, and the gap then doubles up to a second. The cases are `inverters-restart.toml` and `recanting-is-overtaken.toml`.

**What is left.** A node that is cut off as well can tell nobody, however often it repeats.
