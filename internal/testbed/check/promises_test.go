package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

const second = time.Second

func believed(p *plan.Plan) {
	p.Sites[0].Control, p.Zones[0].Sites[0].Control = plan.Report, plan.Report
}

func tightHead(p *plan.Plan) { p.Zones[0].Relays[0].Ladder[0] = definite(300, 0.39) }

// keenHead sees 350 A only on group 1, which is far too fast.
func keenHead(p *plan.Plan) {
	p.Zones[0].Relays[0].Ladder = []protection.Settings{definite(300, 0.1), definite(400, 0.92)}
}

func dwell(p *plan.Plan) { p.Zones[0].Relays[1].Dwell = 2 * second }

// tie makes the site a transfer whose topology rules out the tail's group 1.
func tie(p *plan.Plan) {
	z := p.Zones[0]
	p.Sites = append(p.Sites, plan.Site{Index: 1, Name: "tie", Transfer: true, Control: plan.Permit, Bands: []uint16{1000}, Zones: []int{0}})
	z.Sites = append(z.Sites, p.Sites[1])
	z.Bounds = append(z.Bounds, plan.Bound{Name: "transferred load", Transfer: new(1), Base: 2000})
	z.Relays[1].Valid[0] = append(z.Relays[1].Valid[0], plan.Condition{Bound: 1, AtMost: 1100})
}

// neighbour adds a feeder whose only relay is a primary of the head.
func neighbour(p *plan.Plan) {
	north := p.Zones[0]
	p.Zones = append(p.Zones, &plan.Zone{Index: 1, Name: "south", Agents: 3, Relays: []plan.Relay{
		{Name: "far", Ladder: north.Relays[1].Ladder[:1], Valid: []plan.Conditions{nil}},
	}})
	north.Relays[0].Valid = north.Relays[1].Valid
	north.Pairs = append(north.Pairs, plan.Pair{PrimaryZone: 1, Compatible: [][]plan.Conditions{north.Relays[0].Valid}})
}

func (s *story) twoMachines(bound time.Duration) *story {
	s.header.Machines = []history.Machine{{Error: bound}, {Error: bound}}
	return s
}

type tale struct {
	name string
	edit func(*plan.Plan)
	play func(*story)
	// breaks names the one promise that must be found broken, and says how.
	breaks, says string
	// unlearned is set if a relay that need not move also learns an epoch late, or never.
	unlearned bool
	// joined is set if it needs a relay that stops with its node. Any other is told in both versions of the history.
	joined bool
}

func tell(t *testing.T, tales []tale) {
	t.Helper()
	for _, c := range tales {
		edit := c.edit
		if edit == nil {
			edit = func(*plan.Plan) {}
		}
		t.Run(c.name, func(t *testing.T) {
			s := begin(t, edit)
			if c.judge(t, s); s.header.Version == 1 && !c.joined {
				c.judge(t, begin(t, edit, heartbeats))
			}
		})
	}
}

func (c *tale) judge(t *testing.T, s *story) {
	c.play(s)
	r := s.wait(ms).end()
	for _, f := range r.Findings() {
		require.Equal(t, f.Name == c.breaks || f.Name == "P4" && c.unlearned, !f.Held, "version %d, %s: %v", s.header.Version, f.Name, f.Examples)
		if f.Name == c.breaks {
			assert.Contains(t, fmt.Sprint(f.Examples), c.says)
		}
	}
	assert.Equal(t, c.breaks == "" && !c.unlearned, r.Broken() == nil)
	slow := strings.Contains(fmt.Sprint(r.Promises.P4.Examples), "needed another group")
	assert.Equal(t, slow, !r.P4Parts.Settle.Held)
	assert.Equal(t, c.unlearned, !r.P4Parts.Learn.Held)
	assert.Equal(t, c.breaks == "P4" && !slow, !r.P4Parts.Fallback.Held)
}

