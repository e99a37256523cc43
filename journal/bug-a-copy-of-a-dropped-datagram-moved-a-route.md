# A copy of a dropped datagram moved a route

**Found by** [the search](the-last-sweeps-failures.md#a-copy-of-a-datagram-that-was-dropped), on seed 1510075501.

**How it showed.** An agent restarted, and could not read a brief datagram from behind NAT, since it had yet to learn the term. A copy from another address was then the newest that it had seen, and moved the route.

**Fix.** For 3 s after a peer's brief datagram could not be read, none of that peer's moves its route. A later copy is too old by its echo. Full datagrams still do, and whatever is repeated goes in full.

**Cost.** A peer that changes its address in those 3 s is followed at its next full datagram.

**Test.** `TestRegressions`, with `copy-reaches-an-agent-that-has-recovered.toml`.
