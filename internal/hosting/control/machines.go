package control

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
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// censusShares is the number of slots in which the census looks at every machine once.
	censusShares = int(census.Tick / slotTime)
	// soundingTime is how long a host has to refuse a connection.
	soundingTime = 2500 * time.Millisecond
	// mostNamed is how many machines may each have a notice of the same trouble.
	mostNamed = 5
)

// SetMachines takes in which nodes each machine runs.
func (d *Client) SetMachines(machines []service.Machine) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.census == nil || !reflect.DeepEqual(machines, d.machines) {
		d.machines, d.census = machines, census.New(enquirer{d.node, d}, d.node.Config.Node, machines)
	}
}

// Hear implements service.Hailer.
func (d *Client) Hear(w *hail.Word, authentic bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.census.Hear(time.Now(), w, authentic)
	for _, p := range d.rollCalls {
		p.Hear(w, authentic)
	}
}

// HearPresence implements service.Hailer.
func (d *Client) HearPresence(w *hail.Word, source netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.census.HearPresence(time.Now(), w, source)
}

// Blind implements service.Hailer.
func (d *Client) Blind() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.hearsMajority()
}

// hearsMajority reports whether some zone would still be heard after any stop that it can bear.
func (d *Client) hearsMajority() bool { return slices.ContainsFunc(d.inService, (*zone).mostAreHeard) }

func (z *zone) mostAreHeard() bool {
	now, heard := time.Now(), 0
	for i := range z.agents {
		if z.agents[i].healthAt(now) != agentSilent {
			heard++
		}
	}
	return z.state(now, 0) == Live && heard >= node.Majority(len(z.agents))
}

func (d *Client) undelivered(to netip.AddrPort, why host.Obstacle) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.census.Undelivered(to, why)
}

func (d *Client) noteRefusal(event node.Event) {
	e, refused := event.(node.Refused)
	if !refused {
		return
	}
	if e.Peer.Role() == node.RoleAgent {
		d.Note(e.Peer.Zone(), "refused", "agent "+e.Peer.String()+" is refused: "+e.Reason)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.census.Refused(e.Peer)
}

// Machines is how every machine stands.
type Machines struct {
	Attention []Notice         `json:"attention"`
	Machines  []census.Machine `json:"machines"`
}

func errNoMachines() error {
	return Refuse(NotFound, "this API's configuration lists no machines: run epochrelay deploy again, copy its folder, and reload it")
}

// Machines answers from what has been heard, and asks nothing.
func (d *Client) Machines() (Machines, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.machines) == 0 {
		return Machines{}, errNoMachines()
	}
	all := d.census.Report(time.Now())
	return Machines{machineNotices(all), all}, nil
}

