package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A follower that has the whole log rests on the beat between the two processes. A heartbeat of the zone's own
// goes only to one that does not rest yet, to mend a loss, and now and then to try the link.

const (
	heartbeat = 150 * time.Millisecond
	// idleHeartbeat is the longest time between two.
	idleHeartbeat = 3 * time.Second
	// commitWithin is how long a new commit index waits for the next entry to carry it.
	commitWithin = 3 * heartbeat
	// bulkRepair is the soonest that one is repeated while a long answer is on its way.
	bulkRepair = 100 * time.Millisecond
	// A follower that has said nothing for awayAfter, besides its link's delay, is left alone until it speaks.
	awayAfter = time.Second
)

// follower is what a leader knows of another agent.
type follower struct {
	beat.Bond
	// inTerm is a time at or after which it was still in this leader's term.
	inTerm node.Time
	// It last spoke at heard, and has owed an answer since owes, unless that is 0.
	heard, owes node.Time
	// stored is when it last said that its log had grown.
	stored node.Time
	// These are from its newest message of the term. rested says that each end then relied on the other's pledge.
	match, commit         uint64
	rested, brisk, warned bool
	// entries is the last message that brought it any.
	entries *pb.Message
}

func (f *follower) expect(now node.Time) {
	if f.owes == 0 {
		f.owes = now
	}
}

// hearAnything takes in a message of any kind.
func (f *follower) hearAnything(now node.Time, m *link.Message) {
	if m.NewBoot {
		f.End()
		f.rested = false
	}
	f.heard, f.owes = now, 0
}

// hearInTerm takes in a message of the leader's term. The follower has the log as far as match.
func (f *follower) hearInTerm(member *beat.Member, from *link.Message, body *wire.Raft, match uint64) {
	if match > f.match {
		f.stored = from.Arrived
	}
	f.inTerm, f.match = max(f.inTerm, from.SentAfter), match
	if from.Newest {
		f.Hear(member, from, body.Bond, heartbeat)
		f.commit, f.brisk, f.warned, f.rested = body.Commit, body.Brisk, body.Bulk, f.IsReliedOn() && f.Watch.Vouched()
	}
}

func (f *follower) rests() bool { return f.rested && f.IsReliedOn() && f.Watch.Open() }

// unanswering reports whether its own link has long been silent.
func (f *follower) unanswering(now node.Time, trip time.Duration) bool {
	return f.owes != 0 && now-f.owes > awayAfter+4*trip+f.Watch.Stretch()
}

// hearBeats takes in what the followers' processes have said of them. An agent that is out confirms nothing.
func (g *leaderState) hearBeats(now node.Time, others []node.ID, l *log, links *link.Link) {
	for _, id := range others {
		f := &g.followers[id.Index()]
		if l.absent == id || f.unanswering(now, links.RoundTrip(id)) {
			f.Watch.Drop()
		} else {
			f.inTerm = max(f.inTerm, f.Watch.Stood(now))
		}
	}
	g.confirm(others)
}

func (g *leaderState) confirm(others []node.ID) {
	times := append(make([]node.Time, 0, 8), node.Never)
	for _, id := range others {
		times = append(times, g.followers[id.Index()].inTerm)
	}
	slices.Sort(times)
	g.confirmed = times[len(times)-node.Majority(len(times))]
}

// hasMajority reports whether this leader makes one with the followers of which something is true.
func (g *leaderState) hasMajority(of func(*follower) bool) bool {
	count := 1
	for i := range g.followers {
		if of(&g.followers[i]) {
			count++
		}
	}
	return count >= node.Majority(len(g.followers))
}

func (f *follower) isVouchedFor() bool { return f.rests() && f.Watch.Vouched() }

// stretch is how much longer than usual the followers' answers may take, since their processes or this one are behind.
func (g *leaderState) stretch(member *beat.Member) time.Duration {
	stretch := member.Stretch()
	for i := range g.followers {
		stretch = max(stretch, g.followers[i].Watch.Stretch())
	}
	return stretch
}

