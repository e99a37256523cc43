package scenario

import (
	"cmp"
	"math"
	"time"
)

// Limits of an event.
const (
	mostRate = 1_000_000
	// mostOverlap bounds how many repeats of one event are in force at once.
	mostOverlap = 1000
	mostDrift   = 0.5
)

func (s *Scenario) readEvent(t *table) (Event, error) {
	t.require("kind")
	e := Event{Kind: choice(t, "kind", Churn, CloudFront, Day, MassTrip, Switching, ShortCircuit, OpenSwitch, Outage,
		Kill, Pause, Wipe, StaleDisk, Partition, NetworkFault, Clock, SlowDisk, FullDisk)}
	if t.err != nil {
		return e, t.err
	}
	if e.At = t.duration("at", 0, longestRun); e.At > s.Duration {
		t.fail("at", "%v is after the run ends, at %v", e.At, s.Duration)
	}
	e.For = t.duration("for", 0, longestRun)
	e.Every = t.duration("every", time.Millisecond, longestRun)
	if !t.has("for") {
		e.For = cmp.Or(e.Every, s.Duration-e.At)
	}
	if e.Every > 0 && min(e.For, s.Duration)/e.Every > mostOverlap {
		t.fail("every", "more than %d repeats would be in force at once", mostOverlap)
	}
	switch e.Kind {
	case Churn, Switching, ShortCircuit, OpenSwitch:
		e.readRate(t)
	case CloudFront:
		t.require("sites")
		e.Sites = t.whole("sites", 0, math.MaxInt32)
		if path := s.beside(t.text("trace")); path != "" {
			var err error
			if e.Trace, err = readTrace(path); err != nil {
				t.fail("trace", "%v", err)
			}
		}
	case MassTrip, Outage:
		t.require("fraction")
		e.Fraction = t.share("fraction")
	case NetworkFault:
		e.Network = readNetwork(t)
	case Day:
	default:
		e.readUpset(t)
	}
	return e, t.close()
}

func (e *Event) readRate(t *table) {
	t.require("rate")
	e.Rate = t.number("rate", 0, mostRate)
	switch e.Kind {
	case Churn:
		e.Skew = t.number("skew", 0, math.MaxFloat64)
	case Switching:
		e.ByHand = t.flag("by_hand")
	case ShortCircuit:
		e.DuringSwitch = t.shareOrFlag("during_switch")
	default:
	}
}

// readUpset reads an event that befalls some of the nodes.
func (e *Event) readUpset(t *table) {
	t.require("target")
	targets := []Target{Leader, Agent, Relay, Site}
	if e.Kind == Partition {
		targets = append(targets, Zone)
	}
	e.Target = choice(t, "target", targets...)
	if e.Count = t.whole("count", 0, math.MaxInt32); !t.has("count") {
		e.Count = 1
	}
	e.SameFeeder = t.flag("same_feeder")
	switch e.Kind {
	case Partition:
		e.OneWay, e.Direction = t.flag("one_way"), choice(t, "direction", In, Out)
		if t.has("direction") && t.has("one_way") && !e.OneWay {
			t.fail("direction", "cannot go with one_way = false")
		}
		e.OneWay = e.OneWay || t.has("direction")
		if e.AgentsOnly = t.flag("agents_only"); e.AgentsOnly && e.Target != Leader && e.Target != Agent {
			t.fail("agents_only", "needs the target leader or agent")
		}
	case Clock:
		e.Step, e.Drift = t.duration("step", -longestRun, longestRun), t.number("drift", -mostDrift, mostDrift)
		if !t.has("step") && !t.has("drift") {
			t.fail("step", "is missing, and so is drift")
		}
	case SlowDisk:
		t.require("delay")
		fallthrough
	case FullDisk:
		e.Delay = t.duration("delay", 0, time.Hour)
	default:
	}
}
