// Package describe turns a zone's picture into the API's JSON, and into sentences for people. It has no state, reads no clock, and asks no node anything.
package describe

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Zone is all that is known of a zone. Until a leader has answered it has no relays or sites.
type Zone struct {
	Summary
	Held        *bool               `json:"held"`
	Certificate *record.Certificate `json:"certificate,omitempty"`
	// HoldList has each person's holds, and Moves those of the change under way.
	HoldList []reply.Hold   `json:"hold_list"`
	Moves    []picture.Move `json:"moves"`
	// HoldDates are kept apart, since they depend on what this client has heard and the holds do not.
	HoldDates []HoldDate `json:"hold_dates,omitempty"`
	// ModeOrder says who last ordered a mode, and why. ModeOrders has all who have since it was another, oldest first.
	ModeOrders []ModeOrder `json:"mode_orders,omitempty"`
	ModeOrder  *reply.Hold `json:"mode_order,omitempty"`
	Agents     []Agent     `json:"agents"`
	Relays     []Relay     `json:"relays"`
	Sites      []Site      `json:"sites"`
	// Unprotected is set while some of its lines lack the fast trip that is ordered.
	Unprotected *Unprotected `json:"unprotected,omitempty"`
	// Transfers are the plan's, so they are there before a leader has answered. Only their own nodes give leave to close.
	Transfers []Switch `json:"transfers"`
}

// HoldDate says when a hold was certified. Only the leader that did so can tell.
type HoldDate struct {
	ID          string    `json:"id"`
	Relay       string    `json:"relay,omitempty"`
	Site        string    `json:"site,omitempty"`
	CertifiedAt time.Time `json:"certified_at"`
}

// ModeOrder is one person's order for a mode. CertifiedAt is as in a HoldDate, or zero.
type ModeOrder struct {
	reply.Hold
	CertifiedAt time.Time `json:"certified_at,omitzero"`
}

// Switch is a transfer or an island.
type Switch struct {
	Name    string `json:"name"`
	Island  bool   `json:"island,omitempty"`
	Logged  bool   `json:"logged,omitempty"`
	Refused string `json:"refused,omitempty"`
	// Route says how it stands, by what the zone has heard.
	Route picture.Route `json:"route"`
	// FireDay says that this feeder can serve it from fast trip. DeclinedInFire says why it cannot.
	FireDay        bool   `json:"fire_day,omitempty"`
	DeclinedInFire string `json:"declined_in_fire,omitempty"`
}

func switchOf(z *plan.Zone, site *plan.Site) Switch {
	s, fast := Switch{Name: site.Name, Island: site.Island, Logged: site.Control == plan.Switched, Refused: site.Refused}, z.ForFastTrip()
	s.FireDay = fast != 0 && z.ModeFrom(fast, site.Index) != 0
	names, causes := z.DeclinedInFire()
	if i := slices.Index(names, site.Name); i >= 0 {
		s.DeclinedInFire = causes[i]
	}
	return s
}

// Agent is one agent's health.
type Agent struct {
	Node   node.ID `json:"node"`
	Health string  `json:"health"`
	Leads  bool    `json:"leads"`
	// Out says that the zone's log, as last read, leaves it out of every majority.
	Out bool `json:"out"`
	// Machine is empty, here as for relays and sites, if the API knows no machines.
	Machine string `json:"machine,omitempty"`
}

// Site is what a zone has saved of a site or a transfer. Output, Wish and Cap are shares of nameplate.
type Site struct {
	Name     string  `json:"name"`
	Node     node.ID `json:"node"`
	Machine  string  `json:"machine,omitempty"`
	Transfer bool    `json:"transfer"`
	// Connected, Output and Wish are nil if no status is saved.
	Connected *bool    `json:"connected"`
	Output    *float64 `json:"output"`
	Wish      *float64 `json:"wish"`
	Cap       float64  `json:"cap"`
	PromiseS  float64  `json:"promise_s"`
	Unbound   bool     `json:"unbound"`
	Held      bool     `json:"held"`
	// Island is set for an island's boundary. Logged is set for a switch with logged permits, whose Position is as last heard.
	Island   bool   `json:"island,omitempty"`
	Logged   bool   `json:"logged,omitempty"`
	Position string `json:"position,omitempty"`
	Refused  string `json:"refused,omitempty"`
}

