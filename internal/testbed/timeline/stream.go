package timeline

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// Stream gives one station's actions in order of time, drawing each only when it is needed.
type Stream struct {
	standingOrders int
	// Initial sets the load and every site, before any node starts.
	Initial []Action

	timeline *Timeline
	station  *Station
	// tasks make actions, and further tasks.
	tasks    Agenda[func()]
	now      time.Duration
	ready    []Action
	sites    []weather
	load     LoadChange
	failures int
}

// weather is what events have done to one of the station's sites. They overlap: a cloud
// dims whatever churn or the day has set, and a mass trip hides both.
type weather struct {
	connected bool
	output    float64
	// shade is the share of light that the last cloud lets through.
	shade   float64
	tripped int
	status  plan.Status
}

// occurrence is one repeat of an event.
type occurrence struct {
	*scenario.Event
	// index is the event's place in the scenario.
	index      int
	start, end time.Duration
	// dice is the same at every station, and random is this station's own.
	dice   Dice
	random *rand.Rand
}

// Stream starts a station's actions from the beginning.
func (t *Timeline) Stream(station *Station) *Stream {
	s := &Stream{timeline: t, station: station, sites: make([]weather, len(station.Part.Sites))}
	dice, limits := t.dice.For(-2), &station.Part.Grid.Limits
	for i, site := range station.sources() {
		s.sites[i] = weather{connected: true, shade: 1, output: usualOutput(s.kind(i), dice.For(site.Index).share())}
	}
	dice = t.dice.For(-3).For(station.Index)
	s.load = LoadChange{
		Share:    between(limits.MinLoad, limits.MaxLoad, dice.For(0).share()),
		SourcePU: between(limits.MinSourcePU, limits.MaxSourcePU, dice.For(1).share()),
	}
	for i := range t.Scenario.Events {
		if e := &t.Scenario.Events[i]; e.Kind == scenario.Day && e.At == 0 {
			s.startAtMidnight(s.occurrence(i, 0))
		}
		s.repeat(i, 0)
	}
	s.ready = nil
	s.Initial = append(s.Initial, Action{Load: new(s.load)})
	for i, site := range station.sources() {
		s.sites[i].status = s.sites[i].current()
		s.Initial = append(s.Initial, Action{Site: &SiteChange{site.Index, s.sites[i].status}})
	}
	return s
}

// Failures is a stream of a station's failures and orders alone.
func (t *Timeline) Failures(station *Station) *Stream {
	s := &Stream{timeline: t, station: station}
	for i := range t.Scenario.Events {
		if e := &t.Scenario.Events[i]; e.Target != "" || e.Kind == scenario.NetworkFault || e.Kind == scenario.Mode {
			s.repeat(i, 0)
		}
	}
	return s
}

// Due returns the time of the next action, or node.Never once the scenario is over.
func (s *Stream) Due() time.Duration {
	for len(s.ready) == 0 {
		if s.now = s.tasks.Due(); s.now >= s.timeline.Scenario.Duration {
			return node.Never
		}
		s.tasks.Take()()
	}
	return s.ready[0].At
}

// Take returns the action whose time Due has just given.
func (s *Stream) Take() Action {
	first := s.ready[0]
	s.ready = s.ready[1:]
	return first
}

func (s *Stream) emit(a Action) {
	a.At = s.now
	s.ready = append(s.ready, a)
}

func (s *Stream) occurrence(index, number int) *occurrence {
	e := &s.timeline.Scenario.Events[index]
	o := &occurrence{Event: e, index: index, start: e.At + time.Duration(number)*e.Every, dice: s.timeline.eventDice(index).For(number)}
	o.end, o.random = o.start+e.For, o.dice.For(-2).For(s.station.Index).Rand()
	return o
}

func (s *Stream) repeat(index, number int) {
	o := s.occurrence(index, number)
	if o.On != "" {
		return // it is one of the Aims
	}
	s.tasks.Add(o.start, func() {
		switch o.Kind {
		case scenario.Churn:
			s.churn(o)
		case scenario.CloudFront:
			s.cloudFront(o, number)
		case scenario.Day:
			s.day(o)
		case scenario.MassTrip:
			s.massTrip(o)
		case scenario.Mode:
			s.orderMode(o)
		case scenario.Island:
			s.formIslands(o)
		case scenario.Machines:
			s.toggleMachines(o)
		case scenario.Switching, scenario.Restoration:
			s.switching(o)
		case scenario.OpenSwitch:
			s.openSwitches(o)
		case scenario.Outage:
			s.outage(o)
		case scenario.ShortCircuit:
			s.shortCircuits(o)
		default:
			s.fail(o)
		}
		if o.Every > 0 {
			s.repeat(index, number+1)
		}
	})
}

// poisson runs a task at random moments of an occurrence. Each station takes its share of
// the rate, and together they make one Poisson process of the whole rate.
func (s *Stream) poisson(o *occurrence, share float64, task func()) {
	var tick func()
	schedule := func() {
		if gapS := o.random.ExpFloat64() / (o.Rate * share); gapS < (o.end - s.now).Seconds() {
			s.tasks.Add(s.now+time.Duration(gapS*float64(time.Second)), tick)
		}
	}
	tick = func() {
		task()
		schedule()
	}
	schedule()
}

// update emits a site's status, if it has changed.
func (s *Stream) update(local int) {
	if w := &s.sites[local]; w.current() != w.status {
		w.status = w.current()
		s.emit(Action{Site: &SiteChange{s.station.Sites[local].Index, w.status}})
	}
}

func (w *weather) current() plan.Status {
	if !w.connected || w.tripped > 0 {
		return plan.Status{}
	}
	return plan.Status{Connected: true, Output: int16(math.Round(w.output * w.shade * plan.FullOutput))}
}

func (s *Stream) kind(local int) grid.Kind {
	return s.station.Part.Grid.Sites[s.station.Part.Sites[local]].Kind
}

// usualOutput is a site's output on a bright, breezy day.
//
// Every site starts connected: solar at 60 to 100% of nameplate, wind at 20 to 90%, and batteries within 50% either way. Each
// substation draws its load and source voltage from the grid's limits.
//
//reference:testbed The grid and its devices
func usualOutput(kind grid.Kind, draw float64) float64 {
	switch kind {
	case grid.Wind:
		return between(0.2, 0.9, draw)
	case grid.Battery:
		return between(-0.5, 0.5, draw)
	default:
		return between(0.6, 1, draw)
	}
}

func between(low, high, share float64) float64 { return low + (high-low)*share }

func scale(d time.Duration, share float64) time.Duration { return time.Duration(float64(d) * share) }
