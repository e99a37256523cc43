package beat

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// Watches that share a beat are given it up to mostShared times as often as each asks.
	mostShared = 3
	// Hurried beats are leastGap apart.
	leastGap = time.Millisecond
	// A longer time than longestLull with no word of the pledges is a break.
	longestLull = 500 * time.Millisecond
	// A pair with no watch is tidied every tidyEvery, and forgotten once it has had no use for forgetAfter.
	tidyEvery, forgetAfter = time.Second, 10 * time.Second
)

// pair is what a loop keeps for one loop of another process.
type pair struct {
	loop           *Loop
	key            Key
	seal           *link.BeatSeal
	name, peerName link.BeatName
	// first says that this end asks first, so that the other need only answer.
	first bool
	due   node.Time

	pledges []*pledge
	// No pledge runs out before lapsesAt. untidy is set once a pledge or a watch has ended, until the next review.
	lapsesAt node.Time
	untidy   bool
	ends     ends
	// A beat goes by each node's route in turn, so no one node is needed. last is the route that was added last, for when all have ended.
	turn int
	last route
	sent node.Time
	// owes is set while the peer's question has no answer.
	owes bool

	watches []*Watch
	// awaiting are those that wait for an answer. One was last in a hurry at hurried, and wanted is set until a question has gone since.
	awaiting []*Watch
	hurried  node.Time
	wanted   bool
	// wantedBy is that one's route, which the question takes. If its peer is gone, that node is the one to get the bounce.
	wantedBy route
	// bounced is set from a hint that one of the peer's nodes is gone, until the next step.
	bounced bool
	// every is the least that any watch asks for, and brisk is set if any has been since the last review. brisks and warnings count the open ones.
	every            time.Duration
	brisk            bool
	brisks, warnings int

	// These are from the peer's newest beat. Each pledge that is open stood at or after stood, and its list has been read as far as read.
	count          uint64
	stamp, arrived node.Time
	stood          node.Time
	read           uint64
	load           float64
	lasting        lastingLoad
	spared         bool
	detector       detector
	// mended is when the last break ended.
	mended node.Time
}

func (p *pair) add(given *pledge) {
	p.pledges, p.last = append(p.pledges, given), given.route
	if len(p.pledges) == 1 {
		p.reconsider()
	}
}

func (p *pair) watch(w *Watch, trip time.Duration) {
	p.detector.guess(trip)
	if len(p.watches) == 0 || w.every < p.every {
		p.every = w.every
	}
	p.watches, p.last = append(p.watches, w), w.route
	if len(p.watches) <= mostShared {
		p.reconsider()
	}
}

func (p *pair) hurry(now node.Time, by route) {
	p.hurried, p.wantedBy = now, by
	if !p.wanted && !p.detector.silent {
		p.wanted = true
		p.stepBy(max(now, p.sent+leastGap))
	}
}

func (p *pair) reconsider() { p.stepBy(0) }

func (p *pair) stepBy(at node.Time) {
	p.due = min(p.due, at)
	p.loop.driver.StepBy(at)
}

// stretch is how much longer than usual an answer may take, for the load of the busier of the two loops.
func (p *pair) stretch() time.Duration { return stretchAt(max(p.load, p.loop.driver.Load())) }

// period is the time between beats while all are answered. There must be a watch.
func (p *pair) period() time.Duration {
	period := p.every / time.Duration(min(len(p.watches), mostShared))
	if p.brisk && !p.detector.silent {
		period = min(period, BriskGap(p.detector.trip()))
	}
	return period
}

// step asks or answers if it is time.
func (p *pair) step(now node.Time) {
	if len(p.watches) == 0 {
		p.stepUnwatched(now)
		return
	}
	if p.bounced {
		p.leaveUrgentToAsk()
	}
	d := &p.detector
	d.stalls = nil
	if len(p.watches) == 1 {
		d.stalls = &p.loop.stalls
	}
	probes := now >= p.probeAt(now)
	if probes && d.probe(now, now-p.probeAt(now), p.stretch()) {
		p.alarm()
	}
	if asks := probes || now >= p.askAt(); asks || p.owes {
		p.send(now, asks)
	}
	p.due = now
	if len(p.watches) > 0 {
		p.due = min(p.askAt(), p.probeAt(now))
	}
}

// leaveUrgentToAsk follows a bounce. Others of the peer's nodes may be gone too, with none left to say so. So those who have work ask for themselves.
func (p *pair) leaveUrgentToAsk() {
	p.bounced = false
	for _, w := range p.watches {
		if w.urgent() && !w.suspected {
			w.end(false)
		}
	}
}

// stepUnwatched only answers.
func (p *pair) stepUnwatched(now node.Time) {
	if !p.detector.silent {
		p.detector.excuse()
	}
	if p.owes {
		p.send(now, false)
	} else {
		p.review(now)
	}
	p.due = now + tidyEvery
	if len(p.pledges) == 0 && now > max(p.arrived, p.detector.met)+forgetAfter {
		p.due = node.Never
	}
}

