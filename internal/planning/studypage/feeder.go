package studypage

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/page"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// feeder is what the script knows of one zone.
type feeder struct {
	// Proven is false in the study of a refusal.
	Proven bool   `json:"proven"`
	Busbar string `json:"busbar"`
	// Relays are the zone's own, parents first, then the other zones' that its pairs name.
	Relays []relay `json:"relays"`
	Own    int     `json:"own"`
	// OnTies are the places of the zone's relays that are out of service in the normal topology.
	OnTies []int   `json:"on_ties"`
	Pairs  []pair  `json:"pairs"`
	Bounds []bound `json:"bounds"`
	States []view  `json:"states"`
	Modes  []mode  `json:"modes"`
	// Achieved is a table of what each mode achieves, normal first. Its first row holds the headings.
	Achieved [][]string `json:"achieved"`
	// NoFastTrip says why a feeder with fire risk has none.
	NoFastTrip *plan.Shortfall `json:"no_fast_trip,omitempty"`
	// Shapes gives the fastest and the slowest edge of each curve, by shapeKey.
	Shapes map[string][2]edge `json:"shapes"`

	zone *plan.Zone
	// listed gives the grid's index of each of Relays.
	listed []int
}

type relay struct {
	*plan.Relay
	Parent  int     `json:"parent"`
	CTRatio float64 `json:"ct_ratio"`
	Type    string  `json:"type"`
	Sites   []site  `json:"sites"`
	Ties    []tie   `json:"ties"`
	// Uses says what each of Others is for.
	Uses []string `json:"uses"`
	// Bounds has those that the conditions of another zone's relay name, since they count in that zone's list.
	Bounds map[int32]bound `json:"bounds,omitzero"`
	IsFuse bool            `json:"is_fuse,omitzero"`
	// Link is a fuse's rating, if its curve is that of one.
	Link protection.Link `json:"link,omitzero"`
}

type site struct {
	Name string    `json:"name"`
	Kind grid.Kind `json:"kind"`
	KVA  float64   `json:"kva"`
}

type tie struct {
	// Name is that of the feeder at the other end, and Line the grid's index.
	Name string `json:"name"`
	Line int    `json:"line"`
	// Transfers names those that close it.
	Transfers []string `json:"transfers"`
}

// The coordination table gives, for each two groups of `normal`, the limits on current within which they keep the margin.
//
//reference:planning The study
type pair struct {
	Primary    int                 `json:"primary"`
	Backup     int                 `json:"backup"`
	Ordered    bool                `json:"ordered"`
	Compatible [][]plan.Conditions `json:"compatible"`
}

type bound struct {
	Name string `json:"name"`
	// Transfer names the transfer without which the bound does not apply.
	Transfer string `json:"transfer,omitzero"`
}

// study ties a plan to its grid.
type study struct {
	grid *grid.Grid
	plan *plan.Plan
	// members lists each zone's relays by the grid's index, and place gives each relay's index in its zone.
	members [][]int
	place   []int
}

func newStudy(g *grid.Grid, p *plan.Plan) *study {
	s := &study{grid: g, plan: p, members: make([][]int, len(p.Zones))}
	for i, r := range g.Relays {
		s.place = append(s.place, len(s.members[r.Feeder]))
		s.members[r.Feeder] = append(s.members[r.Feeder], i)
	}
	return s
}

// proven says whether the plan is sealed, which no refused one is.
func (s *study) proven() bool { return s.plan.Digest != "" }

func (s *study) planned(relay int) *plan.Relay {
	return &s.plan.Zones[s.grid.Relays[relay].Feeder].Relays[s.place[relay]]
}

// describe packs the feeders of one substation.
func (s *study) describe(part *grid.Part, packed []page.Packed) (spotCheck, error) {
	spots := spotCheck{leastS: math.Inf(1)}
	tree, err := part.Tree()
	if err != nil || len(part.Feeders) == 0 {
		return spots, err
	}
	var feeders []*feeder
	for _, zone := range part.Feeders {
		feeders = append(feeders, s.newFeeder(part, tree, s.plan.Zones[zone]))
	}
	if err := s.solveStates(part, feeders, &spots); err != nil {
		return spots, err
	}
	for _, f := range feeders {
		if packed[f.zone.Index], err = page.Pack(f); err != nil {
			return spots, err
		}
	}
	return spots, nil
}

