// Package fleet says how the deployment's machines stand, by a census of them, and whether some can be stopped.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// censusShares is the number of slots in which the census looks at every machine once.
	censusShares = int(census.Tick / picture.SlotTime)
	// soundingTime is how long a host has to refuse a connection.
	soundingTime = 2500 * time.Millisecond
	// mostNamed is how many machines may each have a notice of the same trouble.
	mostNamed = 5
)

// Node is what the census needs of the operator's node.
type Node interface {
	picture.Loop
	Hail(to node.ID, w *hail.Word)
	RouteTo(peer node.ID) (at netip.AddrPort, dialsOut bool)
}

// Client knows how the deployment's machines stand, and which may stop. The watcher's lock guards it.
type Client struct {
	watcher  *picture.Watcher
	standing *standing.Client
	node     Node
	setup    node.Config
	self     node.ID
	world    host.World
	plan     *plan.Plan

	machines []nodeconfig.Machine
	census   *census.Census
	// rollCalls are those of the readers that want a word from every agent, and not only from leaders.
	rollCalls []*census.Probing
}

// New returns one that has heard none of some machines yet.
func New(w *picture.Watcher, orders *standing.Client, n Node, setup node.Config, world host.World, machines []nodeconfig.Machine) *Client {
	d := &Client{watcher: w, standing: orders, node: n, setup: setup, self: setup.ID, world: world, plan: w.Names.Plan}
	d.SetMachines(machines)
	return d
}

// Look gives the census its share of a slot. It needs the lock.
func (d *Client) Look(now time.Time, slot int) {
	d.census.Look(now, slot%censusShares, censusShares)
}

// CallsRoll reports whether a reader wants a word from every agent. It needs the lock.
func (d *Client) CallsRoll() bool { return len(d.rollCalls) > 0 }

// MachineOf names a node's machine, if that is known. It needs the lock.
func (d *Client) MachineOf(id node.ID) string { return d.census.MachineOf(id) }

// Report is how every machine stands. It needs the lock.
func (d *Client) Report(now time.Time) []census.Machine { return d.census.Report(now) }

// SetMachines takes in which nodes each machine runs.
func (d *Client) SetMachines(machines []nodeconfig.Machine) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	if d.census == nil || !reflect.DeepEqual(machines, d.machines) {
		d.machines, d.census = machines, census.New(enquirer{d.node, d}, d.self, machines)
	}
	var nodes []node.ID
	for _, m := range machines {
		nodes = append(nodes, m.Nodes...)
	}
	d.watcher.SetStandbys(nodes)
}

// Hear takes in the answer to a hail.
func (d *Client) Hear(w *hail.Word, authentic bool) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.census.Hear(time.Now(), w, authentic)
	for _, p := range d.rollCalls {
		p.Hear(w, authentic)
	}
}

// Blind reports whether no zone would be heard after a stop that it can bear.
func (d *Client) Blind() bool {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return !d.hearsMajority()
}

// HearPresence takes in a word that a node has sent unasked, and where from. It returns the reply, or nil.
func (d *Client) HearPresence(w *hail.Word, source netip.Addr) *hail.Word {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return d.census.HearPresence(time.Now(), w, source)
}

// hearsMajority reports whether some zone would still be heard after any stop that it can bear.
func (d *Client) hearsMajority() bool {
	return slices.ContainsFunc(d.watcher.InService, mostAreHeard)
}

func mostAreHeard(z *picture.Zone) bool {
	now, heard := time.Now(), 0
	for i := range z.Agents {
		if z.Agents[i].HealthAt(now) != picture.AgentSilent {
			heard++
		}
	}
	return z.State(now, 0) == picture.Live && heard >= node.Majority(len(z.Agents))
}

// Undelivered takes in that a datagram could not be delivered.
func (d *Client) Undelivered(to netip.AddrPort, why host.Obstacle) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.census.Undelivered(to, why)
}

// NoteRefusal takes in that the node has refused a peer.
func (d *Client) NoteRefusal(event node.Event) {
	e, refused := event.(node.Refused)
	if !refused {
		return
	}
	if e.Peer.Role() == node.RoleAgent {
		d.watcher.Note(e.Peer.Zone(), "refused", "agent "+e.Peer.String()+" is refused: "+e.Reason)
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.census.Refused(e.Peer)
}

// Machines is how every machine stands.
type Machines struct {
	Attention []reply.Notice   `json:"attention"`
	Machines  []census.Machine `json:"machines"`
}

func errNoMachines() error {
	return reply.Refuse(reply.NotFound, "this API's configuration lists no machines: run epochrelay deploy again, copy its folder, and reload it")
}

// Machines answers from what has been heard, and asks nothing.
func (d *Client) Machines() (Machines, error) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	if len(d.machines) == 0 {
		return Machines{}, errNoMachines()
	}
	all := d.census.Report(time.Now())
	return Machines{MachineNotices(all), all}, nil
}

// MachineNotices has one for each machine's trouble, but a single one where many have the same. Alarms come first.
func MachineNotices(all []census.Machine) []reply.Notice {
	var texts []string
	notices := []reply.Notice{}
	having := map[string][]string{}
	for _, m := range all {
		for _, t := range m.Troubles {
			if t.Cause == census.SecondNode {
				notices = append(notices, reply.Notice{Severity: "alarm", Text: "machine " + m.Name + " " + t.Text})
				continue
			}
			if having[t.Text] == nil {
				texts = append(texts, t.Text)
			}
			having[t.Text] = append(having[t.Text], m.Name)
		}
	}
	for _, text := range texts {
		names := having[text]
		if len(names) > mostNamed {
			notices = append(notices, reply.Notice{Severity: "warning", Text: fmt.Sprintf("each of %d machines (%s) %s", len(names), words.List(names, mostNamed), text)})
			continue
		}
		for _, name := range names {
			notices = append(notices, reply.Notice{Severity: "warning", Text: "machine " + name + " " + text})
		}
	}
	return notices
}