// askAt is when the next question is due, if it is not a probe.
func (p *pair) askAt() node.Time {
	period := p.period()
	switch {
	case p.wanted:
		return p.sent + leastGap
	case p.hurried > p.stood && !p.detector.silent && !p.detector.warned: // or else repeats would only lengthen the queue
		return p.sent + min(period, RepairAfter(p.detector.trip()))
	case p.first:
		return p.sent + period
	}
	return p.sent + period + period/8
}

// probeAt is when a question that has had no answer is to be repeated. One that nothing waits for has some slack.
func (p *pair) probeAt(now node.Time) node.Time {
	var slack time.Duration
	if p.detector.warned {
		slack = usualGrace
	} else if !p.brisk && p.hurried <= p.stood {
		slack = p.every / 4
	}
	return p.detector.probeAt(now, slack)
}

// alarm tells every watching node that the peer has fallen silent, or is heard again.
func (p *pair) alarm() {
	for _, w := range p.watches {
		if w.Open() {
			p.loop.alarms.add(w)
		}
	}
}

// review brings the pair up to date with its nodes.
func (p *pair) review(now node.Time) {
	if now >= p.lapsesAt {
		p.lapsesAt = node.Never
		for _, given := range p.pledges {
			if given.claim.Until != nil {
				given.member.Stir()
			}
		}
	}
	p.loop.review(now)
	p.brisk, p.detector.warned = p.brisks > 0, p.warnings > 0
	if !p.untidy {
		return
	}
	p.untidy, p.every = false, node.Never
	p.pledges = slices.DeleteFunc(p.pledges, func(given *pledge) bool { return given.listed })
	p.watches = slices.DeleteFunc(p.watches, func(w *Watch) bool { return !w.Open() })
	for _, w := range p.watches {
		p.every = min(p.every, w.every)
	}
}

// nextRoute follows a review, and returns false if no node could carry a beat.
func (p *pair) nextRoute() (route, bool) {
	p.turn++
	switch {
	case p.wanted && p.wantedBy.isOpen():
		p.last = p.wantedBy
	case len(p.pledges) > 0:
		p.last = p.pledges[p.turn%len(p.pledges)].route
	case len(p.watches) > 0:
		p.last = p.watches[p.turn%len(p.watches)].route
	}
	return p.last, p.last.member != nil && p.last.member.State() == Running
}

// send sends a beat. Its times are read before the pledges are, so it claims no later moment than it knows of.
func (p *pair) send(now node.Time, asks bool) {
	p.review(now)
	p.sent, p.owes = now, false
	by, found := p.nextRoute()
	if asks {
		p.wanted = false
		p.detector.ask(now)
	}
	if !found {
		return
	}
	own := p.loop
	own.out = message{
		count: own.next(), stamp: now, asks: asks, load: uint8(100 * own.driver.Load()), process: own.process.name,
		read: p.read, from: p.ends.from, upto: p.ends.upto, ended: p.ends.ended,
		waiting: uint8(100 * own.driver.Waiting()), spared: now < own.starvation.sparedUntil,
	}
	if p.count != 0 {
		own.out.echo, own.out.held = p.stamp, now-p.arrived
	}
	own.body = own.scratch.Append(own.body[:0], &own.out)
	own.datagram = p.seal.Seal(own.datagram[:0], by.member.Config.ID, p.name, own.body)
	by.member.Config.Outside.Send(by.to, own.datagram)
}

// hear takes in an authentic beat, unless a later one has come.
func (p *pair) hear(now node.Time, m *message) {
	if m.count <= p.count {
		return
	}
	p.count, p.stamp, p.arrived, p.load = m.count, m.stamp, now, float64(m.load)/100
	p.spared = m.spared
	p.lasting.note(now, p.load+float64(m.waiting)/100)
	if p.detector.remote == nil {
		p.detector.remote = p.loop.process.meet(m.process)
	}
	p.ends.forget(m.read)
	p.owes = p.owes || m.asks
	p.reconsider()
	if m.upto < p.read || m.echo == 0 {
		return
	}
	p.readEnds(m) // first, so that those which have ended keep the earlier time
	if now-p.stood > longestLull {
		p.mended = now
	}
	p.stood = max(p.stood, min(now, m.echo+node.AtLeast(m.held)))
	p.awaiting = slices.DeleteFunc(p.awaiting, func(w *Watch) bool {
		if w.Open() {
			w.answer(p.stood)
		}
		return !w.Open() || len(w.marks) == 0
	})
	if wasSilent := p.detector.hear(now, now-m.echo-m.held, m.held); wasSilent {
		p.alarm()
	}
}

// readEnds ends the watches whose pledges are listed, or may be in a part of the list that was never read.
func (p *pair) readEnds(m *message) {
	if m.upto == p.read {
		return
	}
	slices.Sort(m.ended)
	for _, w := range p.watches {
		i, _ := slices.BinarySearch(m.ended, ending(2*w.serial))
		if listed := i < len(m.ended) && uint64(m.ended[i]/2) == w.serial; listed {
			w.end(m.ended[i]%2 == 1)
		} else if max(p.read, w.since) < m.from {
			w.end(false)
		}
	}
	p.read = m.upto
}
