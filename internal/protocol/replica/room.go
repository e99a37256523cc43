package replica

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// HasRoom reports whether a follower has the log, and its loop has clearly more time to spare than this leader's.
// It does not ask for a recent answer, since that may be in the leader's own queue.
func HasRoom(r *Replica, agent int) bool {
	return r.leaderState.followers[agent].Watch.HasRoom() && hasTheLog(r, agent)
}

// Burdened reports whether a follower's loop has so much to do that it had better be given no more.
func Burdened(r *Replica, agent int) bool { return r.leaderState.followers[agent].Watch.Burdened() }

// TryDisk has the state written though it has not changed. A quiet zone's follower would not know that its disk hangs.
func TryDisk(r *Replica) { r.writer.dirty = true }

// CouldRelieveLeader reports whether this follower has made a write since a time, and its loop has clearly more time to spare than its leader's.
func CouldRelieveLeader(r *Replica, since node.Time) bool {
	return r.writer.proved >= since && !r.writer.failing && r.detector.Watch.IsFuller()
}
