package check_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

const ms = time.Millisecond

// The feeder of every story: the head backs up the tail, and one site lies behind both.
var (
	head, tail = node.Relay(0, 0), node.Relay(0, 1)
	farm       = node.Site(0)
	agents     = []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)}
	low, high  = plan.Status{Connected: true, Output: 200}, plan.Status{Connected: true, Output: 900}
)

func definite(pickupA, delayS float64) protection.Settings {
	return protection.Settings{Phase: protection.Element{Curve: protection.Definite, PickupA: pickupA, TMS: delayS, BackstopS: delayS}}
}

// feeder's tail may be on group 1 only while the site is in its low band, and its head only
// while the tail is.
func feeder() *plan.Plan {
	site := plan.Site{Name: "farm", Control: plan.Permit, Bands: []uint16{500, 1000}, Zones: []int{0}}
	never, whileLow := plan.Conditions{{Bound: plan.Never}}, plan.Conditions{{Bound: 0, AtMost: 1100}}
	return &plan.Plan{Version: plan.Version, Sites: []plan.Site{site}, Zones: []*plan.Zone{{
		Name: "north", Agents: 3, Sites: []plan.Site{site},
		Relays: []plan.Relay{
			{Name: "head", Ladder: []protection.Settings{definite(300, 0.42), definite(300, 0.92)}, Valid: []plan.Conditions{nil, nil}, Lease: 2 * time.Second},
			{Name: "tail", Ladder: []protection.Settings{definite(200, 0.1), definite(200, 0.6)}, Valid: []plan.Conditions{whileLow, nil}, Lease: plan.LongestLease},
		},
		Bounds: []plan.Bound{{Name: "load through tail", Base: 1000, Terms: []plan.Term{{Amps: []int32{100, 200}}}}},
		Pairs:  []plan.Pair{{Primary: 1, Ordered: true, Compatible: [][]plan.Conditions{{nil, nil}, {never, nil}}}},
	}}}
}

// story writes a history by hand.
type story struct {
	t       *testing.T
	plan    *plan.Plan
	header  history.Header
	options check.Options
	records []history.Record
	keys    []ed25519.PrivateKey

	now              time.Duration
	epoch, term, seq uint64
	boot             uint64
	status           plan.Status
	faults           int
	backupLimitS     float64
}

// begin returns a story at time zero, with the site low and both relays on group 1.
func begin(t *testing.T, edits ...func(*plan.Plan)) *story {
	t.Helper()
	s := install(t, edits...)
	s.change(low).commit(1, 1).grant(tail, 1).grant(head, 1).emit(farm, node.Limited{Level: 1})
	return s.wait(time.Second).do(history.Begin)
}

// install returns a story in which no node has said anything yet.
func install(t *testing.T, edits ...func(*plan.Plan)) *story {
	t.Helper()
	s := &story{t: t, plan: feeder(), term: 1, boot: 77}
	for _, edit := range edits {
		edit(s.plan)
	}
	require.NoError(t, s.plan.Seal())
	var zones []int
	for z := range s.plan.Zones {
		zones = append(zones, z)
	}
	s.header = history.Header{Version: 1, Scenario: "story", Virtual: true, Plan: s.plan.Digest, Breaker: 60 * ms, Parts: [][]int{zones}, Keys: map[node.ID]history.Hash{}}
	for i, id := range agents {
		s.keys = append(s.keys, ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(i)}, ed25519.SeedSize)))
		s.header.Keys[id] = history.Hash(s.keys[i][ed25519.SeedSize:])
	}
	if s.plan.Zones[0].Relays[0].Leased() {
		s.header.Version = 2
		s.do(history.Commissioned, head, tail)
	}
	return s
}

func (s *story) wait(d time.Duration) *story { s.now += d; return s }

func (s *story) add(r history.Record) *story {
	r.At = s.now
	s.records = append(s.records, r)
	return s
}

func (s *story) do(kind history.Kind, nodes ...node.ID) *story {
	if len(nodes) == 0 {
		s.add(history.Record{Kind: kind})
	}
	for _, id := range nodes {
		s.add(history.Record{Kind: kind, Node: id})
	}
	return s
}

func (s *story) emit(who node.ID, e node.Event) *story {
	r, _ := history.FromEvent(0, who, e)
	return s.add(r)
}

func (s *story) change(status plan.Status) *story {
	s.seq, s.status = s.seq+1, status
	return s.add(history.Record{Kind: history.Change, Node: farm, Status: status}).emit(farm, node.Reported{Boot: s.boot, Seq: s.seq, Status: status})
}

