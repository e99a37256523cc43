package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone's state.
const (
	// Live says that a leader has answered with all that was confirmed before the reading began.
	// In any other state the figures are stale.
	Live = "live"
	// Unbegun says that most of its agents have no log or an old one, and wait for an operator.
	Unbegun = "unbegun"
	// Leaderless says that agents answer, but none of them leads.
	Leaderless = "leaderless"
	// Unheard says that no agent answers. The zone may be working all the same.
	Unheard = "unheard"
)

// Summary is a zone at a glance.
type Summary struct {
	Name string `json:"name"`
	// Number is the one in its nodes' names.
	Number     int    `json:"number"`
	Substation string `json:"substation"`
	State      string `json:"state"`
	// AgeS is how old the leader's last answer is. Epoch, Term and Tallies are nil if there has been none.
	AgeS  float64 `json:"age_s"`
	Epoch *uint64 `json:"epoch"`
	Term  *uint64 `json:"term"`
	// MeteredAgeS is the age of the oldest reading of a relay on a metered link. Mode and Tallies rest on that.
	MeteredAgeS float64 `json:"metered_age_s,omitempty"`
	// Mode is the one that the feeder has, and Shortfalls say why that is less than OrderedMode. Each mode is nil if it is not known.
	Mode        *string              `json:"mode"`
	OrderedMode *string              `json:"ordered_mode"`
	Shortfalls  []achieved.Shortfall `json:"shortfalls,omitempty"`
	// PlainOrder is the last order with no ID, unless that was for normal.
	PlainOrder string `json:"plain_order,omitempty"`
	// NoFastTrip is set for a feeder with fire risk whose plan has none.
	NoFastTrip *plan.Shortfall `json:"no_fast_trip,omitempty"`
	// ProofOutdated says that only an earlier release has proven its settings, or that nobody has accepted its ordered pairs.
	ProofOutdated bool `json:"proof_outdated,omitempty"`
	// ReclosesBetweenModes says that its plan has two modes for fire with no direct way between them.
	ReclosesBetweenModes bool `json:"recloses_between_modes,omitempty"`
	// Modes are those that can be ordered, if there is a choice.
	Modes  []string `json:"modes,omitempty"`
	Change *Change  `json:"change,omitempty"`
	// Pending are the orders for its transfers and islands that have not been carried out.
	Pending []Pending `json:"pending,omitempty"`
	// Orders are the standing ones that it follows, or is to. Other zones' logs may tell of them.
	Orders []ZoneOrder `json:"orders,omitempty"`
	// Bypassed names the relay that is declared out, if any.
	Bypassed string `json:"bypassed,omitempty"`
	Counts
	*Tallies
	// Attention is what an operator should know, the gravest first.
	Attention []Notice `json:"attention"`
}

// Tallies are what only a leader knows. Fuses are in none of them.
type Tallies struct {
	Adapted    int `json:"relays_adapted"`
	Silent     int `json:"relays_silent"`
	Inactive   int `json:"relays_inactive"`
	Local      int `json:"relays_local"`
	Unwritable int `json:"relays_unwritable"`
	InDoubt    int `json:"relays_in_doubt"`
	Unvouched  int `json:"-"` // Attention names each
	Astray     int `json:"relays_astray"`
	Metered    int `json:"relays_metered"`
	// Local includes Astray. Exposed counts those relays, and the switches that are in force without their settings.
	Exposed int `json:"exposures"`
	// Uncommissioned relays need a pass that they lack, and Revoked ones have lost theirs.
	Uncommissioned int `json:"relays_uncommissioned"`
	Revoked        int `json:"relays_revoked"`
	Unbound        int `json:"sites_unbound"`
	Holds          int `json:"holds"`
	// StuckOpen counts the switches that have load cut off and will not close by themselves. Clients have their alarms.
	StuckOpen int `json:"-"`
}

// Counts are what the client knows by itself.
type Counts struct {
	Relays       int `json:"relay_count"`
	Agents       int `json:"agent_count"`
	AgentsReady  int `json:"agents_ready"`
	DisksFailing int `json:"disks_failing"`
	Troubled
	// Switches and Elections are those that the client has seen.
	Switches  uint64 `json:"switches"`
	Elections uint64 `json:"elections"`
}

// Notice is one thing to know. Its severity is alarm, warning or note.
type Notice struct {
	Severity string `json:"severity"`
	Text     string `json:"text"`
}

