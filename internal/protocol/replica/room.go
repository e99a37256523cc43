package replica

// HasRoom reports whether a follower's loop has clearly more time to spare than this leader's.
func (r *Replica) HasRoom(agent int) bool { return r.leaderState.followers[agent].Watch.HasRoom() }

// Burdened reports whether a follower's loop has so much to do that it had better be given no more.
func (r *Replica) Burdened(agent int) bool { return r.leaderState.followers[agent].Watch.Burdened() }
