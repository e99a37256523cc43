package query

import (
	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// Searcher advances searches, and keeps what it has decoded and checked. It belongs to one goroutine at a time.
type Searcher struct {
	// Told are the deployment's keys, if the caller has them. The record's own list counts otherwise.
	Told *record.Keys
	// endings are those of all the folders, since a forger may have edited one.
	endings []record.Ending
	// Pause, if set, is called now and then in a long file.
	Pause func()
	// ReadsAll has it read every line of a file, and not only those near the time. That is slow, and is what excerpts are checked against.
	ReadsAll bool

	// checks are by the file's path, and where each begins.
	checks  map[place]*check
	decoder record.Decoder
}

func (s *Searcher) pause() {
	if s.Pause != nil {
		s.Pause()
	}
}