// Summaries asks every zone's leader how it stands, and returns them in the plan's order.
func (d *Client) Summaries(ctx context.Context) []Summary {
	read := d.refresh(ctx, d.inService...)
	d.mu.Lock()
	defer d.mu.Unlock()
	now, all := time.Now(), make([]Summary, len(d.inService))
	for i, z := range d.inService {
		all[i] = d.summary(now, z, read)
	}
	return all
}

// Hearing reports whether any zone's leader has answered lately.
func (d *Client) Hearing() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.inService, func(z *zone) bool { return z.state(time.Now(), 0) == Live })
}

func (d *Client) summary(now time.Time, z *zone, read uint64) Summary {
	return d.summaryBesides(absences{}, now, z, read)
}

// summaryBesides gives no warning of the absences that have been told of.
func (d *Client) summaryBesides(told absences, now time.Time, z *zone, read uint64) Summary {
	s := Summary{
		Name: z.plan.Name, Number: z.plan.Index, Substation: d.Grid.Feeders[d.Place(z.plan.Index)].Substation, State: z.state(now, read),
		AgeS: seconds(now.Sub(z.heard)), Counts: z.count(now, read), NoFastTrip: z.noFastTrip, ProofOutdated: z.plan.Outdated, Orders: d.ordersOf(z, read),
	}
	s.Attention = orderNotices(s.Orders)
	if z.view != nil {
		s.Epoch, s.Term, s.Tallies = &z.view.Certificate.Epoch, &z.view.Term, z.tally()
		s.MeteredAgeS = z.meteredAgeS(now)
		s.Mode, s.OrderedMode, s.Shortfalls, s.Change = z.mode(), z.orderedMode(), z.shortfalls(), z.change(now)
		if plain := z.view.Modes.LastPlain(); plain != 0 {
			s.PlainOrder = z.plan.OrderOf(plain)
		}
		if z.out() >= 0 {
			s.Bypassed = z.plan.Relays[z.out()].Name
		}
	}
	if fault := z.plan.CrossingFault(); fault != "" {
		s.ReclosesBetweenModes = true
		s.Attention = append(s.Attention, Notice{"alarm", "it " + fault + ", and may keep one when the other is ordered. Order only one of them, fast-trip if it has that, and have the protection engineer " + plan.CrossingRemedy})
	}
	if z.hasChoice() {
		s.Modes = z.orderables()
	}
	var troubles []Notice
	s.Troubled, troubles = z.troubles(now)
	say := func(severity string, count int, one, many string) {
		if count == 1 {
			s.Attention = append(s.Attention, Notice{severity, one})
		} else if count > 1 {
			s.Attention = append(s.Attention, Notice{severity, fmt.Sprint(count, " ", many)})
		}
	}
	switch s.State {
	case Unheard:
		say("alarm", 1, "no agent answers, so its state is unknown", "")
		return s
	case Unbegun:
		say("alarm", 1, "it has no log, or only an old one, and grants nothing until `ctl begin`", "")
		s.Attention = append(s.Attention, troubles...)
		return s
	case Leaderless:
		say("alarm", 1, "no leader answers; it keeps its mode and takes no order, and any leases run out", "")
	default:
		if s.Bypassed != "" {
			say("alarm", 1, s.Bypassed+" is declared out, and must stay bypassed until it is reinstated", "")
		}
		for _, name := range z.uncovered() {
			say("alarm", 1, name+" is closed without its settings, so faults may find less than the margin", "")
		}
		s.Attention = append(s.Attention, z.stopped(d.attendedIn(z)...)...)
		for _, name := range z.unshed() {
			say("alarm", 1, name+" is connected in an island, where it could feed a fault for too long: switch it off", "")
		}
		if s.Change != nil {
			s.Attention = append(s.Attention, s.Change.notice())
		}
		s.Pending = d.pendingIn(now, z)
		for _, pending := range s.Pending {
			s.Attention = append(s.Attention, pending.notice())
		}
		say("alarm", s.Astray, "1 relay is on an unexpected group, until it is released",
			"relays are on unexpected groups, until they are released")
		say("alarm", s.Inactive, "1 relay is inactive", "relays are inactive")
		say("alarm", s.Local-s.Astray, "1 relay is in local control, so faults may find less than the margin", "relays are in local control, so faults may find less than the margin")
		say("alarm", s.Revoked, "1 relay has lost its pass", "relays have lost their passes")
		say("alarm", s.Unwritable, "1 relay can be read but not written", "relays can be read but not written")
		s.Attention = append(s.Attention, z.doubted()...)
		s.Attention = append(s.Attention, z.modeNotices()...)
		say("warning", s.Silent-told.relays, "1 relay is silent", "relays are silent")
		say("warning", s.Uncommissioned, "1 relay is not commissioned", "relays are not commissioned")
	}
	if s.ProofOutdated {
		s.Attention = append(s.Attention, Notice{"warning", "only an earlier release has proven its settings, or its ordered pairs are not accepted: verify them, or plan again"})
	}
	s.Attention = append(s.Attention, troubles...)
	say("warning", s.DisksFailing, "1 agent's disk fails", "agents' disks fail")
	say("warning", s.Agents-s.AgentsReady-s.DisksFailing-told.agents, "1 agent is down or recovering", "agents are down or recovering")
	if s.State == Live && s.AgentsReady+told.agents <= node.Majority(s.Agents) {
		say("warning", 1, "one more agent's restart would stop it", "")
	}
	if s.State == Live {
		say("warning", s.Unbound-told.sites, "1 site or tie has no known status", "sites or ties have no known status")
		say("note", s.Holds, "1 operator's hold", "operators' holds")
	}
	gravity := func(n Notice) int { return slices.Index([]string{"alarm", "warning", "note"}, n.Severity) }
	slices.SortStableFunc(s.Attention, func(a, b Notice) int { return gravity(a) - gravity(b) })
	return s
}

