package protection

// An element is a band if its settings leave its time open: a fuse lies between minimum melt
// and total clearing, and a relay may go flat, or reset, in a way that is not known. A proof
// grades a primary's slowest edge against its backup's fastest.

// A link melts by 20% more current than its minimum, and then arcs for up to 0.8 of a cycle.
const (
	meltTolerance = 0.2
	arcingS       = 0.8 / 60
)

// Fastest returns the edge of the band that operates first.
func (e *Element) Fastest() Element { return e.Within(0) }

// Slowest returns the edge of the band that operates last.
func (e *Element) Slowest() Element { return e.Within(1) }

// Within returns one curve of the band, from 0 for the fastest to 1 for the slowest. It is no band itself.
func (e *Element) Within(share float64) Element {
	one := *e
	if e.FlatUpTo != 0 {
		one.FlatAt, one.FlatUpTo = e.FlatUpTo+share*(e.FlatMultiple()-e.FlatUpTo), 0
	}
	if e.Reset == UnknownReset {
		if one.Reset = ""; share < 0.5 {
			one.Reset = Disk
		}
	}
	if !e.IsFuse() || e.narrowed {
		return one
	}
	one.narrowed = true
	switch {
	case e.Table == nil || e.Table.Clearing == nil:
		one.PickupA *= 1 + share*meltTolerance
		one.AdderS += share * arcingS
	case share >= 0.5:
		one.Table = &Table{Points: e.Table.Clearing}
	}
	return one
}

// Fastest is Element.Fastest for each element, in every shot.
func (s *Settings) Fastest() Settings { return s.Within(0) }

// Slowest is Element.Slowest for each element, in every shot.
func (s *Settings) Slowest() Settings { return s.Within(1) }

// Within is Element.Within for each element, in every shot.
func (s *Settings) Within(share float64) Settings {
	return s.Map(func(e Element) Element { return e.Within(share) })
}