// CountedZones counts some zones, and names the first few.
func CountedZones(names []string) string {
	return fmt.Sprintf("%s (%s)", words.Count(len(names), "zone"), words.List(names, mostNamed))
}

// AbsencesOf counts those of a zone's nodes that are not heard, and that count.
func AbsencesOf(z *picture.Zone, now time.Time, counts func(node.ID) bool) (a describe.Absences) {
	for i, id := range z.IDs {
		if agentAccount(z, now, i).Missed && counts(id) {
			a.Agents++
		}
	}
	for r := range z.Words {
		if z.Words[r].Silent && relayAccount(z, r).Missed && counts(z.Serving(r)) {
			a.Relays++
		}
	}
	for i := range z.Plan.Sites {
		if z.View != nil && describe.LacksStatus(z, i) && counts(node.Site(z.Plan.Sites[i].Index)) {
			a.Sites++
		}
	}
	return a
}

// enquirer is the client as a census.Outside. It is used with the lock held.
type enquirer struct {
	Node
	d *Client
}

func (e enquirer) Blind() bool { return !e.d.hearsMajority() }

func (e enquirer) PlanOf(peer node.ID) node.Digest { return e.d.setup.PlanOf(peer) }

// Sound tries TCP at a node's own port. Nothing listens there, so a host that is up refuses it.
func (e enquirer) Sound(at netip.AddrPort, found func(up bool)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), soundingTime)
		defer cancel()
		conn, err := e.d.world.Dial(ctx, "tcp", at.String())
		if err == nil {
			_ = conn.Close() // nothing was sent
		}
		e.d.watcher.Lock()
		defer e.d.watcher.Unlock()
		found(err == nil || errors.Is(err, syscall.ECONNREFUSED))
	}()
}

func (e enquirer) AgentsOf(id node.ID) []node.ID {
	sites, zone := e.d.plan.Sites, len(e.d.watcher.Zones)
	switch role := id.Role(); {
	case role == node.RoleAgent, role == node.RoleRelay:
		zone = id.Zone()
	case role == node.RoleSite && id.Index() < len(sites) && len(sites[id.Index()].Zones) > 0:
		zone = sites[id.Index()].Zones[0]
	}
	if zone >= len(e.d.watcher.Zones) {
		return nil
	}
	return e.d.watcher.Zones[zone].IDs
}

func (e enquirer) Account(now time.Time, id node.ID) census.Account {
	if id.Zone() >= len(e.d.watcher.Zones) {
		return census.Account{}
	}
	switch z := e.d.watcher.Zones[id.Zone()]; {
	case id.Role() == node.RoleAgent && id.Index() < len(z.Agents):
		return agentAccount(z, now, id.Index())
	case id.Role() == node.RoleRelay && id.Index() < len(z.Words) && z.View != nil && !z.Stale:
		if id != z.Serving(id.Index()) {
			return spareAccount(z, id.Index())
		}
		return relayAccount(z, id.Index())
	}
	return census.Account{}
}

func agentAccount(z *picture.Zone, now time.Time, i int) census.Account {
	a := &z.Agents[i]
	account, health := census.Account{Spoke: a.Spoke}, a.HealthAt(now)
	account.Missed = health == picture.AgentSilent || health == picture.AgentCutOff
	account.BadDisk = health != picture.AgentSilent && (a.DiskFailing || a.Troubles.RecordFailing || a.Troubles.StateDamaged)
	switch {
	case health == picture.AgentCutOff && a.CutOff:
		account.MissedBy = z.IDs[z.View.Certificate.Leader]
	case health == picture.AgentCutOff:
		if j := slices.IndexFunc(a.Deaf, func(j int) bool { return z.Agents[j].HealthAt(now) == picture.AgentReady }); j >= 0 {
			account.MissedBy = z.IDs[a.Deaf[j]]
		}
	case z.View != nil && !z.Stale && !a.CutOff && z.Heard.Sub(z.TermHeard) > picture.AbsentAfter: // a new leader has yet to miss any
		account.Vouched = z.Heard.Add(-picture.AbsentAfter)
	}
	return account
}

// spareAccount is that of the node which does not serve a relay. One of which its leader does not know would not take over either.
func spareAccount(z *picture.Zone, r int) census.Account {
	switch z.View.Relays[r].Spare {
	case wire.SpareAnswers:
		return census.Account{Spare: true, StandsBy: true}
	case wire.SpareUnheard:
		return census.Account{Spare: true}
	}
	return census.Account{Spare: true, Missed: true, MissedBy: z.IDs[z.View.Certificate.Leader]}
}

func relayAccount(z *picture.Zone, r int) census.Account {
	switch word := &z.Words[r]; {
	case z.View.Relays[r].Unreadable: // its leader has it as silent, however well its machine is
		return census.Account{}
	case word.Silent:
		return census.Account{Missed: true, MissedBy: z.IDs[z.View.Certificate.Leader]}
	case z.View.Relays[r].Unheard:
		return census.Account{}
	case word.Metered:
		return census.Account{Vouched: word.Read}
	}
	return census.Account{Vouched: z.Heard.Add(-picture.AbsentAfter)}
}
