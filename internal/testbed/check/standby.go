package check

import (
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// A relay with a standby is judged like any other, by the node that serves it. A change of stint counts as a restart, and
// what befalls the other node excuses nothing. This file makes that one node of the two, and judges the changes themselves.

const (
	// takeoverWithin covers the wait for a right, or for a question and then its silence.
	takeoverWithin = 8 * time.Second
	// vacantFor is that for a relay's first stint, which waits out the longest right of a node that does not answer.
	vacantFor = node.LongestRight + 3*time.Second
	// relievedWithin is that for a node with a bad path: three tries, the leader's patience, and a right.
	relievedWithin = 20 * time.Second
	// driftOverARight allows for a clock whose rate changes after a right has been recorded.
	driftOverARight = 110 * time.Millisecond
	// hangUpWithin is how long a node may keep a line that it is not told to give up.
	hangUpWithin = 7200 * time.Millisecond
)

// ofNodes are the failures that befall one of the two, and not their relay.
var ofNodes = []string{"kill", "pause", "wipe", "stale_disk", "partition", "clock", "slow_disk", "full_disk", badPath}

const badPath = "bad_path"

// asForTheRelay is a node's failure as its relay suffers it.
func asForTheRelay(f history.Failure) history.Failure {
	switch {
	case f.Kind != badPath:
		return f
	case f.Mode == "slow":
		return history.Failure{Kind: "bad_writes", Mode: "ignored"}
	}
	return history.Failure{Kind: "drop_connection"}
}

// standbys has a part's pairs, by their relays and in order. standIns is the number of the last failure that stood in for another.
type standbys struct {
	pairs    map[node.ID]*pair
	pairList []*pair
	standIns int
}

// pair is a relay's two nodes.
type pair struct {
	relay *relay
	sides [2]side
	// serving is the side that was last given a stint. The log has had that, or none, since a time, an epoch and a term.
	serving            int
	stint, epoch, term uint64
	since              time.Duration
	// sole is set from when a leader knows of no standby until the next stint.
	sole bool
	// removed is set while the leader has no standby to turn to, though the log still has a stint.
	removed bool
	// leftAlone is a new log's word that the first node is the sole one, until that has been read. It may wait out its twin's rights first.
	leftAlone *history.Record
	// hastyUntil is W into the last stint. A first node that is then left alone must still wait for its twin's last write.
	hastyUntil time.Duration
	// balkingSince is since when a bad path has kept the serving node from its relay, with no change of order. It is 0 while none has.
	balkingSince time.Duration
	// standIns numbers the failures that the relay is made to suffer for its nodes' sake, by their own numbers.
	standIns map[int]int
}

// A relay cannot be reached while it has no stint, or while its spare has its one connection. That stands in under this number.
const unconnected = -1

// side is one of the two.
type side struct {
	id node.ID
	process
	failures []failure
	// lost holds while it is dead, frozen or cut off, and hindered during any failure.
	lost, hindered spell
	holdsLine      bool
	// rightEnds is until when it may write.
	rightEnds time.Duration
}

func sideOf(id node.ID) int {
	if id.IsStandby() {
		return 1
	}
	return 0
}

// passByStandbys takes a record that is about a paired node, and reports whether nothing else need see it.
func (p *part) passByStandbys(r *history.Record) bool {
	if r.Node.IsStandby() && p.pairs[r.Node.Principal()] == nil {
		p.addPair(r.Node)
	}
	switch pr := p.pairs[r.Node.Principal()]; {
	case len(p.pairs) == 0:
		return false
	case r.Kind == history.Inject && r.Failure != nil && slices.Contains(ofNodes, r.Failure.Kind):
		return p.injectInPairs(r)
	case r.Kind == history.Heal:
		for _, pr := range p.pairList {
			pr.heal(r.ID)
		}
		return false
	default:
		return pr != nil && pr.take(r)
	}
}

func (p *part) addPair(standby node.ID) {
	r := p.relay(standby)
	if r == nil {
		return
	}
	if p.pairs == nil {
		p.pairs = map[node.ID]*pair{}
	}
	pr := &pair{relay: r, sides: [2]side{{id: standby.Principal()}, {id: standby}}, since: p.now, hastyUntil: p.now, standIns: map[int]int{}}
	p.pairs[standby.Principal()], p.pairList = pr, append(p.pairList, pr)
}

// injectInPairs takes the paired nodes out of a failure's targets.
func (p *part) injectInPairs(r *history.Record) bool {
	rest := *r.Failure
	rest.Nodes = nil
	for _, id := range r.Failure.Nodes {
		pr := p.pairs[id.Principal()]
		if pr == nil {
			rest.Nodes = append(rest.Nodes, id)
			continue
		}
		s := &pr.sides[sideOf(id)]
		s.failures = append(s.failures, failure{Failure: r.Failure, id: r.ID})
		pr.review()
	}
	if len(rest.Nodes) == len(r.Failure.Nodes) {
		return false
	}
	if len(rest.Nodes) > 0 {
		p.take(&history.Record{At: r.At, Kind: r.Kind, ID: r.ID, Failure: &rest})
	}
	return true
}

func (pr *pair) heal(id int) {
	for i := range pr.sides {
		s := &pr.sides[i]
		s.failures = slices.DeleteFunc(s.failures, func(f failure) bool { return f.id == id })
	}
	pr.review()
}

// take reports whether a record about either node is kept from the relay.
func (pr *pair) take(r *history.Record) bool {
	s, serves := &pr.sides[sideOf(r.Node)], sideOf(r.Node) == pr.serving
	switch r.Kind {
	case history.Serves:
		pr.follow(r)
	case history.Entitled:
		s.rightEnds = r.Until
		pr.judgeRights()
	case history.Wrote:
		pr.judgeWrite(r.Node, serves)
	case history.Balked:
		pr.judgeBalk(serves)
	case history.Dialled, history.HungUp:
		s.holdsLine = r.Kind == history.Dialled
		pr.review()
	case history.Believed:
		if alone := pr.leftAlone; alone != nil && r.Term >= alone.Term {
			pr.leftAlone = nil
			pr.begin(alone)
		}
		pr.judgeFirstReading(r)
		return false
	case history.Adopted, history.TakenBack:
		return !serves
	default:
		if !s.follow(r) {
			return false
		}
		pr.review()
		return !serves
	}
	return true
}

// follow takes in the stint that an epoch has.
func (pr *pair) follow(r *history.Record) {
	if r.Epoch < pr.epoch {
		return
	}
	e := pr.relay.zone.epoch(r.Epoch)
	newLog := e != nil && e.Modes.Unknown && (!pr.sole || pr.stint == 0)
	if r.Seq == history.Sole && (newLog || pr.leftAlone != nil) {
		alone, vacant := *r, *r
		vacant.Seq, pr.leftAlone, r = 0, &alone, &vacant
	} else {
		pr.leftAlone = nil
	}
	if pr.removed = r.Text == history.Removed && pr.relay.zone.part.header.Unaware; r.Seq != pr.stint {
		pr.begin(r)
	}
}

func (pr *pair) begin(r *history.Record) {
	p := pr.relay.zone.part
	pr.stint, pr.epoch, pr.term, pr.since = r.Seq, r.Epoch, r.Term, p.now
	pr.balkingSince = 0
	if r.Seq != 0 {
		pr.serving, pr.sole = sideOf(r.Node), r.Seq == history.Sole
		if !pr.sole {
			pr.hastyUntil = p.now + node.AtLeast(pr.relay.WriteBound)
		}
		pr.restart()
		pr.judgeRights()
	}
	pr.review()
}

// restart ends the relay's node, and starts it again as the one that now serves is.
func (pr *pair) restart() {
	p, s := pr.relay.zone.part, &pr.sides[pr.serving]
	tell := func(due bool, kind history.Kind) {
		if due {
			pr.relay.take(&history.Record{At: p.now, Kind: kind, Node: pr.sides[0].id})
		}
	}
	wipe := pr.suffer(history.Failure{Kind: "wipe"})
	tell(!pr.relay.down, history.Down)
	tell(!s.down, history.Start)
	tell(!s.down && s.paused, history.Pause)
	p.heal(wipe)
}

// suffer has a failure befall the relay, and returns its number.
func (pr *pair) suffer(f history.Failure) int {
	p := pr.relay.zone.part
	p.standIns--
	f.Nodes = []node.ID{pr.sides[0].id}
	p.inject(&history.Record{ID: p.standIns, Failure: &f})
	return p.standIns
}

// review has the relay suffer just what the node that serves it does.
func (pr *pair) review() {
	p := pr.relay.zone.part
	for i := range pr.sides {
		s := &pr.sides[i]
		cut := slices.ContainsFunc(s.failures, func(f failure) bool { return f.Kind == "partition" && f.Loss == 0 && !f.FieldOnly })
		s.lost.set(cut || !s.running(), p.now)
		s.hindered.set(len(s.failures) > 0 || !s.running(), p.now)
	}
	due := slices.Clone(pr.sides[pr.serving].failures)
	if pr.stint == 0 || pr.sides[1-pr.serving].holdsLine {
		due = append(due, failure{Failure: &history.Failure{Kind: "partition"}, id: unconnected})
	}
	for _, f := range due {
		if _, suffers := pr.standIns[f.id]; !suffers {
			pr.standIns[f.id] = pr.suffer(asForTheRelay(*f.Failure))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(pr.standIns)) {
		if !slices.ContainsFunc(due, func(f failure) bool { return f.id == id }) {
			p.heal(pr.standIns[id])
			delete(pr.standIns, id)
		}
	}
}

// judgeWrite requires that only the node that serves writes.
//
// `Stale write`: a write leaves one of a relay's two nodes after an epoch has given the other the stint, or after its own right has ended.
//
//reference:report Invariants
func (pr *pair) judgeWrite(by node.ID, serves bool) {
	z, p := pr.relay.zone, pr.relay.zone.part
	p.verdicts[invariants].Checked++
	if !serves {
		z.violate(invariants, p.now, "Stale write: %s wrote to %s, which was %s's", by, pr.relay, pr.sides[pr.serving].id)
	} else if late := p.now - pr.sides[pr.serving].rightEnds; late > driftOverARight {
		z.violate(invariants, p.now, "Stale write: %s wrote to %s %v after its right had ended", by, pr.relay, late.Round(time.Microsecond))
	}
}

// judgeBalk requires that a node which cannot do its job is relieved.
//
// `Kept`: a bad path has kept a node from its relay for 20 s and three times W of a change, though its other node and one leader were sound.
//
//reference:report Invariants
func (pr *pair) judgeBalk(serves bool) {
	z, p := pr.relay.zone, pr.relay.zone.part
	if !serves {
		return
	}
	if pr.balkingSince == 0 || z.lastAsked() > pr.balkingSince || !z.changing.on {
		pr.balkingSince = p.now
	}
	since := p.now - relievedWithin - 3*pr.relay.WriteBound
	led := healthy(p.header.Network) && z.elected < since && !z.stalled.since(since) && z.wiped < since
	if led && !pr.sides[1-pr.serving].hindered.since(since) {
		p.verdicts[invariants].Checked++
		if pr.balkingSince < since {
			z.violate(invariants, p.now, "Kept: %s stayed with %s, which could not serve it", pr.relay, pr.sides[pr.serving].id)
			pr.balkingSince = p.now
		}
	}
}

// judgeRights requires that the other could not even try.
//
// `Two rights`: a running or frozen node has a right to write that outlasts its stint.
//
//reference:report Invariants
func (pr *pair) judgeRights() {
	z, p, spare := pr.relay.zone, pr.relay.zone.part, &pr.sides[1-pr.serving]
	p.verdicts[invariants].Checked++
	if left := spare.rightEnds - p.now; left > 0 && !spare.down {
		z.violate(invariants, p.now, "Two rights: %s could write to %s for %v of its twin's stint", spare.id, pr.relay, left.Round(time.Microsecond))
	}
}

// judgeFirstReading requires that a new stint waits for the last one's write.
//
// `Hasty` (search): a leader takes a reading from a stint that has not lasted W.
//
//reference:report Invariants
func (pr *pair) judgeFirstReading(r *history.Record) {
	z, p := pr.relay.zone, pr.relay.zone.part
	waited := p.now - pr.since
	hasty := p.now < pr.hastyUntil || (!pr.sole && waited < node.AtLeast(pr.relay.WriteBound))
	if r.Term >= pr.term && hasty {
		z.violate(invariants, p.now, "Hasty: a leader believed a reading of %s %v into a stint", pr.relay, waited.Round(time.Microsecond))
	}
}

// awaitsAnAnswer reports whether a node that a vacancy waits for has been hindered since a moment. Only a new log waits for the standby.
func (pr *pair) awaitsAnAnswer(since time.Duration) bool {
	newLog := !pr.sole || pr.relay.zone.wiped > since-vacantFor
	return pr.sides[0].hindered.since(since) || (newLog && pr.sides[1].hindered.since(since))
}

// sweep requires that a takeover comes in time, and can reach the relay.
//
// `Unrelieved`: for 8 s a relay has had no stint, or a node that is dead, frozen or cut off, though its other node and one leader
// were sound. A first stint may take 23 s if it waits for a node that is not. `Engaged`: a running node keeps the relay's only connection for over 7 s of its twin's stint.
//
//reference:report Invariants
func (pr *pair) sweep() {
	z, p := pr.relay.zone, pr.relay.zone.part
	server, spare := &pr.sides[pr.serving], &pr.sides[1-pr.serving]
	within := takeoverWithin
	if pr.leftAlone != nil || (pr.stint == 0 && pr.awaitsAnAnswer(p.now-takeoverWithin)) {
		within = vacantFor
	}
	since := p.now - within
	led := healthy(p.header.Network) && z.elected < since && !z.stalled.since(since) && !z.subtlyHarmed.since(since) && z.wiped < since
	unserved := pr.stint == 0 || (server.lost.on && server.lost.edge < since && !spare.hindered.since(since))
	if pr.leftAlone != nil {
		unserved = !pr.sides[0].hindered.since(since-pr.relay.WriteBound) && pr.since < since-pr.relay.WriteBound
	} else if pr.sole || (pr.removed && pr.serving == 0) {
		unserved = pr.stint == 0
	}
	if p.began && led && pr.since < since {
		p.verdicts[invariants].Checked++
		if unserved {
			z.violate(invariants, p.now, "Unrelieved: %s had no node to serve it for %v", pr.relay, within)
			pr.since = p.now
		}
	}
	if late := p.now - max(pr.since, spare.awoke) - hangUpWithin - p.transit; spare.holdsLine && spare.running() && pr.stint != 0 && late > 0 && z.elected < pr.since {
		z.violate(invariants, p.now, "Engaged: %s kept the line to %s, which was %s's", spare.id, pr.relay, server.id)
		spare.holdsLine = false
	}
}