// seekConfirmation has the followers' processes asked for what is wanted. With too few that rest, it takes a heartbeat.
func (g *leaderState) seekConfirmation(now node.Time) {
	hurries := g.wanted > max(g.confirmed, g.asked)
	if !hurries && g.awaited <= max(g.confirmed, g.awaiting) {
		return
	}
	if !g.hasMajority((*follower).rests) {
		g.hurried = g.hurried || hurries
		return
	}
	g.awaiting = now
	if hurries {
		g.asked = now
	}
	for i := range g.followers {
		g.followers[i].Watch.Await(now, hurries)
	}
}

// timing is what the next heartbeat's time depends on, besides the followers.
type timing struct {
	zone            int
	trip, stretch   time.Duration
	last, committed uint64
	inFlight, warns bool
}

// heartbeatAt is when the next is due. Its answers are also what has a lost entry sent again.
func (g *leaderState) heartbeatAt(now node.Time, others []node.ID, links *link.Link, t timing) node.Time {
	if g.hurried {
		return g.beaten + time.Millisecond
	}
	repair := beat.RepairAfter(t.trip) + t.stretch/8 // a process that is behind is sent less
	if g.beaten < g.bulkUntil {
		repair = max(repair, bulkRepair) // an answer is then only in the queue, which repeats would lengthen
	}
	at := pace.Round(g.beaten+idleHeartbeat, t.zone)
	for _, id := range others {
		f := &g.followers[id.Index()]
		if f.rests() && f.Watch.Silent() || f.unanswering(now, links.RoundTrip(id)) {
			continue
		}
		if t.inFlight {
			at = min(at, max(g.beaten, g.proposed)+repair)
		}
		at = min(at, g.dueTo(now, id, repair, t))
	}
	return at
}

// dueTo is when one follower needs a heartbeat.
func (g *leaderState) dueTo(now node.Time, id node.ID, repair time.Duration, t timing) node.Time {
	f := &g.followers[id.Index()]
	switch {
	case !f.rests() && g.confirmed < g.beaten:
		return g.beaten + min(heartbeat, repair) + t.stretch/8
	case !f.rests():
		return g.beaten + heartbeat
	case f.owes != 0:
		return max(g.beaten, f.owes) + max(heartbeat, repair)
	case f.brisk != (now < g.briskUntil), f.warned != t.warns:
		return g.beaten + beat.BriskGap(t.trip)
	case f.match < t.last && !g.withholding.isFrom(id.Index()):
		return max(g.beaten, f.heard) + heartbeat
	case f.commit < t.committed:
		return max(g.beaten+heartbeat, g.proposed+commitWithin)
	}
	return node.Never
}

// beat sends a heartbeat if it is time, and returns when the leader is next due.
func (r *Replica) beat(now node.Time) node.Time {
	g := &r.leaderState
	g.seekConfirmation(now)
	warns := g.warns(now, r.link, r.others)
	for _, id := range r.others {
		watch := g.followers[id.Index()].Watch
		watch.Expect(false, warns)
		if watch.Silent() {
			r.presences.await(now, id)
		}
	}
	t := timing{trip: r.RoundTrip(), stretch: g.stretch(r.member), last: r.log.last(), committed: r.log.committed, inFlight: r.flight != nil}
	t.zone, t.warns = r.cfg.ID.Zone(), warns
	next := g.heartbeatAt(now, r.others, r.link, t)
	if now >= next {
		g.beaten, g.asked, g.hurried = now, now, false
		for _, id := range r.others {
			if t.inFlight && now-g.proposed >= beat.RepairAfter(t.trip) && r.link.Lossy(id) {
				repeatEntries(r, now, id)
			}
		}
		g.withholding.send(now)
		r.raft.Tick()
		r.drain(now)
		next = g.heartbeatAt(now, r.others, r.link, t)
	}
	if r.flight != nil { // this allows nothing for a busy process, since a move may be waiting behind the epoch
		next = min(next, g.withholding.sendBy(now, g.proposed+beat.RepairAfter(t.trip)))
	}
	if now < g.briskUntil {
		next = min(next, g.briskUntil)
	}
	if t.warns || !g.hasMajority((*follower).isVouchedFor) {
		next = min(next, now+heartbeat) // it may have to end the warning, or to resign
	}
	return next
}