// On a healthy network, at most 1% of the relays that have no move to make may learn a change's epoch after 500 ms.
func TestARelayThatNeedNotMoveLearnsItsEpochInTime(t *testing.T) {
	learn := func(after time.Duration) func(*story) {
		return func(s *story) {
			s.change(plan.Status{Connected: true, Output: 201}).commit(1, 1).emit(head, node.Adopted{Epoch: s.epoch})
			s.wait(after).emit(tail, node.Adopted{Epoch: s.epoch})
		}
	}
	elsewhere := func(s *story) {
		s.change(plan.Status{Connected: true, Output: 201}).commit(2, 1).emit(tail, node.Adopted{Epoch: s.epoch})
		s.wait(second).emit(head, node.Adopted{Epoch: s.epoch})
	}
	tell(t, []tale{
		{name: "in time", play: learn(500 * ms)},
		{name: "late", unlearned: true, play: learn(501 * ms)},
		{name: "it is cut off", play: func(s *story) { learn(second)(s.cut(tail)) }},
		{name: "the epoch names another group for it", unlearned: true, play: elsewhere},
		{name: "a pickup keeps it from that group", play: func(s *story) {
			s.change(plan.Status{Connected: true, Output: 201}).commit(2, 1).emit(tail, node.Adopted{Epoch: s.epoch})
			s.strike(900, 900).do(history.Pickup, head).wait(50*ms).clear().wait(second).emit(head, node.Adopted{Epoch: s.epoch})
		}},
	})
}

// No working relay may be on an invalid group, and no working pair on incompatible ones, for any span of time. That is judged
// for the limits that the sites then have, and the true positions of the ties.
func TestTheTableHoldsAtEveryInstant(t *testing.T) {
	tell(t, []tale{
		{name: "backups slow down first", play: func(s *story) { s.rise(ms) }},
		{name: "a primary slows down first", breaks: "P1", says: "for 1µs, backup head [r0.0] on group 1", play: func(s *story) {
			s.change(high).commit(2, 2).grant(tail, 2).wait(time.Microsecond).grant(head, 2)
		}},
		{name: "a site rises before the relays move", breaks: "P1", says: "1200 A against a limit of 1100 A", play: func(s *story) {
			s.change(high).emit(farm, node.Limited{Level: 2})
		}},
		{name: "a primary falls back alone", breaks: "P1", says: "not coordinated", play: func(s *story) { s.fallBack(tail) }},
		{name: "its backup is dead", joined: true, play: func(s *story) { s.do(history.Down, head).fallBack(tail) }},
		{name: "its backup wakes and falls back at once", joined: true, play: func(s *story) {
			s.do(history.Pause, head).fallBack(tail).wait(second).do(history.Resume, head).wait(ms).fallBack(head)
		}},
		{name: "it was frozen while checking a certificate", joined: true, play: func(s *story) {
			s.commit(1, 1).do(history.Pause, head).fallBack(tail).wait(second).do(history.Resume, head).wait(ms).emit(head, node.Adopted{Epoch: 2}).wait(ms).fallBack(head)
		}},
		{name: "it picks up before it falls back", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.do(history.Pause, head).fallBack(tail).wait(second).do(history.Resume, head).strike(900, 900).do(history.Pickup, head).wait(ms).clear().fallBack(head)
		}},
		{name: "its backup wakes and stays", breaks: "P1", says: "not coordinated", play: func(s *story) {
			s.do(history.Pause, head).fallBack(tail).wait(second).do(history.Resume, head).wait(10 * ms).fallBack(head)
		}},
		{name: "a pair across zones", edit: neighbour, breaks: "P1", says: "primary far", play: func(s *story) {
			s.active(node.Relay(1, 0), 1, node.CauseGrant).change(high).emit(farm, node.Limited{Level: 2})
		}},
		{name: "a tie stays open", edit: tie, play: func(*story) {}},
		{name: "a tie closes unpermitted", edit: tie, breaks: "P1", says: "transferred load", play: func(s *story) {
			s.add(history.Record{Kind: history.Moved, Node: node.Site(1), Level: 1})
		}},
		{name: "a tie is closed by hand", edit: tie, play: func(s *story) {
			s.add(history.Record{Kind: history.Moved, Node: node.Site(1), Level: 1, ByHand: true})
		}},
		{name: "clocks cannot tell who was first", play: func(s *story) {
			s.twoMachines(ms).change(high).commit(2, 2).grant(tail, 2).wait(2*ms).grant(head, 2)
		}},
		{name: "clocks can tell", breaks: "P1", says: "for 3ms", play: func(s *story) {
			s.twoMachines(ms).change(high).commit(2, 2).grant(tail, 2).wait(3*ms).grant(head, 2)
		}},
	})
}