func (s *study) newFeeder(part *grid.Part, tree *grid.Tree, zone *plan.Zone) *feeder {
	g := s.grid
	f := &feeder{zone: zone, Proven: s.proven(), Busbar: g.Feeders[zone.Index].Substation, OnTies: []int{}, Pairs: []pair{}, Shapes: map[string][2]edge{}}
	for i, section := range tree.Sections {
		if section.Relay == grid.None || g.Relays[section.Relay].Feeder != zone.Index {
			continue
		}
		r := &f.Relays[s.list(f, section.Relay)]
		r.Parent = slices.Index(f.listed, tree.Sections[section.Parent].Relay)
		for _, index := range section.Sites {
			r.Sites = append(r.Sites, site{g.Sites[index].Name, g.Sites[index].Kind, g.Sites[index].KVA})
		}
		r.Ties = s.ties(part, tree, i)
	}
	f.Own = len(f.Relays)
	for _, index := range s.members[zone.Index] {
		if !slices.Contains(f.listed, index) && grid.Local(part.Relays, index) >= 0 {
			f.OnTies = append(f.OnTies, s.list(f, index))
		}
	}
	f.Modes, f.Achieved, f.NoFastTrip = s.modes(f), modeRows(zone), zone.NoFastTrip()
	for _, p := range zone.Pairs {
		f.Pairs = append(f.Pairs, pair{s.list(f, s.members[p.PrimaryZone][p.Primary]), s.list(f, s.members[zone.Index][p.Backup]), p.Ordered, p.Compatible})
	}
	for i := range zone.Bounds {
		f.Bounds = append(f.Bounds, boundOf(zone, i))
	}
	return f
}

func boundOf(zone *plan.Zone, index int) bound {
	b := &zone.Bounds[index]
	if b.Transfer == nil {
		return bound{Name: b.Name}
	}
	return bound{b.Name, zone.Sites[*b.Transfer].Name}
}

func boundsNamed(zone *plan.Zone, valid []plan.Conditions) map[int32]bound {
	bounds := map[int32]bound{}
	for _, c := range slices.Concat(valid...) {
		if c.Bound != plan.Never {
			bounds[c.Bound] = boundOf(zone, int(c.Bound))
		}
	}
	return bounds
}

// list returns a relay's place among the feeder's, adding it if need be.
func (s *study) list(f *feeder, index int) int {
	if at := slices.Index(f.listed, index); at >= 0 {
		return at
	}
	r := relay{Relay: s.planned(index), Parent: -1, CTRatio: s.grid.Relays[index].CTRatio, Type: s.grid.Relays[index].Spec().Name, Sites: []site{}, Ties: []tie{}}
	zone := s.plan.Zones[s.grid.Relays[index].Feeder]
	r.Uses, r.Link, r.IsFuse = zone.Uses(s.place[index]), protection.LinkOf(&r.Ladder[0].Phase), r.Relay.IsFuse()
	if zone != f.zone {
		r.Bounds = boundsNamed(zone, r.Valid)
	}
	for _, group := range slices.Concat(r.Ladder, r.Others) {
		group.Map(func(e protection.Element) protection.Element {
			if _, known := f.Shapes[shapeKey(&e)]; !known {
				f.Shapes[shapeKey(&e)] = shapeOf(e)
			}
			return e
		})
	}
	f.listed, f.Relays = append(f.listed, index), append(f.Relays, r)
	return len(f.Relays) - 1
}

// ties lists the ties that end in a section.
func (s *study) ties(part *grid.Part, tree *grid.Tree, section int) []tie {
	ties := []tie{}
	for _, index := range part.Transfers {
		t := &s.grid.Transfers[index]
		line := &s.grid.Lines[t.Close]
		if tree.OfBus(line.From) != section && tree.OfBus(line.To) != section {
			continue
		}
		if i := slices.IndexFunc(ties, func(other tie) bool { return other.Line == t.Close }); i >= 0 {
			ties[i].Transfers = append(ties[i].Transfers, t.Name)
			continue
		}
		other := t.To
		if other == s.grid.Relays[tree.Sections[section].Relay].Feeder {
			other = t.From
		}
		ties = append(ties, tie{s.grid.Feeders[other].Name, t.Close, []string{t.Name}})
	}
	return ties
}
