package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lossyTries is how many more tries a leader has that makes way, since its links to the others may be bad too.
const lossyTries = 30

// handover is a leader's try at having an heir elected. Its term ends by until, whatever comes of that.
type handover struct {
	heir  node.ID
	until node.Time
}

// ResignIfUnfit ends the term of a leader that is only in the way: it cannot hear a majority,
// or it cannot write. Any agent whose log has turned out to be old leaves it.
func (r *Replica) ResignIfUnfit(now node.Time) {
	r.HearBeats(now)
	r.heedWitnesses(now)
	w := &r.writer
	w.stuck = w.writing && now-w.started > w.patience(now)
	switch {
	case r.role == handingOver && now >= r.leaderState.handover.until, r.Leads() && r.leaderState.hasLostMajority(now, r.RoundTrip(), r.member):
		r.startRaft(now) // Raft has no call to step down without an heir, but it starts as a follower
	case r.Leads() && hasUnfitDisk(r, now) && len(r.others) > 0:
		r.cfg.Outside.Emit(node.Resigned{Reason: "its disk fails, or lags the others'"})
		r.handOver(now, r.leaderState.furthestFollower(r.raft.Status(), r.others))
	}
}

func (g *leaderState) hasLostMajority(now node.Time, trip time.Duration, member *beat.Member) bool {
	overdue := now - max(g.elected, g.confirmed) - 3*heartbeat - 9*trip/2
	return overdue > 0 && overdue > g.stretch(member)
}

// furthestFollower is the one that has most of the log and, of those, the last that was heard.
func (g *leaderState) furthestFollower(status raft.Status, others []node.ID) node.ID {
	progress := status.Progress
	return slices.MaxFunc(others, func(a, b node.ID) int {
		i, j := a.Index(), b.Index()
		return cmp.Or(cmp.Compare(progress[raftID(i)].Match, progress[raftID(j)].Match), cmp.Compare(g.followers[i].inTerm, g.followers[j].inTerm))
	})
}

// MakeWay ends this leader's term in favour of the first of some heirs, and until a time lets every other agent campaign first.
func (r *Replica) MakeWay(now, until node.Time, heirs []node.ID) {
	r.Favour(now, heirs, r.cfg.ID)
	r.election.shyUntil = until
	r.handOver(now, heirs[0])
	r.leaderState.handover.until += lossyTries * beat.BriskGap(r.RoundTrip())
}

// handOver allows the time to mend one loss, on the way to the heir's log or to its campaign.
func (r *Replica) handOver(now node.Time, heir node.ID) {
	r.leaderState.withholding.send(now)
	r.become(handingOver)
	r.leaderState.handover, r.flight = handover{heir, now + beat.RepairAfter(r.RoundTrip()) + 2*r.RoundTrip()}, nil
	r.leaderState.beaten = now
	r.raft.ReportUnreachable(raftID(heir.Index())) // so that Raft sends all that the heir is not known to have
	r.urgeHeir(now)
}

// urgeHeir has Raft tell the heir to campaign, as soon as that has the whole log.
func (r *Replica) urgeHeir(now node.Time) {
	r.raft.TransferLeader(r.id) // ends the last try, which Raft would not repeat
	r.raft.TransferLeader(raftID(r.leaderState.handover.heir.Index()))
	r.drain(now)
}

// keepHandingOver makes up for a lost message if it is time, and returns when it is next due.
func (r *Replica) keepHandingOver(now node.Time) node.Time {
	g := &r.leaderState
	if now >= g.beaten+beat.BriskGap(r.RoundTrip()) {
		g.beaten = now
		repeatEntries(r, now, g.handover.heir)
		r.raft.Tick()
		r.urgeHeir(now)
	}
	return min(g.beaten+beat.BriskGap(r.RoundTrip()), g.handover.until)
}
