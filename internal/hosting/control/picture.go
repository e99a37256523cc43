package control

import (
	"context"
	"slices"
	"time"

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
	HoldList []Hold `json:"hold_list"`
	Moves    []Move `json:"moves"`
	// HoldDates are kept apart, since they depend on what this client has heard and the holds do not.
	HoldDates []HoldDate `json:"hold_dates,omitempty"`
	// ModeOrder says who last ordered a mode, and why. ModeOrders has all who have since it was another, oldest first.
	ModeOrders []ModeOrder `json:"mode_orders,omitempty"`
	ModeOrder  *Hold       `json:"mode_order,omitempty"`
	Agents     []Agent     `json:"agents"`
	Relays     []Relay     `json:"relays"`
	Sites      []Site      `json:"sites"`
	// Transfers are the plan's, so they are there before a leader has answered. Their own nodes say how they stand.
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
	Hold
	CertifiedAt time.Time `json:"certified_at,omitzero"`
}

// Switch is a transfer or an island, with those fields of a Site that the plan gives.
type Switch struct {
	Name    string `json:"name"`
	Island  bool   `json:"island,omitempty"`
	Logged  bool   `json:"logged,omitempty"`
	Refused string `json:"refused,omitempty"`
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

// Zone asks a zone's leader how it stands.
func (d *Client) Zone(ctx context.Context, index int) Zone {
	z := d.zones[index]
	picture, view := d.picture(z, d.refresh(ctx, z))
	if view != nil {
		explain(z.plan, view, picture.Relays) // slow enough to be kept out of the lock
	}
	picture.Relays = slices.DeleteFunc(picture.Relays, func(r Relay) bool { return z.plan.Relays[r.Node.Index()].Vacant() })
	return picture
}

func (d *Client) picture(z *zone, read uint64) (Zone, *wire.View) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	picture := Zone{Summary: d.summary(now, z, read), HoldList: z.holds(), Moves: []Move{}, Relays: []Relay{}, Sites: []Site{}, Transfers: []Switch{}}
	for _, site := range z.plan.Sites {
		if site.Transfer {
			picture.Transfers = append(picture.Transfers, switchOf(z.plan, &site))
		}
	}
	for a, id := range z.ids {
		leads, out := picture.State == Live && z.view.Certificate.Leader == a, z.view != nil && z.view.Absent == id
		picture.Agents = append(picture.Agents, Agent{id, z.shownHealth(now, read, a), leads, out, d.census.MachineOf(id)})
	}
	if z.view == nil {
		return picture, nil
	}
	if picture.Change != nil {
		picture.Moves = z.route(z.goal())
	}
	for _, note := range z.book.LastModes() {
		if note.At == 0 || note.Index != z.view.Modes.Ordered || !z.view.Modes.Plainly() {
			continue
		}
		order := z.holdOf(wire.Note{Author: note.Author})
		picture.ModeOrder = &order
		if !slices.ContainsFunc(picture.ModeOrders, func(h ModeOrder) bool { return h.By == order.By && h.Reason == order.Reason }) {
			picture.ModeOrders = append(picture.ModeOrders, ModeOrder{order, z.certified[note.Placed]})
		}
	}
	for _, note := range z.book.Standing() {
		if at, dated := z.certified[note.Placed]; dated {
			h := z.holdOf(note)
			picture.HoldDates = append(picture.HoldDates, HoldDate{h.ID, h.Relay, h.Site, at})
		}
	}
	picture.Held = new(z.held(wire.WholeZone, 0))
	picture.Certificate = record.CertificateOf(&node.Certified{Certificate: *z.view.Certificate}, d.node.Config.Roster.Digest(d.Plan, z.plan.Index))
	for r := range z.view.Relays {
		picture.Relays = append(picture.Relays, z.relay(now, r, picture.State == Live))
		picture.Relays[r].Machine = d.census.MachineOf(picture.Relays[r].Node)
	}
	for i := range z.view.Sites {
		picture.Sites = append(picture.Sites, z.site(now, i))
		picture.Sites[i].Machine = d.census.MachineOf(picture.Sites[i].Node)
	}
	return picture, z.view
}

// known is nil for the zero that stands for no value.
func known[T comparable](value T) *T {
	var zero T
	if value == zero {
		return nil
	}
	return &value
}

// left is what remains now of a time that the leader gave in its view.
func (z *zone) left(now time.Time, d time.Duration) float64 {
	return seconds(max(0, node.AtLeast(d)-z.delay-now.Sub(z.heard)))
}

func (z *zone) site(now time.Time, i int) Site {
	heard, planned := &z.view.Sites[i], &z.plan.Sites[i]
	site := Site{
		Name: planned.Name, Node: node.Site(planned.Index), Transfer: planned.Transfer, Refused: planned.Refused,
		Cap: top(planned, heard.Cap), PromiseS: z.left(now, heard.Promise),
		Unbound: heard.Saved.Unbound, Held: z.held(wire.OneSite, planned.Index),
	}
	if site.Island, site.Logged = planned.Island, planned.Control == plan.Switched; site.Logged && heard.Positioned {
		site.Position = positions[heard.Position]
	}
	if saved := heard.Saved; saved.Seq > 0 {
		site.Connected, site.Output, site.Wish = &saved.Status.Connected, new(share(saved.Status.Output)), new(top(planned, saved.Wish))
	}
	return site
}
