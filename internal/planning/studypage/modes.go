package studypage

import (
	"cmp"
	"slices"
	"strings"
)

// mode is what the script knows of one of a zone's modes.
type mode struct {
	Name string `json:"name"`
	// Isolated says that the feeder is not fed through its head.
	Isolated bool `json:"isolated"`
	// Paths gives each of the feeder's own relays, and those on its ties, their groups, from normal's default to the mode's.
	Paths [][]int `json:"paths"`
}

func (s *study) modes(f *feeder) []mode {
	modes := []mode{}
	for i := range f.zone.Modes {
		planned := &f.zone.Modes[i]
		m, paths := mode{Name: planned.Name, Isolated: planned.Isolated}, f.zone.Paths(planned)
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

// uses names, for each of a relay's groups after its ladder, the modes that end on it. Any other is a bridge.
func (s *study) uses(relay int) []string {
	zone, planned := s.plan.Zones[s.grid.Relays[relay].Feeder], s.planned(relay)
	uses := []string{}
	for group := planned.Default() + 1; group <= planned.Groups(); group++ {
		var names []string
		for _, mode := range zone.Modes {
			for _, move := range slices.Backward(mode.Moves) {
				if move.Relay == s.place[relay] {
					if move.To == group {
						names = append(names, mode.Name)
					}
					break
				}
			}
		}
		uses = append(uses, cmp.Or(strings.Join(names, ", "), "bridge"))
	}
	return uses
}
