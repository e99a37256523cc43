package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

const tick = time.Millisecond

// chain is a zone of three relays in series, r0.0 at the head, with three groups each. A backup
// must be on its primary's group or higher, and r0.2 one group above the site's cap.
func chain(agents int) *plan.Plan {
	solar := plan.Site{Control: plan.Permit, Bands: []uint16{500, plan.FullOutput}, Zones: []int{0}}
	zone := &plan.Zone{
		Agents: agents, Sites: []plan.Site{solar},
		Bounds: []plan.Bound{{Terms: []plan.Term{{Amps: []int32{1, 2}}}}},
	}
	for _, hold := range []time.Duration{2500, 3700, 4900} {
		zone.Relays = append(zone.Relays, plan.Relay{
			Ladder: make([]protection.Settings, 3), Valid: make([]plan.Conditions, 3),
			Hold: hold * time.Millisecond, Stagger: time.Second,
		})
	}
	zone.Relays[2].Valid = []plan.Conditions{{{AtMost: 0}}, {{AtMost: 1}}, nil}
	never := plan.Conditions{{Bound: plan.Never}}
	for backup := range 2 {
		zone.Pairs = append(zone.Pairs, plan.Pair{
			Primary: backup + 1, Backup: backup, Ordered: true,
			Compatible: [][]plan.Conditions{{nil, nil, nil}, {never, nil, nil}, {never, never, nil}},
		})
	}
	return &plan.Plan{Sites: zone.Sites, Zones: []*plan.Zone{zone}}
}

// testKeys derives every key from the nodes' names.
type testKeys node.ID

func signer(id node.ID) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(id.String()))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (k testKeys) Shared(peer node.ID) ([32]byte, bool) {
	return sha256.Sum256(fmt.Append(nil, min(node.ID(k), peer), max(node.ID(k), peer))), true
}

func (k testKeys) Sign(message []byte) node.Signature {
	return node.Signature(ed25519.Sign(signer(node.ID(k)), message))
}

func (testKeys) Verify(id node.ID, message []byte, s node.Signature) bool {
	return ed25519.Verify(signer(id).Public().(ed25519.PublicKey), message, s[:])
}

type datagram struct {
	from, to node.ID
	bytes    []byte
}

// world runs one zone in steps of a millisecond, which is what each hop and each write takes.
type world struct {
	plan    *plan.Plan
	now     node.Time
	boots   uint64
	members map[node.ID]*member
	flying  []datagram
	// tape has every datagram ever sent.
	tape   []datagram
	events []string
	leader node.ID
	latest node.Certificate
	// confirmed has the groups that leaders have given to the record.
	confirmed []plan.Group
	// aliases name the agents by the parts that they had at first.
	aliases map[string]node.ID
}

// member is a node with its disk and its device.
type member struct {
	w       *world
	id      node.ID
	machine node.Machine
	due     node.Time

	cut, diskFull   bool
	stored, writing []byte
	device          relay.State
	digest          node.Digest
	// epoch is the last that a relay adopted.
	epoch uint64
}

// newWorld returns a zone that has settled with its site off.
func newWorld(agents int) *world {
	w := &world{plan: chain(agents), members: map[node.ID]*member{}}
	ids := []node.ID{node.Site(0), node.Relay(0, 0), node.Relay(0, 1), node.Relay(0, 2)}
	for i := range agents {
		ids = append(ids, node.Agent(0, i))
	}
	for _, id := range ids {
		w.members[id] = &member{w: w, id: id}
		w.members[id].start()
	}
	w.run(2 * time.Second)
	w.events, w.aliases = nil, map[string]node.ID{"leader": w.leader}
	for i := 1; i < agents; i++ {
		w.aliases[fmt.Sprint("follower", i)] = node.Agent(0, (w.leader.Index()+i)%agents)
	}
	return w
}

