package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Limits of an event.
const (
	mostRate = 1_000_000
	// mostOverlap bounds how many repeats of one event are in force at once.
	mostOverlap = 1000
	mostDrift   = 0.5
	mostAgents  = 5
)

func (s *Scenario) readEvent(t *table) (Event, error) {
	t.require("kind")
	e := Event{Kind: choice(t, "kind", append([]Kind{Churn, CloudFront, Day, MassTrip, Switching, ShortCircuit, OpenSwitch, Outage, Mode, Island, Restoration, Machines, Hold,
		Kill, Pause, Wipe, StaleDisk, Partition, NetworkFault, Clock, SlowLink, BadPath, SlowDisk, FullDisk}, deviceKinds...)...)}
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
	e.Draw = t.whole("draw", 1, mostEvents)
	switch e.Kind {
	case Mode:
		e.Name, e.Fraction = cmp.Or(t.text("name"), plan.FastTrip), *cmp.Or(given(t, "fraction", t.share("fraction")), new(1.0))
		e.readStanding(t)
	case Island:
		e.Planned, e.Fraction = t.flag("planned"), *cmp.Or(given(t, "fraction", t.share("fraction")), new(1.0))
		e.ByHand = t.flag("returns_by_itself")
	case Churn, Switching, ShortCircuit, OpenSwitch, Restoration, Machines:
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
		e.readAim(t)
		e.Network = readNetwork(t)
	case Day:
	default:
		e.readFailure(t)
		if e.Kind == Hold && s.Operation.Kind != "" {
			t.fail("kind", "a hold cannot go with an [operation]")
		}
	}
	return e, t.close()
}

// Abnormal is the `mode` of a hold that declares its zone so.
const Abnormal = "abnormal"

// What ends a standing order. One that is overtaken is held up on its way, until after its cancelling.
const (
	// UntilCancelled has the order cancelled after `for`.
	UntilCancelled = "until_cancelled"
	// Timed has the order end by itself after `for`.
	Timed = "timed"
	// Overtaken has the cancelling arrive first, and the order itself after `for`.
	Overtaken = "overtaken"
)