// In a fault, every relay on any feeder must operate at least 0.3 s after the next one towards the fault, blind time included,
// and must not trip while a nearer one works. Relays that are set not to trip are passed over, and behind a fuse the fuse's own
// rule applies.
func TestFaultsOnTheTrueGrid(t *testing.T) {
	tell(t, []tale{
		{name: "the primary clears", play: func(s *story) { s.fault(tail, 100*ms) }},
		{name: "the table is wrong", edit: tightHead, breaks: "P1", says: "trails by 0.290 s", play: func(s *story) { s.fault(tail, 100*ms) }},
		{name: "the primary is blind", breaks: "P1", says: "trails by 0.270 s",
			edit: func(p *plan.Plan) {
				p.Zones[0].Relays[1].SwitchTime, p.Zones[0].Relays[1].Ladder[0] = 50*ms, definite(200, 0.6)
			},
			play: func(s *story) {
				s.change(high).commit(2, 2).grant(head, 2).grant(tail, 2).fault(tail, 650*ms)
			}},
		{name: "only the backup sees it", breaks: "P1", says: "operates before its primary tail [r0.1] (group 1, no pickup)", play: func(s *story) {
			s.strike(150, 350).wait(100 * ms).clear()
		}},
		{name: "nobody sees it", breaks: "P1", says: "misses the limit", play: func(s *story) { s.strike(150, 150).wait(6 * second).clear() }},
		{name: "the backup does not see it", breaks: "P1", says: "its backup head", play: func(s *story) {
			s.backupLimitS = 3
			s.strike(250, 250).wait(100 * ms).clear()
		}},
		{name: "the primary sits still", breaks: "P1", says: "had not tripped", play: func(s *story) { s.strike(900, 900).wait(200 * ms).clear() }},
		{name: "the backup trips first", breaks: "P1", says: "was nearer and working", play: func(s *story) { s.fault(head, 20*ms) }},
		{name: "a breaker is slow on a real machine", play: func(s *story) {
			s.header.Virtual = false
			s.strike(900, 900).wait(100*ms).do(history.Trip, tail).wait(320*ms).do(history.Trip, head).clear()
		}},
		{name: "the backup trips within the breaker's time", breaks: "P1", says: "was nearer", play: func(s *story) {
			s.header.Virtual = false
			s.strike(900, 900).wait(100*ms).do(history.Trip, tail).wait(50*ms).do(history.Trip, head).clear()
		}},
		{name: "the backup runs ahead of its curve behind a slow breaker", breaks: "P1", says: "was nearer", play: func(s *story) {
			s.header.Virtual = false
			s.strike(900, 900).wait(100*ms).do(history.Trip, tail).wait(70*ms).do(history.Trip, head).clear()
		}},
		{name: "a breaker is slow in virtual time", breaks: "P1", says: "was nearer", play: func(s *story) {
			s.strike(900, 900).wait(100*ms).do(history.Trip, tail).wait(320*ms).do(history.Trip, head).clear()
		}},
		{name: "the backup covers for a dead primary", joined: true, play: func(s *story) { s.do(history.Down, tail).fault(head, 420*ms) }},
		{name: "a relay times another group", breaks: "P1", says: "timed 0.6000 s", play: func(s *story) {
			s.strike(900, 900).add(history.Record{Kind: history.Pickup, Node: tail, OperateS: 0.6}).clear()
		}},
		{name: "a backup speeds up in mid-fault", edit: keenHead, breaks: "P1", says: "trails by 0.020 s", play: func(s *story) {
			s.fallBack(head).strike(900, 350).wait(20*ms).grant(head, 1).clear()
		}},
		{name: "but its current has fallen by then", edit: keenHead, play: func(s *story) {
			s.fallBack(head).strike(900, 350).wait(10*ms).currents(900, 100).wait(10*ms).grant(head, 1).clear()
		}},
		{name: "a pickup on load", breaks: "P1", says: "load or export", play: func(s *story) { s.do(history.Pickup, tail) }},
		{name: "a healthy feeder trips", edit: neighbour, breaks: "P1", says: "far [r1.0] tripped", play: func(s *story) {
			s.strike(900, 900).do(history.Trip, node.Relay(1, 0)).clear()
		}},
	})
}

