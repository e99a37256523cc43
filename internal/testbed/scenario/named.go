package scenario

import (
	"fmt"
	"slices"
	"time"
)

// Each outlasts what it is meant to test: a lease, a site's limit lease, or only some switches.
const (
	pastLease      = 6 * time.Second
	pastLimitLease = 16 * time.Second
	awhile         = 3 * time.Second
	// calm is how long before the end the last failure may begin, so that each is seen healed.
	calm = 40 * time.Second
)

// named is a failure or a procedure that a command line can add to a scenario.
type named struct {
	name      string
	event     Event
	procedure Procedure
}

var namedFailures = []named{
	{name: "careless-panel", event: Event{Kind: LocalControl, Target: Relay, For: time.Second, Group: 1}},
	{name: "site-dead-gateway", event: Event{Kind: Kill, Target: Site, For: pastLimitLease}},
	{name: "rotate-keys", procedure: RotateKeys},
	{name: "refused-write", event: Event{Kind: BadWrites, Target: Relay, For: pastLease, Mode: "refused"}},
	{name: "slow-switch", event: Event{Kind: BadWrites, Target: Relay, For: pastLease, Mode: "slow"}},
	{name: "dropped-connection", event: Event{Kind: DropConnection, Target: Relay, For: pastLease}},
	{name: "panel", event: Event{Kind: LocalControl, Target: Relay, For: time.Second, Group: mostGroups}},
	{name: "dead-gateway", event: Event{Kind: Kill, Target: Relay, For: pastLease}},
	{name: "site-slow-limit", event: Event{Kind: BadWrites, Target: Site, For: pastLease, Mode: "slow"}},
	{name: "dead-plain-gateway", event: Event{Kind: Kill, Target: Relay, For: pastLease}},
	{name: "site-refused-write", event: Event{Kind: BadWrites, Target: Site, For: awhile, Mode: "refused"}},
	{name: "site-dropped-connection", event: Event{Kind: DropConnection, Target: Site, For: awhile}},
	{name: "replace-machine", procedure: ReplaceAgent},
}

// FailureNames lists what AddFailures takes. The first puts a relay out of step with its pairs.
func FailureNames() (names []string) {
	for _, f := range namedFailures {
		names = append(names, f.name)
	}
	return names
}

// AddFailures adds one failure every gap, in turn. Each happens at least once, time allowing. A
// scenario with an operation gets kills and one-way partitions of agents instead.
func (s *Scenario) AddFailures(names []string, gap time.Duration) error {
	var chosen []named
	for _, name := range names {
		i := slices.Index(FailureNames(), name)
		if i < 0 {
			return fmt.Errorf("%q is not one of %v", name, FailureNames())
		}
		chosen = append(chosen, namedFailures[i])
	}
	o := &s.Operation
	if o.Kind != "" {
		const length, every = 700 * time.Millisecond, 3 * time.Second
		s.Events = append(s.Events,
			Event{Kind: Partition, Target: Agent, Count: 1, At: o.At, For: length, Every: every, OneWay: true, Direction: Out},
			Event{Kind: Kill, Target: Agent, Count: 1, At: o.At + every/2, For: length, Every: every})
		return nil
	}
	for i, at := 0, gap; len(chosen) > 0 && at < s.Duration && (i < len(chosen) || at < s.Duration-calm); i, at = i+1, at+gap {
		switch f := chosen[i%len(chosen)]; {
		case f.procedure == "":
			f.event.At, f.event.Count = at, 1
			f.event.Leased = f.event.Target == Relay && f.name != "dead-plain-gateway"
			s.Events = append(s.Events, f.event)
		case o.Kind == "":
			o.Kind, o.At, o.Pace = f.procedure, at, time.Second
		default:
			o.Then = append(o.Then, f.procedure)
		}
	}
	return nil
}