// Spare is how many more agents the zone can be without.
func (c Counts) Spare() int { return max(0, c.AgentsReady-node.Majority(c.Agents)) }

// state is how the zone stands for a reading with that number.
func (z *zone) state(now time.Time, read uint64) string {
	switch {
	case z.view != nil && z.read >= read && (read > 0 || now.Sub(z.heard) <= staleAfter):
		return Live
	case z.unbegun(now):
		return Unbegun
	case slices.ContainsFunc(z.agents, func(a agent) bool { return now.Sub(a.heard) <= staleAfter/2 }):
		return Leaderless
	}
	return Unheard
}

func (z *zone) unbegun(now time.Time) bool {
	return slices.ContainsFunc(z.agents, func(a agent) bool { return a.unbegun && a.heard.After(z.heard) && now.Sub(a.heard) <= staleAfter })
}

func (z *zone) count(now time.Time, read uint64) Counts {
	c := Counts{Agents: len(z.agents), Switches: z.switches, Elections: z.elections}
	for i := range z.agents {
		switch z.shownHealth(now, read, i) {
		case agentReady:
			c.AgentsReady++
		case agentDiskFailing:
			c.DisksFailing++
		}
	}
	for r := range z.plan.Relays {
		if !z.words[r].fuse {
			c.Relays++
		}
	}
	return c
}

func (z *zone) tally() *Tallies {
	c := &Tallies{Holds: len(z.book.Standing())}
	for r := range z.plan.Relays {
		heard, word := &z.view.Relays[r], &z.words[r]
		switch {
		case word.fuse:
		case word.silent:
			c.Silent++
		case heard.Unheard || heard.Unreadable || heard.Local:
		case heard.Group == plan.Inactive:
			c.Inactive++
		case heard.Group < word.normal:
			c.Adapted++
		}
		switch z.commissioning(r) {
		case uncommissioned, changed, void:
			c.Uncommissioned++
		case revoked:
			c.Revoked++
		}
		if word.metered {
			c.Metered++
		}
		if heard.Local {
			c.Local++
		}
		if heard.Astray {
			c.Astray++
		}
		if z.inDoubt(r) {
			c.InDoubt++
		}
		if heard.Unvouched {
			c.Unvouched++
		}
		if heard.Unwritable {
			c.Unwritable++
		}
	}
	c.Exposed = c.Local + len(z.uncovered())
	for _, notice := range z.stopped() {
		if notice.Severity == "alarm" {
			c.StuckOpen++
		}
	}
	for i := range z.view.Sites {
		if z.lacksStatus(i) {
			c.Unbound++
		}
	}
	return c
}

func (z *zone) lacksStatus(i int) bool {
	site := &z.plan.Sites[i]
	return z.view.Sites[i].Saved.Unbound && site.Refused == "" && !z.held(wire.OneSite, site.Index)
}

func (z *zone) held(subject wire.Subject, index int) bool {
	return z.view != nil && slices.Contains(z.view.Holds, wire.Hold{Subject: subject, Index: index})
}

func seconds(d node.Time) float64 { return float64(d.Microseconds()) / 1e6 }
