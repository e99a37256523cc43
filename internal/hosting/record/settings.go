package record

import (
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Settings says whose record it is.
type Settings struct {
	// Dir is the record's own folder.
	Dir  string
	Zone int
	// Plan is the plan's digest, and Planned the zone's part of it.
	Plan    string
	Planned *plan.Zone
	// Days says, to any goroutine, how many days are now to be kept besides the present one.
	Days func() int
	// Signer gives any goroutine the agent's present key. Without it, the record is not signed.
	Signer func() *keys.Signer
	// Grown, if set, is called after each write, on any goroutine.
	Grown func()
	// Fetched, if set, is called on any goroutine with how far the copy of an agent that asks for more goes.
	Fetched func(Offset)
	// Tasks starts the writes.
	Tasks task.Starter
}

// Offset is a place in a record.
type Offset struct {
	Day  string
	Size int64
}

// Reaches reports whether a copy that goes so far has all before another place. Days are copied in order.
func (o Offset) Reaches(other Offset) bool {
	return o.Day > other.Day || (o.Day == other.Day && o.Size >= other.Size)
}
