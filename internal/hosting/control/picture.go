package control

import (
	"context"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// longestLook is how long a reading waits for the leader, before it makes do with the last answer.
const longestLook = 400 * time.Millisecond

// Zone is all that is known of a zone. Until a leader has answered it has no relays or sites.
type Zone struct {
	Summary
	Held        bool                `json:"held"`
	Certificate *record.Certificate `json:"certificate,omitempty"`
	Agents      []Agent             `json:"agents"`
	Relays      []Relay             `json:"relays"`
	Sites       []Site              `json:"sites"`
}

// Agent is one agent's health.
type Agent struct {
	Node   node.ID `json:"node"`
	Health string  `json:"health"`
	Leads  bool    `json:"leads"`
}

// Relay is what a zone's leader last heard from a relay.
type Relay struct {
	Name string  `json:"name"`
	Node node.ID `json:"node"`
	Zone string  `json:"zone"`
	// Stale says that the zone is not live or the relay is silent, so it may have left Group.
	Stale    bool       `json:"stale"`
	Group    plan.Group `json:"group"`
	Assigned plan.Group `json:"assigned"`
	Default  plan.Group `json:"default"`
	Epoch    uint64     `json:"epoch"`
	Since    time.Time  `json:"since,omitzero"`
	// LeaseS is the least time for which it keeps a group other than its default.
	LeaseS     float64 `json:"lease_s"`
	RoundTripS float64 `json:"round_trip_s"`
	Silent     bool    `json:"silent"`
	Busy       bool    `json:"busy"`
	Pinned     bool    `json:"pinned"`
	Held       bool    `json:"held"`
	Fuse       bool    `json:"fuse"`
}

// Site is what a zone has saved of a site or a transfer. Output, Wish and Cap are shares of nameplate.
type Site struct {
	Name      string  `json:"name"`
	Node      node.ID `json:"node"`
	Transfer  bool    `json:"transfer"`
	Connected bool    `json:"connected"`
	Output    float64 `json:"output"`
	Wish      float64 `json:"wish"`
	Cap       float64 `json:"cap"`
	PromiseS  float64 `json:"promise_s"`
	Unbound   bool    `json:"unbound"`
	Held      bool    `json:"held"`
	Refused   string  `json:"refused,omitempty"`
}

// Zone asks a zone's leader how it stands.
func (d *Desk) Zone(ctx context.Context, index int) Zone {
	z := d.zones[index]
	d.mu.Lock()
	stale := z.stale
	d.mu.Unlock()
	if !stale {
		ctx, cancel := context.WithTimeout(ctx, longestLook)
		defer cancel()
		d.askLeader(ctx, z, &wire.Ask{}, func(*wire.View) bool { return true })
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	picture := Zone{Summary: d.summary(now, z), Held: z.held(wire.WholeZone, 0), Relays: []Relay{}, Sites: []Site{}}
	for a, id := range z.ids {
		picture.Agents = append(picture.Agents, Agent{id, z.agents[a].healthAt(now), picture.State == Live && z.view.Certificate.Leader == a})
	}
	if z.view == nil {
		return picture
	}
	picture.Certificate = record.CertificateOf(&node.Certified{Certificate: *z.view.Certificate}, d.Plan.Digest)
	for r := range z.view.Relays {
		picture.Relays = append(picture.Relays, z.relay(now, r))
	}
	for i := range z.view.Sites {
		picture.Sites = append(picture.Sites, z.site(now, i))
	}
	return picture
}

// Relay asks a relay's leader how it stands.
func (d *Desk) Relay(ctx context.Context, id node.ID) (Relay, error) {
	picture := d.Zone(ctx, id.Zone())
	if len(picture.Relays) == 0 {
		return Relay{}, Refuse(Unreachable, "no leader of %s has answered yet", picture.Name)
	}
	return picture.Relays[id.Index()], nil
}

func (z *zone) relay(now time.Time, r int) Relay {
	heard, planned := &z.view.Relays[r], &z.plan.Relays[r]
	relay := Relay{
		Name: planned.Name, Node: node.Relay(z.plan.Index, r), Zone: z.plan.Name,
		Group: heard.Group, Assigned: z.view.Certificate.Groups[r], Default: planned.Default(), Epoch: heard.Epoch, Since: z.moved[r].UTC(),
		LeaseS: seconds(max(0, heard.Lease-now.Sub(z.heard))), RoundTripS: seconds(heard.RoundTrip),
		Silent: heard.Silent, Busy: heard.Busy, Pinned: heard.Pinned, Held: z.held(wire.OneRelay, r), Fuse: planned.IsFuse(),
	}
	if relay.Fuse { // it has no node to hear from
		relay.Group, relay.Silent, relay.Pinned = relay.Default, false, false
	}
	relay.Stale = relay.Silent || z.state(now) != Live
	return relay
}

func (z *zone) site(now time.Time, i int) Site {
	heard, planned := &z.view.Sites[i], &z.plan.Sites[i]
	return Site{
		Name: planned.Name, Node: node.Site(planned.Index), Transfer: planned.Transfer, Refused: planned.Refused,
		Connected: heard.Saved.Status.Connected, Output: share(heard.Saved.Status.Output),
		Wish: top(planned, heard.Saved.Wish), Cap: top(planned, heard.Cap), PromiseS: seconds(max(0, heard.Promise-now.Sub(z.heard))),
		Unbound: heard.Saved.Unbound, Held: z.held(wire.OneSite, planned.Index),
	}
}
