package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// dates lets a new leader count a wait that is in the log from before its election. Each is no earlier than the truth.
type dates struct {
	// arrived is when the log got its last entry that is not empty.
	arrived node.Time
	// recovered is when this agent last recovered, or any that it has heard in an election.
	recovered node.Time
}

// stored follows a change of the log.
func (d *dates) stored(now node.Time, m *pb.Message) {
	hasData := func(e *pb.Entry) bool { return len(e.GetData()) > 0 }
	if slices.ContainsFunc(m.GetEntries(), hasData) || !raft.IsEmptySnap(m.GetSnapshot()) {
		d.arrived = now
	}
}

// hearOf takes in what another agent has told in an election.
func (d *dates) hearOf(from *link.Message, led *wire.Led) {
	if led != nil {
		d.recovered = max(d.recovered, from.Arrived-node.AtLeast(led.RecoveredAgo))
	}
}

// HeadDates returns a time by which the last entry of Head had been proposed, and one by which this agent and its voters had recovered.
func (r *Replica) HeadDates() (arrived, recovered node.Time) {
	return r.dates.arrived, r.dates.recovered
}
