package replica

// HasRoom reports whether a follower has the log, and its loop has clearly more time to spare than this leader's.
// It does not ask for a recent answer, since that may be in the leader's own queue.
func HasRoom(r *Replica, agent int) bool {
	return r.leaderState.followers[agent].Watch.HasRoom() && hasTheLog(r, agent)
}

// Burdened reports whether a follower's loop has so much to do that it had better be given no more.
func Burdened(r *Replica, agent int) bool { return r.leaderState.followers[agent].Watch.Burdened() }

// CouldRelieveLeader reports whether this follower's loop has clearly more time to spare than its leader's.
func CouldRelieveLeader(r *Replica) bool { return r.detector.Watch.IsFuller() }
