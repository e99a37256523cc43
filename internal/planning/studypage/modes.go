package studypage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// mode is what the script knows of one of a zone's modes.
type mode struct {
	Name string `json:"name"`
	// Switched says that it has a topology, and so a state, of its own.
	Switched bool `json:"switched"`
	// BeatsFuses says that a relay need not trail a fuse beyond it.
	BeatsFuses bool `json:"beats_fuses"`
	// Paths gives each of the feeder's own relays, and those on its ties, their groups, from normal's default to the mode's.
	Paths [][]int `json:"paths"`
}

func (s *study) modes(f *feeder) []mode {
	modes := []mode{}
	for i := range f.zone.Modes {
		planned := &f.zone.Modes[i]
		m, paths := mode{Name: planned.Name, Switched: planned.Kind != plan.Ordered, BeatsFuses: planned.BeatsFuses()}, f.zone.LongPaths(planned)
		for _, index := range f.listed {
			var path []int // JSON would write groups, which are bytes, as text
			for _, group := range paths[s.place[index]] {
				path = append(path, int(group))
			}
			m.Paths = append(m.Paths, path)
		}
		modes = append(modes, m)
	}
	return modes
}

// switchedStates has one for each restoration and each island of a part that any of its feeders has a mode for.
func (s *study) switchedStates(part *grid.Part, feeders []*feeder) (states []state) {
	g := s.grid
	add := func(site int, st state) {
		st.away = &s.plan.Sites[site]
		if slices.ContainsFunc(feeders, func(f *feeder) bool { return st.modeIn(f.zone) > 0 }) {
			states = append(states, st)
		}
	}
	for _, t := range part.Transfers {
		name := "Fed through " + g.Lines[g.Transfers[t].Close].Name
		add(len(g.Sites)+t, state{name: name + ", sites at nameplate", share: 1, transfers: []int{t}})
		add(len(g.Sites)+t, state{name: name + " from fast trip, sites at nameplate", share: 1, transfers: []int{t}, fromFastTrip: true})
	}
	for _, i := range part.Islands {
		add(len(g.Sites)+len(g.Transfers)+i, state{name: "Fed by the battery at " + g.Buses[g.Islands[i].Bus].Name + ", least load, sites off", islands: []int{i}})
	}
	return states
}

// listSuppliers gives each feeder the relays of others through which a switched state feeds its own.
func (s *study) listSuppliers(part *grid.Part, st state, feeders []*feeder) error {
	tree, err := part.TreeWith(st.transfers, st.islands)
	if err != nil {
		return err
	}
	for _, f := range feeders {
		if !s.concerns(st, f.zone) {
			continue
		}
		for _, relay := range s.members[f.zone.Index] {
			for at := tree.OfRelay(relay); at != grid.None && tree.Sections[at].Relay != grid.None; at = tree.Sections[at].Parent {
				s.list(f, tree.Sections[at].Relay)
			}
		}
	}
	return nil
}

// modeRows says what each of a zone's modes achieves, normal first. Its first row holds the headings.
//
// Each mode has its longest time to trip, and what it gives up. A mode for fire also says whether it is a fast trip, and which
// devices still reclose.
//
//reference:planning The study
func modeRows(z *plan.Zone) [][]string {
	rows := [][]string{{"Mode", "Longest time to trip", "Against fire", "Gives up", "Still recloses"}}
	for number := range len(z.Modes) + 1 {
		longest, guard, givesUp, reclosing := "not proven", "", "", ""
		if seconds, proven := z.Longest(number); proven {
			longest = fmt.Sprintf("%.3f s", seconds)
		}
		if number > 0 {
			givesUp = strings.Join(z.Modes[number-1].GivesUp, ", ")
		}
		if plan.ForFire(z.ModeName(number)) {
			guard = map[plan.Guard]string{plan.TripsFast: "a fast trip", plan.StopsReclosing: "only stops reclosing", plan.Unguarded: "achieves nothing"}[z.Guard(number)]
			reclosing = describeReclosers(z, number)
		}
		rows = append(rows, []string{z.ModeName(number), longest, guard, givesUp, reclosing})
	}
	return rows
}

func describeReclosers(z *plan.Zone, mode int) string {
	var reasons []string
	for _, r := range z.Reclosers(mode) {
		reasons = append(reasons, z.Relays[r].WhyUnmoved().String())
	}
	for _, r := range z.HeldReclosers(mode) {
		reasons = append(reasons, "while the change is held up, since "+z.Relays[r].WhyHeld().String())
	}
	if reasons == nil {
		return "none"
	}
	return strings.Join(reasons, "\n")
}

func clearingTimes(p *plan.Plan) Section {
	s := Section{
		Heading: "Clearing times in each mode",
		Text:    "Each is the longest that a fault within the stated resistances is proven to wait for its trip. The breaker's own time comes on top.",
	}
	for _, z := range p.Zones {
		rows := modeRows(z)
		if s.Rows == nil {
			s.Rows = [][]string{append([]string{"Feeder"}, rows[0]...)}
		}
		for _, row := range rows[1:] {
			s.Rows = append(s.Rows, append([]string{z.Name}, row...))
		}
	}
	return s
}

func shortfalls(p *plan.Plan) Section {
	s := Section{Heading: "Feeders with no fast trip", Text: "The grid gives each of these a fire risk.", Rows: [][]string{{"Feeder", "Cause", "Remedy"}}}
	for _, z := range p.Zones {
		if why := z.NoFastTrip(); why != nil {
			s.Rows = append(s.Rows, []string{z.Name, why.Cause, why.Remedy})
		}
	}
	return s
}
