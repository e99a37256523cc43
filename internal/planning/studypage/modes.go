package studypage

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
