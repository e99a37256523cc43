package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// dates keeps an agent's ledger.Dates. Every vote brings its giver's.
type dates ledger.Dates

// datesAtRecovery begins them. An agent that has been waiting for its zone to be begun has followed nobody meanwhile.
func datesAtRecovery(r *Replica, now node.Time) dates {
	d := dates{Arrived: now, Recovered: now, Unled: node.Never}
	if log := r.log.durable(); r.promise.awaits(log) && log.LastIndex() == log.State.Began {
		d.Unled = r.recovery.started
	}
	return d
}

// stored follows a change of the log.
func (d *dates) stored(now node.Time, m *pb.Message) {
	hasData := func(e *pb.Entry) bool { return len(e.GetData()) > 0 }
	if slices.ContainsFunc(m.GetEntries(), hasData) || !raft.IsEmptySnap(m.GetSnapshot()) {
		d.Arrived, d.Unled = now, node.Never
	}
}

// tell completes what the others are told in an election.
func (d *dates) tell(now node.Time, led *wire.Led) {
	led.RecoveredAgo, led.UnledFor = max(0, now-d.Recovered), max(0, now-d.Unled)
}

// hearOf takes in what another agent has told.
func (d *dates) hearOf(from *link.Message, led *wire.Led) {
	if led != nil {
		d.Recovered = max(d.Recovered, from.Arrived-node.AtLeast(led.RecoveredAgo))
		d.Unled = max(d.Unled, from.Arrived-node.AtLeast(led.UnledFor))
	}
}

// Dates are those of Head, as this agent is elected.
func (r *Replica) Dates() ledger.Dates { return ledger.Dates(r.dates) }
