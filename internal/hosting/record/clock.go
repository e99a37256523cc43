package record

import (
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// CompareEvery is how often an agent tells the others its time of day.
	CompareEvery = 2 * time.Second
	// Tolerance is how far apart two clocks may be, and still agree.
	Tolerance = 500 * time.Millisecond
	// heardFor is how long a peer's time counts.
	heardFor = 15 * time.Second
	// SlowReading is a time on its way after which it says little.
	SlowReading = 2 * time.Second
	// listenFor is how long an agent that has started, or woken, may take to hear an API that runs.
	listenFor = 5 * time.Second
	// outvoting is how many clocks must agree for an agent's to be taken as wrong.
	outvoting = 3
)

// Clocks dates the record by the clocks of a zone's agents and the API, so that no single one can
// misdate it. Each is kept as its origin: the time of day at which this node's steady clock read 0.
type Clocks struct {
	heard map[node.ID]origin
	// The node has heard others from first to last, with no break of listenFor.
	first, last node.Time
}

type origin struct {
	// of is 0 for this node's own.
	of               node.ID
	earliest, latest time.Time
	at               node.Time
}

// gap is the least that two clocks can differ by.
func (o origin) gap(other origin) time.Duration {
	return max(0, o.earliest.Sub(other.latest), other.earliest.Sub(o.latest))
}

func (o origin) width() time.Duration { return o.latest.Sub(o.earliest) }

// Dating is the time of day, and how good it is.
type Dating struct {
	At time.Time
	// Steady is the node's own clock at that moment.
	Steady node.Time
	// Slack is how far the clocks that agree may be from At.
	Slack time.Duration
	// Spread is how far from At the API's clock may be, by which orders are timed.
	Spread time.Duration
	// Unheard says that there is no reading of the API's clock.
	Unheard bool
	// Unsure says that too few agree for At to be relied on.
	Unsure bool
	// Skewed says that this node's own clock is outvoted, or that clocks disagree and none is.
	Skewed bool
}

// Margin is how far from At a time may be by the API's clock, in which questions are asked, or by any other that agrees.
func (d Dating) Margin() time.Duration {
	if d.Unheard {
		return max(d.Slack, Tolerance)
	}
	return max(d.Slack, d.Spread)
}

// Hear takes in a peer's time of day.
func (c *Clocks) Hear(e node.Clocked) {
	if c.heard == nil || e.Arrived-c.last > listenFor {
		c.first = e.Arrived
	}
	c.last = e.Arrived
	if c.heard == nil {
		c.heard = map[node.ID]origin{}
	}
	// A slow reading is a wide one. It can still refute a clock, but adds nothing to a recent, closer one that it fits.
	next := origin{e.By, e.Wall.Add(-e.Arrived), e.Wall.Add(-e.SentAfter), e.Arrived}
	last, heard := c.heard[e.By]
	lastIsBetter := heard && e.Arrived-last.at < heardFor/2 && last.width() <= SlowReading && last.gap(next) == 0
	if next.width() <= SlowReading || !lastIsBetter {
		c.heard[e.By] = next
	}
}

// Date gives the time on which most clocks agree, in a zone of so many agents. That is this node's own, wall, if it is among them.
func (c *Clocks) Date(now node.Time, wall time.Time, agents int) Dating {
	zero := wall.UTC().Add(-now)
	own := origin{earliest: zero, latest: zero, at: now}
	maps.DeleteFunc(c.heard, func(_ node.ID, o origin) bool { return now-o.at > heardFor })
	all := slices.AppendSeq(append(make([]origin, 0, 8), own), maps.Values(c.heard))
	// The most exact first, which is this node's own.
	slices.SortStableFunc(all, func(a, b origin) int { return int(a.width() - b.width()) })
	best, most := own, agreeing(all, own)
	d := Dating{Steady: now}
	for _, o := range all {
		if count := agreeing(all, o); count > most {
			best, most = o, count
		}
	}
	chosen := best.earliest.Add(best.width() / 2)
	d.At, d.Unsure = chosen.Add(now), most < 2 || (most < len(all) && most < max(outvoting, node.Majority(len(all))))
	// An API may share an agent's machine, so the time is only as good as most of the agents' clocks show it to be.
	var bounds []time.Duration
	for _, o := range all {
		if o.of.Role() != node.RoleOperator && best.gap(o) <= Tolerance {
			bounds = append(bounds, max(chosen.Sub(o.earliest), o.latest.Sub(chosen)))
		}
	}
	slices.Sort(bounds)
	if majority := node.Majority(agents); len(bounds) < majority {
		d.Unsure = true
	} else if bounds[majority-1] > Tolerance {
		d.Slack = bounds[majority-1]
	}
	for _, o := range all {
		if o.of.Role() == node.RoleOperator && best.gap(o) <= Tolerance {
			d.Spread = max(d.Spread, chosen.Sub(o.earliest), o.latest.Sub(chosen))
		}
		switch {
		case best.gap(o) > Tolerance:
			// Questions are asked in the API's time, so its clock is never outvoted.
			d.Unsure = d.Unsure || o.of.Role() == node.RoleOperator
		case o.of == best.of || chosen.Before(o.earliest) || chosen.After(o.latest):
			d.Slack = max(d.Slack, chosen.Sub(o.earliest), o.latest.Sub(chosen))
		}
	}
	d.Unheard = !slices.ContainsFunc(all, func(o origin) bool { return o.of.Role() == node.RoleOperator })
	d.Skewed = best.gap(own) > Tolerance || (d.Unsure && most < len(all))
	d.Slack += node.AtMost(now-best.at) - (now - best.at)
	return d
}

// TimeOfDay is Date for standing orders, in a zone of so many agents. It is sure only once
// an API has had time to disagree.
func (c *Clocks) TimeOfDay(now node.Time, wall time.Time, agents int) node.TimeOfDay {
	d, latest := c.Date(now, wall, agents), wall.UTC()
	for _, o := range c.heard {
		if reading := o.earliest.Add(now); reading.After(latest) {
			latest = reading
		}
	}
	listened := now-c.first >= listenFor && now-c.last <= listenFor
	switch {
	case d.Unsure:
		return node.TimeOfDay{Latest: latest, Likely: d.At}
	case d.Unheard && !listened:
		return node.TimeOfDay{ByAgents: d.At.Add(-d.Slack), Latest: latest, Likely: d.At}
	}
	return node.TimeOfDay{Sure: d.At.Add(-d.Slack), Latest: d.At, Likely: d.At}
}

func agreeing(all []origin, with origin) (count int) {
	for _, o := range all {
		if with.gap(o) <= Tolerance {
			count++
		}
	}
	return count
}