// next returns the next epoch, signed by two agents, with the site's newest status.
func (s *story) next(groups ...plan.Group) node.Certified {
	s.epoch++
	c := node.Certificate{Epoch: s.epoch, Term: s.term, Entry: node.Digest{byte(s.epoch)}, Groups: groups}
	var digest history.Hash
	require.NoError(s.t, digest.UnmarshalText([]byte(s.plan.Digest)))
	for i, key := range s.keys[:2] {
		c.Signatures = append(c.Signatures, node.AgentSignature{Agent: i, Signature: node.Signature(ed25519.Sign(key, c.Statement(node.Digest(digest), 0)))})
	}
	return node.Certified{Certificate: c, Changes: []node.Change{{Boot: s.boot, Seq: s.seq, Status: s.status}}}
}

func (s *story) store(e node.Certified, by ...node.ID) *story {
	for _, id := range by {
		s.emit(id, node.Stored{Epoch: e.Certificate.Epoch, Term: e.Certificate.Term, Entry: e.Certificate.Entry})
	}
	return s
}

func (s *story) certify(e node.Certified) *story { return s.store(e, agents[:2]...).emit(agents[0], e) }

func (s *story) complete(e node.Certified, storedBy ...node.ID) *story {
	return s.store(e, storedBy...).emit(head, node.Completed{Certificate: e.Certificate})
}

func (s *story) saved() *story {
	return s.emit(farm, node.Saved{Boot: s.boot, Seq: s.seq, Epoch: s.epoch})
}

func (s *story) commit(groups ...plan.Group) *story { return s.certify(s.next(groups...)).saved() }

func (s *story) grant(relay node.ID, group plan.Group) *story {
	return s.emit(relay, node.Adopted{Epoch: s.epoch}).add(history.Record{Kind: s.switched(), Node: relay, Group: group, Epoch: s.epoch, Cause: node.CauseGrant})
}

func (s *story) switched() history.Kind {
	if s.header.Version == 1 {
		return history.Switched
	}
	return history.Active
}

func (s *story) fallBack(relay node.ID) *story {
	return s.active(relay, 2, node.CauseFallback)
}

// rise takes the site to its high band in the right order, a step apart.
func (s *story) rise(step time.Duration) *story {
	return s.change(high).wait(step).commit(2, 2).wait(step).grant(head, 2).wait(step).grant(tail, 2).wait(step).emit(farm, node.Limited{Level: 2})
}

// sink takes the site back to its low band, and the relays down after a while.
func (s *story) sink(after time.Duration) {
	s.change(low).emit(farm, node.Limited{Level: 1}).commit(1, 1).wait(after).grant(tail, 1).grant(head, 1)
}

func (s *story) cut(nodes ...node.ID) *story { return s.oneWay(1, "", nodes...) }

func (s *story) oneWay(id int, direction string, nodes ...node.ID) *story {
	return s.add(history.Record{Kind: history.Inject, ID: id, Failure: &history.Failure{Kind: "partition", Direction: direction, Nodes: nodes}})
}

// estrange cuts each agent off from the others, and leaves it its relays and sites.
func (s *story) estrange() *story {
	for _, agent := range agents {
		failure := &history.Failure{Kind: "partition", Nodes: []node.ID{agent}, AgentsOnly: true}
		s.add(history.Record{Kind: history.Inject, ID: 10 + agent.Index(), Failure: failure})
	}
	return s
}

func (s *story) reconcile() *story {
	for _, agent := range agents {
		s.add(history.Record{Kind: history.Heal, ID: 10 + agent.Index()})
	}
	return s
}

func (s *story) heal() *story { return s.add(history.Record{Kind: history.Heal, ID: 1}) }

// strike starts a fault behind the tail, within the plan's reach.
func (s *story) strike(tailA, headA float64) *story {
	s.faults++
	return s.add(history.Record{Kind: history.Fault, ID: s.faults, ShortCircuit: &history.ShortCircuit{
		Type: "ab", Line: "spur", LimitS: 2, BackupLimitS: s.backupLimitS, Path: []node.ID{tail, head},
		Relays: []history.Seen{{Relay: tail, PhaseA: tailA}, {Relay: head, PhaseA: headA}},
	}})
}

func (s *story) currents(tailA, headA float64) *story {
	return s.add(history.Record{Kind: history.Currents, ID: s.faults, ShortCircuit: &history.ShortCircuit{
		Relays: []history.Seen{{Relay: tail, PhaseA: tailA}, {Relay: head, PhaseA: headA}},
	}})
}

func (s *story) clear() *story {
	return s.add(history.Record{Kind: history.Cleared, ID: s.faults}).do(history.Dropout, tail, head)
}

// fault plays a whole fault, which a relay clears after a time.
func (s *story) fault(by node.ID, after time.Duration) *story {
	return s.strike(900, 900).do(history.Pickup, by).wait(after).do(history.Trip, by).wait(60 * ms).clear()
}

func (s *story) finish() (*report.Report, error) {
	c := check.New(&s.header, s.plan, s.options)
	for i := range s.records {
		c.Part(0).Add(&s.records[i])
	}
	return c.Finish()
}

func (s *story) end() *report.Report {
	s.t.Helper()
	r, err := s.do(history.End).finish()
	require.NoError(s.t, err)
	return r
}