// A change may be acknowledged only once a certified epoch includes it, and a majority has stored that. No later epoch or
// leader may have an older status, an altered one or none.
func TestSavedChangesAreKept(t *testing.T) {
	lower := plan.Status{Connected: true, Output: 100}
	tell(t, []tale{
		{name: "saved on one disk", breaks: "P2", says: "before a majority", play: func(s *story) {
			e := s.change(lower).next(1, 1)
			s.store(e, agents[0]).emit(agents[0], e).saved().store(e, agents[1])
		}},
		{name: "the second disk's clock is slow", play: func(s *story) {
			e := s.twoMachines(ms).change(lower).next(1, 1)
			s.store(e, agents[0]).emit(agents[0], e).saved().wait(ms).store(e, agents[1]).wait(5 * ms)
		}},
		{name: "the word comes many terms later", play: func(s *story) {
			s.change(lower).certify(s.next(1, 1))
			late := node.Saved{Boot: s.boot, Seq: s.seq, Epoch: s.epoch}
			for range 40 {
				s.term++
				s.certify(s.next(1, 1))
			}
			s.emit(farm, late)
		}},
		{name: "saved in no epoch", breaks: "P2", says: "no certified epoch", play: func(s *story) { s.change(lower).saved() }},
		{name: "a new leader lacks it", breaks: "P2", says: "has lost the status", play: func(s *story) {
			s.term++
			e := s.next(1, 1)
			e.Changes, e.Whole = nil, true
			s.certify(e)
		}},
		{name: "an older report replaces it", breaks: "P2", says: "an older one", play: func(s *story) {
			s.change(lower).commit(1, 1)
			s.seq, s.status = 1, low
			s.certify(s.next(1, 1))
		}},
		{name: "an earlier boot's report replaces it", breaks: "P2", says: "an older one", play: func(s *story) {
			s.boot, s.seq = 5, 0
			s.change(lower).commit(1, 1)
			s.boot, s.seq = 77, 9
			s.certify(s.next(1, 1))
		}},
		{name: "the log holds another status", breaks: "P2", says: "did not report", play: func(s *story) {
			s.change(lower).status = high
			s.commit(1, 1)
		}},
	})
}

// A relay's epoch may never fall, across restarts too. A leader or a relay must have gathered a certificate for it, and no
// epoch may have two contents.
func TestGroupsAreCertified(t *testing.T) {
	speedUp := func(spoil func(*node.Certificate)) func(*story) {
		return func(s *story) {
			e := s.fallBack(head).next(1, 1)
			spoil(&e.Certificate)
			s.certify(e).grant(head, 1)
		}
	}
	tell(t, []tale{
		{name: "a good certificate", play: speedUp(func(*node.Certificate) {})},
		{name: "one signature", breaks: "P3", says: "signatures", play: speedUp(func(c *node.Certificate) { c.Signatures = c.Signatures[:1] })},
		{name: "one signature twice", breaks: "P3", says: "signatures", play: speedUp(func(c *node.Certificate) { c.Signatures[1] = c.Signatures[0] })},
		{name: "a forged signature", breaks: "P3", says: "signatures", play: speedUp(func(c *node.Certificate) { c.Signatures[1].Signature[3]++ })},
		{name: "it names another group", breaks: "P3", says: "names group 2", play: speedUp(func(c *node.Certificate) { c.Groups[0] = 2 })},
		{name: "no certificate since the start", joined: true, breaks: "P3", says: "no certificate", play: func(s *story) {
			s.do(history.Start, head).active(head, 1, node.CauseGrant)
		}},
		{name: "an epoch that nobody certified", breaks: "P3", says: "no leader", play: func(s *story) { s.emit(head, node.Adopted{Epoch: 9}) }},
		{name: "a relay completes a certificate", play: func(s *story) { s.complete(s.next(1, 1), agents[:2]...).grant(head, 1) }},
		{name: "it does so with one signature", breaks: "P3", says: "signatures", play: func(s *story) {
			e := s.next(1, 1)
			e.Certificate.Signatures = e.Certificate.Signatures[:1]
			s.complete(e, agents[:2]...)
		}},
		{name: "it does so from one disk", breaks: "P2", says: "on disk", play: func(s *story) { s.complete(s.next(1, 1), agents[0]) }},
		{name: "a leader then certifies another", breaks: "P3", says: "two contents", play: func(s *story) {
			s.complete(s.next(1, 1), agents[:2]...)
			s.epoch, s.term = s.epoch-1, 2
			s.certify(s.next(1, 1))
		}},
		{name: "an epoch falls across a restart", breaks: "P3", says: "from epoch 2 to 1", play: func(s *story) {
			s.commit(1, 1).grant(head, 1).do(history.Down, head).do(history.Start, head).emit(head, node.Adopted{Epoch: 1})
		}},
		{name: "one epoch, two contents", breaks: "P3", says: "two contents", play: func(s *story) {
			s.epoch, s.term = 0, 2
			s.certify(s.next(2, 2))
		}},
	})
}

