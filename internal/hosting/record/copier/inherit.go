package copier

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

const (
	// inheritEvery is how often an agent looks at another's copies of the latest day, and allDaysEvery at the rest.
	inheritEvery, allDaysEvery = 10 * time.Second, time.Hour
	// A long record is walked less often, so that it costs no more than a question in each walkPerDay.
	walkPerDay = 40 * time.Second
)

// inheritance is a walk through another agent's copies, for what no original has any more.
// Without it, the record would go once each disk had been replaced.
type inheritance struct {
	// began is when it last started from the first day.
	began time.Time
	// days counts those that it has moved on to since then.
	days int
	// putOff is set once its first walk has had to wait for an original.
	putOff bool
	// listed says that wanted has the rest of the day's files. next is the day after.
	listed bool
	wanted []holding
	next   string
	// others are files here that have turned out to have another past than the first that is wanted.
	others []string
}

func (s *stream) restart(now time.Time) {
	s.listed = false
	if now.Sub(s.began) >= max(allDaysEvery, time.Duration(s.days)*walkPerDay) {
		s.day, s.began, s.days = "", now, 0
	}
}

// inherit returns the next question, and aims the stream at the file for its answers. It is empty at the walk's end.
func (c *Copier) inherit(now time.Time, s *stream) note {
	for s.listed && len(s.wanted) > 0 && !c.lacks(now, s.day, s.wanted[0]) {
		s.wanted, s.others = s.wanted[1:], nil
	}
	switch {
	case s.listed && len(s.wanted) > 0:
		h := s.wanted[0]
		s.aim(c.placeFor(s, h))
		return note{Of: h.Of, File: h.File}
	case s.listed && s.next == "":
		return note{}
	case s.listed:
		s.day, s.listed, s.days = s.next, false, s.days+1
	}
	return note{List: true, File: s.day}
}

// lacks reports whether a file has anything that is not here, and that would be kept.
func (c *Copier) lacks(now time.Time, day string, h holding) bool {
	dirs := []string{c.settings.CopiesOf(h.Of)}
	if h.Of == c.self {
		dirs = append(dirs, c.settings.Dir)
	}
	for _, dir := range dirs {
		if slices.ContainsFunc(record.Versions(filepath.Join(dir, day)), func(path string) bool { return covers(path, h.extent) }) {
			return false
		}
	}
	names, _ := record.DaysIn(dirs...) // writing will show the failure
	if i, there := slices.BinarySearch(names, day); !there {
		names = slices.Insert(names, i, day)
	}
	return !slices.Contains(record.Expired(names, c.settings.Days(), now), day)
}

// placeFor returns the longest copy here that may be the start of a file, or else a new one.
func (c *Copier) placeFor(s *stream, h holding) string {
	paths := record.Versions(filepath.Join(c.settings.CopiesOf(h.Of), s.day))
	place, longest := record.SetAside(paths[0], len(paths)), int64(-1)
	for _, path := range paths {
		var size int64
		if info, err := os.Stat(path); err == nil {
			size = info.Size()
		}
		if longest < size && size < h.Size && (size == 0 || !slices.Contains(s.others, path)) {
			place, longest = path, size
		}
	}
	return place
}

// takeInherited takes a reply about the peer's copies. It is current if it answers the question under way.
func (c *Copier) takeInherited(now time.Time, s *stream, n note, current bool) error {
	about := s.listed && len(s.wanted) > 0 && n.Of == s.wanted[0].Of && n.File == s.wanted[0].File
	switch {
	case about && len(n.Text) > 0:
		s.hold(now, n)
		err := c.extend(now, s)
		if have, _ := extentOf(s.path); have.Size >= s.wanted[0].Size && !covers(s.path, s.wanted[0].extent) {
			s.listed = false // the file that was listed has been set aside, and another has its name
		}
		return err
	case !current:
	case n.List:
		s.day, s.listed, s.wanted, s.next, s.others = n.File, true, n.Held, n.Next, nil
	case !about:
	case n.Differs && isAt(s.path, n.extent):
		s.others = append(s.others, s.path)
	case !n.Differs: // it has gone since it was listed, perhaps only to another name
		s.listed = false
	}
	return nil
}

func isAt(path string, e extent) bool {
	have, err := extentOf(path)
	return err == nil && have == e
}
