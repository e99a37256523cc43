package plan

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Roster numbers sites and relays by name. A plan numbers them by their places in the grid, which
// shift when one is added or removed. Nodes, logs and records need numbers that last, so a
// roster only grows, and what has left it leaves a vacancy.
type Roster struct {
	// Sites has each one's kind and name, as in "transfer F1-to-F2".
	Sites []string `json:"sites"`
	// Relays has each zone's names.
	Relays [][]string `json:"relays"`
	// Digests has, for each zone, that of the plan which its nodes were last given. Empty stands for the present one.
	Digests []string `json:"digests,omitempty"`
}

// Kind is site, transfer or island.
func (s *Site) Kind() string {
	switch {
	case s.Island:
		return "island"
	case s.Transfer:
		return "transfer"
	}
	return "site"
}

func (s *Site) listing() string { return s.Kind() + " " + s.Name }

// Vacant reports whether this only keeps a number for a site that the plan does not have.
func (s *Site) Vacant() bool { return s.Name == "" }

// Vacant reports the same of a relay. Like a fuse, a vacancy has no node.
func (r *Relay) Vacant() bool { return r.Name == "" }

// With returns the roster with whatever else a plan has, after the rest. The receiver may be nil.
func (r *Roster) With(p *Plan) *Roster {
	more := &Roster{Relays: make([][]string, len(p.Zones))}
	if r != nil {
		more.Sites, more.Digests = slices.Clone(r.Sites), slices.Clone(r.Digests)
		copy(more.Relays, r.Relays)
	}
	listed := more.siteNumbers()
	for i := range p.Sites {
		if _, known := listed[p.Sites[i].listing()]; !known && !p.Sites[i].Vacant() {
			more.Sites = append(more.Sites, p.Sites[i].listing())
		}
	}
	for z, zone := range p.Zones {
		for i := range zone.Relays {
			if relay := &zone.Relays[i]; !relay.Vacant() && !slices.Contains(more.Relays[z], relay.Name) {
				more.Relays[z] = append(slices.Clip(more.Relays[z]), relay.Name)
			}
		}
	}
	return more
}

// Only returns the roster without the names that a plan lacks. Their numbers stay unused, so
// that other equipment of the same name inherits nothing.
func (r *Roster) Only(p *Plan) *Roster {
	only, has := &Roster{Sites: make([]string, len(r.Sites)), Digests: r.Digests}, new(Roster).With(p).siteNumbers()
	for number, listing := range r.Sites {
		if _, stays := has[listing]; stays {
			only.Sites[number] = listing
		}
	}
	for z, zone := range p.Zones {
		only.Relays = append(only.Relays, slices.Clone(r.Relays[z]))
		for number, name := range r.Relays[z] {
			if zone.RelayNamed(name) == nil {
				only.Relays[z][number] = ""
			}
		}
	}
	return only
}

func (r *Roster) siteNumbers() map[string]int {
	numbers := make(map[string]int, len(r.Sites))
	for number, listing := range r.Sites {
		numbers[listing] = number
	}
	return numbers
}

// Site is the number of a site, or -1.
func (r *Roster) Site(s *Site) int { return slices.Index(r.Sites, s.listing()) }

// Relay is the number of a zone's relay, or -1.
func (r *Roster) Relay(zone int, name string) int { return slices.Index(r.Relays[zone], name) }

// Digest is the one that a zone's nodes have, while p is the utility's plan. The receiver may be nil.
func (r *Roster) Digest(p *Plan, zone int) string {
	if r == nil || zone >= len(r.Digests) || r.Digests[zone] == "" {
		return p.Digest
	}
	return r.Digests[zone]
}

// Number returns a plan in the roster's numbers, under its own digest. A nil roster has the plan's own.
func (r *Roster) Number(p *Plan) *Plan {
	if r == nil {
		return p
	}
	r = r.With(p)
	numbered := &Plan{Version: p.Version, Digest: p.Digest, Sites: make([]Site, len(r.Sites))}
	for i := range numbered.Sites {
		numbered.Sites[i] = Site{Index: i, Control: Nameplate, Bands: []uint16{FullOutput}}
	}
	numbers, sites := r.siteNumbers(), make([]int, len(p.Sites))
	for i, site := range p.Sites {
		if !site.Vacant() {
			site.Index = numbers[site.listing()]
			sites[i], numbered.Sites[site.Index] = site.Index, site
		}
	}
	relay := func(zone, place int) int { return r.Relay(zone, p.Zones[zone].Relays[place].Name) }
	for _, zone := range p.Zones {
		numbered.Zones = append(numbered.Zones, zone.renumbered(len(r.Relays[zone.Index]), sites, relay))
	}
	return numbered
}

// renumbered keeps the order of the zone's sites and pairs, since bounds and tables refer to that.
func (z *Zone) renumbered(relays int, sites []int, relay func(zone, place int) int) *Zone {
	n := *z
	vacancy := Relay{Ladder: []protection.Settings{{Fuse: true}}, Valid: make([]Conditions, 1)}
	n.Relays = slices.Repeat([]Relay{vacancy}, relays)
	for i := range z.Relays {
		if !z.Relays[i].Vacant() {
			n.Relays[relay(z.Index, i)] = z.Relays[i]
		}
	}
	n.Sites, n.Pairs, n.Modes = slices.Clone(z.Sites), slices.Clone(z.Pairs), slices.Clone(z.Modes)
	for i := range n.Sites {
		n.Sites[i].Index = sites[n.Sites[i].Index]
	}
	for i := range n.Pairs {
		pair := &n.Pairs[i]
		pair.Primary, pair.Backup = relay(pair.PrimaryZone, pair.Primary), relay(z.Index, pair.Backup)
	}
	for i := range n.Modes {
		mode := &n.Modes[i]
		if mode.Moves = slices.Clone(mode.Moves); mode.Kind != Ordered {
			mode.Switch = sites[mode.Switch]
		}
		for m := range mode.Moves {
			mode.Moves[m].Relay = relay(z.Index, mode.Moves[m].Relay)
		}
		own := func(place int) int { return relay(z.Index, place) }
		mode.SideSteps = slices.Clone(mode.SideSteps)
		for s := range mode.SideSteps {
			mode.SideSteps[s].Relay = own(mode.SideSteps[s].Relay)
		}
		mode.Unbacked = mapped(mode.Unbacked, own)
		mode.Spares, mode.Sheds = mapped(mode.Spares, own), mapped(mode.Sheds, func(place int) int { return sites[place] })
	}
	return &n
}

func mapped(places []int, number func(place int) int) (numbers []int) {
	for _, place := range places {
		numbers = append(numbers, number(place))
	}
	return numbers
}
