# A new leader renewed a lease that its relay had overstayed

**Found by** an independent test of the devices, on real processes.

**Showed as** a relay with dead logic that sat on its leased group for 12 s while its gateway was down, and kept its pass, if its leader had restarted too.

**Cause.** Only a leader knows how old a lease is, and a new one must assume that its predecessor granted one in its last instant. Even an old leader overlooked a miss of less than a lease and a stagger.

| Option | Result |
|---|---|
| Store the time of each renewal | A write to flash several times a second, on a clock that may step |
| Revoke whenever the leader cannot tell | Every upgrade of a substation would cost passes |
| **Neither renew nor move the relay until its own timer has ended the lease** | Chosen, unless the leader knows that the timer was still running. The node then sees the logic work or fail |

**Cost.** A gateway that restarts along with its leader loses its lease once, and its relay's next move waits for up to T.

**Tests.** `TestAFallbackThatIsMissedRevokesThePassThoughTheLeaderIsNew`, `TestASoundRelayThatRestartsWithItsLeaderKeepsItsPass`.