// A relay must have left any leased group 5 s after its last possible round trip to a majority, through its node. A pickup adds
// at most its stagger.
func TestFallbackAndRelease(t *testing.T) {
	tell(t, []tale{
		{name: "in time", play: func(s *story) { s.cut(head).wait(5 * second).fallBack(head).wait(second) }},
		{name: "late", breaks: "P4", says: "after 5.001s", play: func(s *story) { s.cut(head).wait(5001 * ms).fallBack(head) }},
		{name: "the majority is dead", breaks: "P4", says: "tail", play: func(s *story) {
			s.do(history.Down, agents[1:]...).wait(second).fallBack(head).wait(5 * second)
		}},
		{name: "a minority is dead", play: func(s *story) { s.do(history.Down, agents[0]).wait(6 * second) }},
		{name: "deaf", breaks: "P4", says: "head", play: func(s *story) { s.oneWay(1, "in", head).wait(6 * second) }},
		{name: "the zone is mute", breaks: "P4", says: "head", play: func(s *story) { s.oneWay(1, "out", agents...).wait(6 * second) }},
		{name: "two agents are deaf", breaks: "P4", says: "head", play: func(s *story) { s.oneWay(1, "in", agents[1:]...).wait(6 * second) }},
		{name: "heard while deaf, answered when mute", play: func(s *story) {
			s.oneWay(1, "in", head).wait(3*second).oneWay(2, "out", head).wait(second).heal().wait(4 * second).fallBack(head)
		}},
		{name: "but only from when it was last heard", breaks: "P4", says: "after 5.1s", play: func(s *story) {
			s.oneWay(1, "in", head).wait(3*second).oneWay(2, "out", head).wait(second).heal().wait(4100 * ms).fallBack(head)
		}},
		{name: "agents that cannot reach each other", breaks: "P4", says: "after 5.001s", play: func(s *story) {
			s.estrange().wait(5001 * ms).fallBack(head)
		}},
		{name: "heard while they could not, answered when they can", play: func(s *story) {
			s.estrange().wait(second).oneWay(2, "out", head).wait(second).reconcile().wait(4 * second).fallBack(head)
		}},
		{name: "and again only from when it was last heard", breaks: "P4", says: "after 5.1s", play: func(s *story) {
			s.estrange().wait(second).oneWay(2, "out", head).wait(second).reconcile().wait(4100 * ms).fallBack(head)
		}},
		{name: "a dwell time puts a move down off", edit: dwell, play: func(s *story) { s.rise(ms).sink(2 * second) }},
		{name: "a dwell time that is over does not", edit: dwell, breaks: "P4", says: "2 of 4", play: func(s *story) {
			s.rise(ms).wait(3 * second).sink(2 * second)
		}},
		{name: "at dropout", play: func(s *story) {
			s.cut(head).wait(4950*ms).strike(900, 900).do(history.Pickup, head).wait(100*ms).do(history.Trip, tail).clear().fallBack(head)
		}},
		{name: "slow on a healthy network", breaks: "P4", says: "1 of 2", play: func(s *story) { s.rise(200 * ms) }},
		{name: "slow after a failure", play: func(s *story) { s.cut(agents[2]).rise(200 * ms) }},
		{name: "a switch in a pickup", breaks: "P5", says: "while picked up", play: func(s *story) {
			s.strike(900, 900).do(history.Pickup, head).wait(20 * ms).fallBack(head).clear()
		}},
		{name: "the switch itself ends the pickup", breaks: "P5", says: "while picked up", play: func(s *story) {
			s.strike(900, 900).do(history.Pickup, head).wait(20*ms).do(history.Dropout, head).fallBack(head).clear()
		}},
		{name: "a site is released", play: func(s *story) {
			s.cut(agents...).fallBack(head).fallBack(tail).change(high).wait(15*second).emit(farm, node.Limited{Level: 2}).wait(second)
		}},
		{name: "a site stays held", breaks: "P6", says: "farm [s0] was still held", play: func(s *story) {
			s.cut(agents...).fallBack(head).fallBack(tail).change(high).wait(15001*ms).emit(farm, node.Limited{Level: 2})
		}},
		{name: "a tie that is closed needs no release", edit: tie, play: func(s *story) {
			askTie(s).add(history.Record{Kind: history.Moved, Node: transfer, Level: 1, ByHand: true}).wait(16 * second)
		}},
		{name: "one that is open does", edit: tie, breaks: "P6", says: "tie [s1] was still held", play: func(s *story) { askTie(s).wait(16 * second) }},
		{name: "a relay stays inactive", joined: true, breaks: "P6", says: "group 0", play: func(s *story) {
			s.cut(agents...).fallBack(head).do(history.Start, tail).wait(16 * second)
		}},
	})
}

