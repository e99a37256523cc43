# A cut-off agent counted as a spare

**Found by** an independent test of the clients.

**How it showed.** A follower that was cut off from the other agents, but not from the API, stayed `ready` with no notice. Stopping the other follower, as that allowed, left the zone leaderless.

**Cause.** An agent's health was only its own word. No view said whom the leader hears.

**Fix.** The leader's view lists the followers that have answered no heartbeat for 2 s beyond their link's delay. They are `cut_off`, and no spare. This goes by answers, so it sees a cut in either direction.

An independent test of that fix found a follower that answered heartbeats and could not catch up. So one whose log is behind, and has not grown for as long, is `cut_off` too.

**Tests.** `TestAnAgentThatItsLeaderDoesNotHearIsNoSpare` and `TestAnAgentThatCannotCatchUpIsNoSpare`.
