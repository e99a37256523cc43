package plan

import (
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Roster numbers feeders, sites and relays by name. A plan numbers them by their places in the grid, which
// shift when one is added or removed. Nodes, logs and records need numbers that last, so a
// roster only grows, and what has left it leaves a vacancy.
type Roster struct {
	// Feeders has one for each zone. An earlier release's roster has none, and its zones are the plan's.
	Feeders []Listed `json:"feeders,omitempty"`
	// Sites has each one's kind and name, as in "transfer F1-to-F2".
	Sites []string `json:"sites"`
	// Relays has each zone's names.
	Relays [][]string `json:"relays"`
	// Digests has, for each zone, that of the plan which its nodes were last given. Empty stands for the present one.
	Digests []string `json:"digests,omitempty"`
	// Former has the relays that have left feeders in service, oldest first, for their record.
	Former []Former `json:"former,omitempty"`
}

// Former is a relay that has left its number vacant.
type Former struct {
	Name   string `json:"name"`
	Zone   int    `json:"zone"`
	Number int    `json:"number"`
}

// Listed is a feeder of a roster.
type Listed struct {
	Name   string `json:"name"`
	Agents int    `json:"agents"`
	// Gone says that its name is free for another.
	Gone bool `json:"gone,omitempty"`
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
	more := new(Roster)
	if r != nil {
		*more = Roster{slices.Clone(r.Feeders), slices.Clone(r.Sites), slices.Clone(r.Relays), slices.Clone(r.Digests), r.Former}
	}
	listed := more.siteNumbers()
	for i := range p.Sites {
		if _, known := listed[p.Sites[i].listing()]; !known && !p.Sites[i].Vacant() {
			more.Sites = append(more.Sites, p.Sites[i].listing())
		}
	}
	for _, zone := range p.InService() {
		z := more.Zone(zone)
		if z < 0 {
			z, more.Feeders = len(more.Feeders), append(more.Feeders, Listed{Name: zone.Name, Agents: zone.Agents})
		}
		if z == len(more.Relays) {
			more.Relays = append(more.Relays, nil)
		}
		for i := range zone.Relays {
			if relay := &zone.Relays[i]; !relay.Vacant() && !slices.Contains(more.Relays[z], relay.Name) {
				more.Relays[z] = append(slices.Clip(more.Relays[z]), relay.Name)
			}
		}
	}
	return more
}

// Only returns the roster without the names that a plan lacks. Their numbers stay unused, so
// that other equipment of the same name inherits nothing. A feeder that has gone keeps its relays' names, for its record.
func (r *Roster) Only(p *Plan) *Roster {
	only, has := &Roster{Sites: make([]string, len(r.Sites)), Digests: r.Digests, Former: slices.Clip(r.Former)}, new(Roster).With(p).siteNumbers()
	for number, listing := range r.Sites {
		if _, stays := has[listing]; stays {
			only.Sites[number] = listing
		}
	}
	only.Feeders, only.Relays = slices.Clone(r.Feeders), slices.Clone(r.Relays)
	for z := range only.Feeders {
		only.Feeders[z].Gone = true
	}
	for _, zone := range p.InService() {
		z := r.Zone(zone)
		only.Feeders[z].Gone, only.Relays[z] = false, slices.Clone(r.Relays[z])
		for number, name := range r.Relays[z] {
			if name != "" && zone.RelayNamed(name) == nil {
				only.Relays[z][number], only.Former = "", append(only.Former, Former{name, z, number})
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

// Zone is the number of a zone, or -1. A nil roster has the zone's own.
func (r *Roster) Zone(zone *Zone) int {
	is := func(feeder Listed) bool { return feeder.Name == zone.Name && !feeder.Gone }
	if r == nil || zone.Index < len(r.Feeders) && is(r.Feeders[zone.Index]) {
		return zone.Index
	}
	return slices.IndexFunc(r.Feeders, is)
}

// InService lists the zones that are not Retired.
func (p *Plan) InService() []*Zone {
	return slices.DeleteFunc(slices.Clone(p.Zones), func(z *Zone) bool { return z.Retired })
}

// ZoneNamed returns the zone in service that has a name, or nil.
func (p *Plan) ZoneNamed(name string) *Zone {
	if i := slices.IndexFunc(p.Zones, func(z *Zone) bool { return z.Name == name && !z.Retired }); i >= 0 {
		return p.Zones[i]
	}
	return nil
}

// Site is the number of a site, or -1.
func (r *Roster) Site(s *Site) int { return slices.Index(r.Sites, s.listing()) }

// SiteAt is the reverse of Site.
func (r *Roster) SiteAt(number int) (kind, name string) {
	kind, name, _ = strings.Cut(r.Sites[number], " ")
	return kind, name
}

// Relay is the number of a zone's relay, or -1.
func (r *Roster) Relay(zone int, name string) int { return slices.Index(r.Relays[zone], name) }

// Gone lists the relays that have left, alone or with their feeders, by a plan in the roster's numbers. The receiver may be nil.
func (r *Roster) Gone(p *Plan) (gone []Former) {
	if r == nil {
		return nil
	}
	for z, zone := range p.Zones {
		for number, name := range r.Relays[z] {
			if name != "" && (zone.Retired || zone.Relays[number].Vacant()) {
				gone = append(gone, Former{name, z, number})
			}
		}
	}
	return append(gone, r.Former...)
}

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
	zones := make([]int, len(p.Zones))
	for _, zone := range p.InService() {
		zones[zone.Index] = r.Zone(zone)
	}
	numbers, sites := r.siteNumbers(), make([]int, len(p.Sites))
	for i, site := range p.Sites {
		if !site.Vacant() {
			site.Index, site.Zones = numbers[site.listing()], site.zonesAs(zones)
			sites[i], numbered.Sites[site.Index] = site.Index, site
		}
	}
	for z, feeder := range r.Feeders {
		numbered.Zones = append(numbered.Zones, &Zone{Index: z, Name: feeder.Name, Agents: feeder.Agents, Relays: vacancies(len(r.Relays[z])), Retired: true})
	}
	relay := func(zone, place int) int { return r.Relay(zones[zone], p.Zones[zone].Relays[place].Name) }
	for _, zone := range p.InService() {
		z := zones[zone.Index]
		numbered.Zones[z] = zone.renumbered(len(r.Relays[z]), zones, sites, relay)
	}
	return numbered
}

func vacancies(count int) []Relay {
	return slices.Repeat([]Relay{{Ladder: []protection.Settings{{Fuse: true}}, Valid: make([]Conditions, 1)}}, count)
}

// zonesAs gives the site's zones by their numbers, in order.
func (s *Site) zonesAs(numbers []int) []int {
	zones := slices.Clone(s.Zones)
	for i, zone := range zones {
		zones[i] = numbers[zone]
	}
	slices.Sort(zones)
	return zones
}

// renumbered keeps the order of the zone's sites and pairs, since bounds and tables refer to that.
func (z *Zone) renumbered(relays int, zones, sites []int, relay func(zone, place int) int) *Zone {
	n := *z
	n.Index, n.Relays = zones[z.Index], vacancies(relays)
	for i := range z.Relays {
		if !z.Relays[i].Vacant() {
			n.Relays[relay(z.Index, i)] = z.Relays[i]
		}
	}
	n.Sites, n.Pairs, n.Modes = slices.Clone(z.Sites), slices.Clone(z.Pairs), slices.Clone(z.Modes)
	for i := range n.Sites {
		n.Sites[i].Index, n.Sites[i].Zones = sites[n.Sites[i].Index], n.Sites[i].zonesAs(zones)
	}
	for i := range n.Pairs {
		pair := &n.Pairs[i]
		pair.Primary, pair.Backup = relay(pair.PrimaryZone, pair.Primary), relay(z.Index, pair.Backup)
		pair.PrimaryZone = zones[pair.PrimaryZone]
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