// ZoneOf gives all that is known of a zone. Explain adds the table's reasons.
func ZoneOf(z *picture.Zone, now time.Time, read uint64, summary Summary, utility *picture.Watcher, machineOf func(node.ID) string, planDigest func() string) Zone {
	described := Zone{Summary: summary, HoldList: z.Holds(), Moves: []picture.Move{}, Relays: []Relay{}, Sites: []Site{}, Transfers: []Switch{}}
	for place, site := range z.Plan.Sites {
		if !site.Transfer {
			continue
		}
		s := switchOf(z.Plan, &site)
		s.Route = picture.RouteUnknown
		if summary.State == picture.Live {
			s.Route = utility.RouteOf(z, now, place)
		}
		described.Transfers = append(described.Transfers, s)
	}
	for a, id := range z.IDs {
		leads, out := described.State == picture.Live && z.View.Certificate.Leader == a, z.View != nil && z.View.Absent == id
		described.Agents = append(described.Agents, Agent{id, z.ShownHealth(now, read, a), leads, out, machineOf(id)})
	}
	if z.View == nil {
		return described
	}
	if described.Change != nil {
		described.Moves = z.Route(z.Goal())
	}
	for _, note := range z.Book.LastModes() {
		if note.At == 0 || note.Index != z.View.Modes.Ordered || !z.View.Modes.Plainly() {
			continue
		}
		order := z.HoldOf(wire.Note{Author: note.Author})
		described.ModeOrder = &order
		if !slices.ContainsFunc(described.ModeOrders, func(h ModeOrder) bool { return h.By == order.By && h.Reason == order.Reason }) {
			described.ModeOrders = append(described.ModeOrders, ModeOrder{order, z.Certified[note.Placed]})
		}
	}
	for _, note := range z.Book.Standing() {
		if at, dated := z.Certified[note.Placed]; dated && note.Subject.IsOperators() {
			h := z.HoldOf(note)
			described.HoldDates = append(described.HoldDates, HoldDate{h.ID, h.Relay, h.Site, at})
		}
	}
	described.Held = new(z.Held(wire.WholeZone, 0))
	described.Certificate = record.CertificateOf(&node.Certified{Certificate: *z.View.Certificate}, planDigest())
	for r := range z.View.Relays {
		described.Relays = append(described.Relays, relayOf(z, now, r, described.State == picture.Live))
		described.Relays[r].Machine = machineOf(z.Serving(r))
	}
	for i := range z.View.Sites {
		described.Sites = append(described.Sites, siteOf(z, now, i))
		described.Sites[i].Machine = machineOf(described.Sites[i].Node)
	}
	return described
}

// timeLeft is what remains now of a time that the leader gave in its view.
func timeLeft(z *picture.Zone, now time.Time, d time.Duration) float64 {
	return reply.Seconds(max(0, node.AtLeast(d)-z.Delay-now.Sub(z.Heard)))
}

func siteOf(z *picture.Zone, now time.Time, i int) Site {
	heard, planned := &z.View.Sites[i], &z.Plan.Sites[i]
	site := Site{
		Name: planned.Name, Node: node.Site(planned.Index), Transfer: planned.Transfer, Refused: planned.Refused,
		Cap: reply.Top(planned, heard.Cap), PromiseS: timeLeft(z, now, heard.Promise),
		Unbound: heard.Saved.Unbound, Held: z.Held(wire.OneSite, planned.Index),
	}
	site.Island, site.Logged = planned.Island, planned.Control == plan.Switched
	if site.Logged && heard.Positioned {
		site.Position = reply.Positions[heard.Position]
	}
	if saved := heard.Saved; saved.Seq > 0 {
		site.Connected, site.Output, site.Wish = &saved.Status.Connected, new(reply.Share(saved.Status.Output)), new(reply.Top(planned, saved.Wish))
	}
	return site
}