// askTie asks for the tie once no agent answers.
func askTie(s *story) *story {
	asks := plan.Status{Connected: true, Output: 1000}
	s.do(history.Start, transfer).cut(agents...).fallBack(head).fallBack(tail)
	return s.add(history.Record{Kind: history.Change, Node: transfer, Status: asks}).emit(transfer, node.Reported{Boot: 1, Seq: 1, Status: asks, Wish: 1})
}

// A zone that has been free of failures for 10 s must have finished all that is 10 s old. Each change is saved and at every
// relay, no site is held back, each relay is on the oracle's group, and each switch is where it asks to be. A zone that waits
// for a person counts as `undecided`.
func TestHealedZonesConverge(t *testing.T) {
	tell(t, []tale{
		{name: "it does", play: func(s *story) { s.cut(head).fallBack(head).wait(second).heal().grant(head, 1).wait(11 * second) }},
		{name: "a relay stays on its default", breaks: "Convergence", says: "head [r0.0] is on group 2", play: func(s *story) {
			s.cut(head).fallBack(head).wait(second).heal().wait(11 * second)
		}},
		{name: "a change is dropped", breaks: "Convergence", says: "is in no epoch", unlearned: true, play: func(s *story) {
			s.change(plan.Status{}).wait(11 * second)
		}},
		{name: "an epoch never arrives", breaks: "Convergence", says: "has not reached tail", unlearned: true, play: func(s *story) {
			s.change(plan.Status{}).commit(1, 1).grant(head, 1).wait(11 * second)
		}},
		{name: "a permit never comes", breaks: "Convergence", says: "held to level 1", play: func(s *story) {
			s.change(high).commit(2, 2).grant(head, 2).grant(tail, 2).wait(11 * second)
		}},
	})
}

// A run ends with `Every promise held.` only if it gave each of P1 to P6 an occasion to break. Otherwise it says `No promise
// was broken`, and names what was not tested. No run judges P7 or P8.
func TestARunNamesWhatItNeverTested(t *testing.T) {
	conclusion := func(r *report.Report) string {
		var text strings.Builder
		r.Summary(&text)
		lines := strings.Split(strings.TrimSpace(text.String()), "\n")
		return lines[len(lines)-1]
	}
	quiet := begin(t).rise(ms).end()
	require.Equal(t, []string{"P5", "P6"}, quiet.Untested)
	require.Equal(t, "No promise was broken. Not tested: P5, P6, P1's margin in a fault, P4's fallback in 5 s.", conclusion(quiet))

	unleased := begin(t).fault(tail, 100*ms).rise(ms).cut(agents...).wait(16 * time.Second).end()
	require.Equal(t, "No promise was broken. Not tested: P4's fallback in 5 s.", conclusion(unleased))

	s := begin(t).fault(tail, 100*ms).rise(ms)
	s.sink(ms)
	full := s.cut(agents...).wait(second).fallBack(head).fallBack(tail).wait(15 * time.Second).end()
	require.Empty(t, full.Untested)
	require.Contains(t, conclusion(full), "Every promise held.")
}

