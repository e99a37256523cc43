package check

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
)

// Measure names a set of samples.
type Measure string

// The measures that Options.Samples hears of.
const (
	Switching Measure = "switching"
	Feeder    Measure = "feeder"
	All       Measure = "all"
	Save      Measure = "save"
	Permit    Measure = "permit"
)

// Sample is one of those that the report sums up.
type Sample struct {
	Of Measure
	// Zone is the first of its site's, for a Save or for a transfer's Permit.
	Zone int
	// At is the change's time, from the scenario's zero.
	At, Took            time.Duration
	Blocked, Unfinished bool
}

func (z *zone) sample(of Measure, at time.Duration, o figures.Outcome) {
	if p := z.part; p.options.Samples != nil {
		p.options.Samples(Sample{Of: of, Zone: z.Index, At: at - p.zero, Took: o.Took, Blocked: o.Blocked, Unfinished: o.Unfinished})
	}
}