func (e *Event) readStanding(t *table) {
	e.Stands = choice(t, "stands", UntilCancelled, Timed, Overtaken)
	if e.Stands == "" {
		return
	}
	e.Notice = t.duration("notice", 0, longestRun)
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

// readAim reads what a failure waits for, if anything.
func (e *Event) readAim(t *table) {
	e.On = choice(t, "on", "elected", "recovered", "stored", "certified", "completed", "adopted", "switched",
		"reported", "limited", "moved", "pickup", "trip", "start", "active", "dropout", "power_off", "local", "remote")
	if e.On == "" {
		return
	}
	t.require("wait", "for")
	e.Wait, e.Lag = t.duration("wait", 0, longestRun), t.duration("lag", 0, longestRun)
	if e.Every > 0 {
		t.fail("every", "cannot go with on")
	}
}

// readFailure reads an event that befalls some of the nodes.
func (e *Event) readFailure(t *table) {
	targets := []Target{Leader, Follower, Agent, Relay, Site}
	switch e.Kind {
	case Partition:
		targets = append(targets, Zone, Server, Substation)
	case Kill, Pause:
		targets = append(targets, Server, Substation)
	case Wipe, StaleDisk, Clock:
		targets = append(targets, Server)
	case Hold:
		targets = []Target{Zone, Relay, Site}
	case BadPath:
		targets = []Target{Relay}
	case SlowLink:
		targets = []Target{Site}
	case SlowDisk, FullDisk:
		targets = []Target{Leader, Follower, Agent, Server}
	default:
	}
	switch {
	case e.Kind == LocalControl || e.Kind == BadWrites || e.Kind == DropConnection:
		targets = []Target{Relay, Site}
	case e.Kind.OfDevice():
		targets = []Target{Relay}
	default:
		t.require("target")
	}
	if e.readAim(t); e.On != "" {
		targets = append(targets, Subject)
	}
	e.Target = cmp.Or(choice(t, "target", targets...), Relay)
	if e.Count = t.whole("count", 0, math.MaxInt32); !t.has("count") {
		e.Count = 1
	}
	switch e.Target {
	case Relay:
		e.Leased, e.Unrelied, e.Needed = t.flag("leased"), t.flag("unrelied"), t.flag("needed")
	case Agent:
		e.Only = t.whole("only", 1, mostAgents)
	case Server:
		e.Only = t.whole("only", 1, MostServers)
	case Follower:
		e.Except = t.whole("except", 1, mostAgents)
	default:
	}
	e.SameFeeder = !e.Target.Whole() && t.flag("same_feeder")
	if e.SameFeeder {
		e.Name = t.text("with_mode")
	}
	switch e.Kind {
	case Partition:
		e.OneWay, e.Direction = t.flag("one_way"), choice(t, "direction", In, Out)
		if t.has("direction") && t.has("one_way") && !e.OneWay {
			t.fail("direction", "cannot go with one_way = false")
		}
		e.OneWay = e.OneWay || t.has("direction")
		e.Network.Loss = t.share("loss")
		if t.has("loss") && (e.Network.Loss == 0 || e.Network.Loss == 1) {
			t.fail("loss", "must be above 0 and below 1; leave it out to lose everything")
		}
		e.AgentsOnly, e.FieldOnly = t.flag("agents_only"), t.flag("field_only")
		cutsAgents := e.Target == Leader || e.Target == Agent || e.Target == Server
		if e.AgentsOnly && !cutsAgents {
			t.fail("agents_only", "needs the target leader or agent, or server")
		}
		if e.FieldOnly && (e.AgentsOnly || !cutsAgents) {
			t.fail("field_only", "needs the target leader or agent, or server, and cannot go with agents_only")
		}
	case Kill, StaleDisk:
		if e.Target == Site || e.Target == Relay && e.Kind == StaleDisk {
			e.ProcessOnly = t.flag("process_only")
		}
	case Clock:
		e.Step, e.Drift = t.duration("step", -longestRun, longestRun), t.number("drift", -mostDrift, mostDrift)
		if !t.has("step") && !t.has("drift") {
			t.fail("step", "is missing, and so is drift")
		}
	case BadPath:
		e.Mode = cmp.Or(choice(t, "mode", DeadPath, SlowPath), DeadPath)
	case SlowAnswers:
		t.require("delay")
		e.Delay, e.Uneven = t.duration("delay", time.Microsecond, time.Hour), t.flag("uneven")
		e.Sleeps, e.Mode = t.flag("sleeps"), choice(t, "mode", Stale, Scanned, HeldEvents, Apart)
	case SlowDisk, SlowLink:
		t.require("delay")
		fallthrough
	case FullDisk:
		e.Delay = t.duration("delay", 0, time.Hour)
	case LocalControl:
		if e.Target != Site {
			if e.Group, e.Mode = t.whole("group", 1, mostGroups), choice(t, "mode", plan.Normal, plan.FastTrip); e.Group != 0 && e.Mode != "" {
				t.fail("mode", "cannot go with group")
			}
		}
	case BadWrites:
		e.Mode = cmp.Or(choice(t, "mode", Mixed, "refused", "slow", "lost", "late", "ignored", "failed", "unsure", "early", "stranded"), Mixed)
		if e.Mode == "stranded" {
			if e.Target != Relay && e.Target != Site {
				t.fail("mode", "stranded needs the target relay or site")
			}
			t.require("delay")
			e.Fenced = e.Target == Relay && t.flag("fenced")
		}
		if e.Mode == "stranded" || e.Mode == "slow" || e.Mode == "late" || e.Mode == "unsure" || e.Mode == "early" {
			e.Delay = t.duration("delay", time.Microsecond, time.Hour)
		}
	case DropConnection:
		if e.Target != Site {
			e.Doubted = t.flag("doubted")
		} else {
			e.Restarts = t.flag("restarts")
		}
	case StuckPickup:
		e.Delay = cmp.Or(t.duration("delay", time.Microsecond, time.Hour), 200*time.Millisecond)
	case DeadWatchdog:
		e.Mode = cmp.Or(choice(t, "mode", NeverFallsBack, IgnoresPulses), NeverFallsBack)
	case Hold:
		e.Delay, e.Wordy = t.duration("unheard", 0, time.Minute), t.flag("wordy")
		// To lift a relay's hold by name is to release the relay from a person's choice too.
		if e.Target == Zone || e.Target == Site {
			e.By = choice(t, "by", "crew-1", "crew-2")
		}
		if e.Target == Zone && e.By == "" {
			e.Mode = choice(t, "mode", Abnormal)
		}
		if e.Target == Site {
			e.Wavers = t.flag("wavers")
		}
	case Bypass:
		e.Forgotten, e.Planned = t.flag("forgotten"), t.flag("planned")
	case DeviceClock:
		t.require("drift")
		e.Drift = t.number("drift", -mostDrift, mostDrift)
	default:
	}
}

// Holds reports whether any event has a converter hold writes for a target's devices, which cannot refuse them.
func (s *Scenario) Holds(target Target) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		return e.Kind == BadWrites && e.Mode == "stranded" && !e.Fenced && e.Target == target
	})
}