// Lease order (search): a backup's timer and stagger would outlast the timer of a primary that it relies on.
func TestLeasesMustEndInOrder(t *testing.T) {
	ending := func(headAfter, tailAfter time.Duration) error {
		s := begin(t, func(p *plan.Plan) { p.Zones[0].Relays[0].Stagger = time.Second })
		s.add(history.Record{Kind: history.Leased, Node: tail, Until: s.now + tailAfter})
		return s.add(history.Record{Kind: history.Leased, Node: head, Until: s.now + headAfter}).wait(ms).fallBack(head).end().Broken()
	}
	require.NoError(t, ending(2*time.Second, 3*time.Second))
	require.ErrorContains(t, ending(2*time.Second+ms, 3*time.Second), "lease order: backup head [r0.0] could stay on its group for 1ms")
}

// A move to a faster group is timed from when the inverters have had their `obey`.
func TestAMoveDownIsJudgedFromWhenItsInverterObeyed(t *testing.T) {
	sink := func(obeys, moves time.Duration) func(*story) {
		return func(s *story) {
			s.header.Obey = second
			s.rise(ms).change(low).commit(1, 1).wait(obeys).emit(farm, node.Limited{Level: 1}).wait(moves).grant(tail, 1).grant(head, 1)
		}
	}
	tell(t, []tale{
		{name: "in time", edit: heartbeats, play: sink(second, 500*ms)},
		{name: "late", edit: heartbeats, breaks: "P4", says: "2 of 4", play: sink(second, 501*ms)},
		{name: "its limit was written late", edit: heartbeats, breaks: "P4", says: "2 of 4", play: sink(1501*ms, 0)},
		{name: "the site rises again when the move is overdue", edit: heartbeats, breaks: "P4", says: "2 of 4", play: func(s *story) {
			s.header.Obey = second
			s.rise(ms).change(low).commit(1, 1).wait(1501*ms).change(high).commit(2, 2).grant(head, 2).grant(tail, 2)
		}},
		{name: "a move up has no such wait", edit: heartbeats, breaks: "P4", says: "1 of 2", play: func(s *story) {
			s.header.Obey = second
			s.change(high).commit(2, 2).grant(head, 2).wait(400*ms).emit(farm, node.Limited{}).wait(101*ms).grant(tail, 2)
		}},
	})
}

// In a search, on relays that take over 100 ms to switch, the time in which one is switching does not count towards the 500 ms
// of P4.
func TestSlowRelaysAreGivenOnlyTheTimeThatTheyTakeToSwitch(t *testing.T) {
	slow := func(p *plan.Plan) { p.Zones[0].Relays[0].SwitchTime = second }
	rise := func(wait time.Duration) func(*story) {
		return func(s *story) {
			s.options.SlowRelays = true
			s.wait(second).change(high).commit(2, 2).grant(head, 2).wait(wait).grant(tail, 2)
		}
	}
	tell(t, []tale{
		{name: "it waits for its backup", edit: slow, play: rise(1500 * ms)},
		{name: "it waits longer", edit: slow, breaks: "P4", says: "1 of 2", play: rise(1600 * ms)},
		{name: "another feeder's relay is switching", breaks: "P4", says: "2 of 2", edit: func(p *plan.Plan) {
			neighbour(p)
			p.Zones[1].Relays[0].SwitchTime = second
		}, play: func(s *story) {
			s.options.SlowRelays = true
			s.wait(second).change(high).commit(2, 2).active(node.Relay(1, 0), 1, node.CauseStart).wait(600*ms).grant(head, 2).grant(tail, 2)
		}},
	})
}
