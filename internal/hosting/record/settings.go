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
	// Tasks starts the writes.
	Tasks task.Starter
}