// machineNotices has one for each machine's trouble, but a single one where many have the same. Alarms come first.
func machineNotices(all []census.Machine) []Notice {
	var texts []string
	notices := []Notice{}
	having := map[string][]string{}
	for _, m := range all {
		for _, t := range m.Troubles {
			if t.Cause == census.SecondNode {
				notices = append(notices, Notice{"alarm", "machine " + m.Name + " " + t.Text})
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
			notices = append(notices, Notice{"warning", fmt.Sprintf("each of %d machines (%s) %s", len(names), words.List(names, mostNamed), text)})
			continue
		}
		for _, name := range names {
			notices = append(notices, Notice{"warning", "machine " + name + " " + text})
		}
	}
	return notices
}

// Overview is every zone at a glance, and the machines' notices.
type Overview struct {
	Zones     []Summary `json:"zones"`
	Machines  int       `json:"machine_count"`
	Attention []Notice  `json:"attention"`
}

// Overview asks every zone's leader how it stands. If it is to fold, zones do not repeat the warnings that a machine's notice stands for.
func (d *Client) Overview(ctx context.Context, fold bool) Overview {
	read := d.refresh(ctx, d.inService...)
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	machines, unheard := d.census.Report(now), map[string]census.Trouble{}
	for _, m := range machines {
		if i := slices.IndexFunc(m.Troubles, func(t census.Trouble) bool { return t.Cause.ExplainsSilence() }); i >= 0 {
			unheard[m.Name] = m.Troubles[i]
		}
	}
	isTold := func(id node.ID) bool {
		t, troubled := unheard[d.census.MachineOf(id)]
		concerned := t.Nodes == nil || slices.Contains(t.Nodes, id)
		return troubled && (concerned || id.Role() != node.RoleSite) // a site that is heard can have no status too
	}
	o := Overview{make([]Summary, len(d.inService)), len(machines), machineNotices(machines)}
	var spareless, silent []string
	for i, z := range d.inService {
		var told absences
		if fold && len(unheard) > 0 {
			told = z.absences(now, isTold)
		}
		s := d.summaryBesides(told, now, z, read)
		if s.State == Live && told.agents > 0 && s.Spare() == 0 {
			spareless = append(spareless, s.Name)
		}
		if s.State == Live && told.relays+told.sites > 0 {
			silent = append(silent, s.Name)
		}
		o.Zones[i] = s
	}
	o.warnOf(spareless, "one more agent's restart would stop")
	o.warnOf(silent, "relays or sites are silent in")
	return o
}

// warnOf says once what the machines' troubles mean for some zones.
func (o *Overview) warnOf(zones []string, text string) {
	if len(zones) > 0 {
		o.Attention = append(o.Attention, Notice{"warning", text + " " + countedZones(zones)})
	}
}

func countedZones(names []string) string {
	return fmt.Sprintf("%s (%s)", words.Count(len(names), "zone"), words.List(names, mostNamed))
}

// absences counts some of a zone's nodes that are not heard.
type absences struct{ agents, relays, sites int }

func (z *zone) absences(now time.Time, counts func(node.ID) bool) (a absences) {
	for i, id := range z.ids {
		if z.agentAccount(now, i).Missed && counts(id) {
			a.agents++
		}
	}
	for r := range z.words {
		if z.words[r].silent && z.relayAccount(r).Missed && counts(node.Relay(z.plan.Index, r)) {
			a.relays++
		}
	}
	for i := range z.plan.Sites {
		if z.view != nil && z.lacksStatus(i) && counts(node.Site(z.plan.Sites[i].Index)) {
			a.sites++
		}
	}
	return a
}

// enquirer is the client as a census.Outside. It is used with the lock held.
type enquirer struct {
	*service.Node
	d *Client
}

func (e enquirer) Blind() bool { return !e.d.hearsMajority() }

func (e enquirer) PlanOf(peer node.ID) node.Digest { return e.Setup.PlanOf(peer) }

// Sound tries TCP at a node's own port. Nothing listens there, so a host that is up refuses it.
func (e enquirer) Sound(at netip.AddrPort, found func(up bool)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), soundingTime)
		defer cancel()
		conn, err := host.OrLinux(e.Config.World).Dial(ctx, "tcp", at.String())
		if err == nil {
			_ = conn.Close() // nothing was sent
		}
		e.d.mu.Lock()
		defer e.d.mu.Unlock()
		found(err == nil || errors.Is(err, syscall.ECONNREFUSED))
	}()
}

func (e enquirer) AgentsOf(id node.ID) []node.ID {
	sites, zone := e.d.Plan.Sites, len(e.d.zones)
	switch role := id.Role(); {
	case role == node.RoleAgent, role == node.RoleRelay:
		zone = id.Zone()
	case role == node.RoleSite && id.Index() < len(sites) && len(sites[id.Index()].Zones) > 0:
		zone = sites[id.Index()].Zones[0]
	}
	if zone >= len(e.d.zones) {
		return nil
	}
	return e.d.zones[zone].ids
}

func (e enquirer) Account(now time.Time, id node.ID) census.Account {
	if id.Zone() >= len(e.d.zones) {
		return census.Account{}
	}
	switch z := e.d.zones[id.Zone()]; {
	case id.Role() == node.RoleAgent && id.Index() < len(z.agents):
		return z.agentAccount(now, id.Index())
	case id.Role() == node.RoleRelay && id.Index() < len(z.words) && z.view != nil && !z.stale:
		return z.relayAccount(id.Index())
	}
	return census.Account{}
}

func (z *zone) agentAccount(now time.Time, i int) census.Account {
	a := &z.agents[i]
	account, health := census.Account{Spoke: a.spoke}, a.healthAt(now)
	account.Missed = health == agentSilent || health == agentCutOff
	account.BadDisk = health != agentSilent && (a.diskFailing || a.troubles.RecordFailing || a.troubles.StateDamaged)
	switch {
	case health == agentCutOff && a.cutOff:
		account.MissedBy = z.ids[z.view.Certificate.Leader]
	case health == agentCutOff:
		if j := slices.IndexFunc(a.deaf, func(j int) bool { return z.agents[j].healthAt(now) == agentReady }); j >= 0 {
			account.MissedBy = z.ids[a.deaf[j]]
		}
	case z.view != nil && !z.stale && !a.cutOff && z.heard.Sub(z.termHeard) > absentAfter: // a new leader has yet to miss any
		account.Vouched = z.heard.Add(-absentAfter)
	}
	return account
}

func (z *zone) relayAccount(r int) census.Account {
	switch word := &z.words[r]; {
	case z.view.Relays[r].Unreadable: // its leader has it as silent, however well its machine is
		return census.Account{}
	case word.silent:
		return census.Account{Missed: true, MissedBy: z.ids[z.view.Certificate.Leader]}
	case z.view.Relays[r].Unheard:
		return census.Account{}
	case word.metered:
		return census.Account{Vouched: word.read}
	}
	return census.Account{Vouched: z.heard.Add(-absentAfter)}
}