func (m *member) config() node.Config {
	m.w.boots++
	return node.Config{ID: m.id, Boot: m.w.boots, Plan: m.digest, Keys: testKeys(m.id), Outside: m}
}

func (m *member) start() {
	w, zone := m.w, m.w.plan.Zones[0]
	m.due, m.writing, m.device = 0, nil, relay.State{}
	switch m.id.Role() {
	case node.RoleAgent:
		m.machine = agent.New(w.now, m.config(), zone, m, m.stored)
	case node.RoleRelay:
		m.machine = relay.New(w.now, m.config(), relay.SpecOf(zone, m.id.Index()), m)
	default:
		s := site.New(w.now, m.config(), site.SpecOf(w.plan, 0))
		s.Set(w.now, plan.Status{})
		m.machine = s
	}
}

func (m *member) Send(to node.ID, b []byte) {
	if d := (datagram{m.id, to, bytes.Clone(b)}); !m.cut {
		m.w.flying, m.w.tape = append(m.w.flying, d), append(m.w.tape, d)
	}
}

func (m *member) Write(blob []byte)                    { m.writing = blob }
func (m *member) State(node.Time) relay.State          { return m.device }
func (m *member) Select(_ node.Time, group plan.Group) { m.device.Group = group }

func (m *member) Emit(event node.Event) {
	var text string
	switch e := event.(type) {
	case node.Switched:
		text = fmt.Sprintf("on group %d by %s, epoch %d", e.Group, e.Cause, e.Epoch)
	case node.Confirmed:
		m.w.confirmed = append(m.w.confirmed, e.Group)
		return
	case node.Adopted:
		m.epoch = e.Epoch
		return
	case node.Limited:
		text = fmt.Sprintf("may give level %d", e.Level)
	case node.Saved:
		text = fmt.Sprintf("status %d saved in epoch %d", e.Seq, e.Epoch)
	case node.Certified:
		m.w.latest = e.Certificate
		text = fmt.Sprintf("certified epoch %d: %v", e.Certificate.Epoch, e.Certificate.Groups)
	case node.Elected:
		m.w.leader = m.id
		text = fmt.Sprintf("leads term %d", e.Term)
	case node.Deposed:
		text = "steps down"
	case node.Recovered:
		text = fmt.Sprintf("recovered up to index %d", e.LastIndex)
	case node.Refused:
		text = fmt.Sprintf("refused %s: %s", e.Peer, e.Reason)
	default:
		return
	}
	m.w.events = append(m.w.events, fmt.Sprintf("%6.3f %-4s %s\n", m.w.now.Seconds(), m.id, text))
}

func (w *world) run(d time.Duration) {
	ids := slices.Sorted(maps.Keys(w.members))
	for end := w.now + d; w.now < end; {
		w.now += tick
		arriving := w.flying
		w.flying = nil
		for _, id := range ids {
			if m := w.members[id]; m.machine != nil {
				m.advance(arriving)
			}
		}
	}
}

func (m *member) advance(arriving []datagram) {
	now := m.w.now
	if blob := m.writing; blob != nil {
		err := errors.New("disk full")
		if !m.diskFull {
			m.stored, err = blob, nil
		}
		m.writing, m.due = nil, 0
		m.machine.(*agent.Agent).Written(now, err)
	}
	for _, d := range arriving {
		if d.to == m.id && !m.cut {
			m.machine.Receive(now, d.bytes)
			m.due = 0
		}
	}
	if now >= m.due {
		m.due = m.machine.Step(now)
	}
}

// setOutput sets the site's output; 0 disconnects it.
func (w *world) setOutput(output int) {
	m := w.members[node.Site(0)]
	m.machine.(*site.Site).Set(w.now, plan.Status{Connected: output != 0, Output: int16(output)})
	m.due = 0
}

func (w *world) groups() (groups []plan.Group) {
	for r := range 3 {
		groups = append(groups, w.members[node.Relay(0, r)].device.Group)
	}
	return groups
}
