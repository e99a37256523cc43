# An inverter that can be read but not written

**The problem** stood in the docs as a limit. Some inverters restart their revert timer on any request, and the gateway assumes so by default. If such a one stopped taking
writes, the gateway's polls and retries kept its limit in force for ever, coordinator or none. That is P6 broken by the product's own reads.

| Option | Freed, without a coordinator | Why not |
|---|---|---|
| Go silent when the promise ends | After up to 28 s | The timer starts again at the last read |
| Go silent after three failures, until the timer has run out | After 15 s | Failures that pass in a second would cost 15 s of blindness, with the zones running |
| **After three failures, one try for each renewal** | After 15 s | Chosen. A site whose writes work again is back at the next renewal, in about 3 s |

Only the last was built. Silence is always safe, since the node promises nothing that its death would break. While the zones run the limit stays, and `SiteUnbound` says so.

**The chosen option misses by up to 0.5 s.** The audit of 5c864df found one such inverter freed at 15.1 s. At five requests a second, the tries and reconnections after the last renewal take
1.7 to 2.1 s, and the timer has 1.6 s to spare. Two earlier runs had held, by the timing of the last renewal. Not yet tried: a revert time 2 s shorter for these inverters, or no read-back and no new connection after a failed try.
