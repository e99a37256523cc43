package gateway

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// A measured output may be meterError below a limit that it is sitting on, in thousandths, or throttleError if the inverter says that it is.
const meterError, throttleError = 5, 50

// landsWithin is how long a limit that was written may yet turn up, though a later one has read back.
const landsWithin = time.Minute

// levels translates between a site's levels and its inverter's limits, and tells a node's from an owner's.
type levels struct {
	site *plan.Site
	// unit is the share of WMax that is a thousandth of the site.
	unit float64
	// asked has the limits of ours that may be in force, with the newest last. Until the controls have
	// been read, any that is brief and is a band's may be of the node's last life.
	asked []askedLevel
	known bool
	// written is when each limit last was.
	written map[float64]time.Time

	// These are of the last reading. stray is set if it showed a limit of ours that keeps no promise, shadowed if one of ours
	// beside a restriction of the owner's, and overwritten if an owner's under our revert time.
	stray, shadowed, overwritten bool
	// unliftable is set once a shadowed limit could not be lifted.
	unliftable bool
}

type askedLevel struct {
	limit float64
	level plan.Level
	// seen is set once it has read back, which shows that the device does not turn it into another.
	seen bool
}

// limit is a level's, which must not be 0: a gateway disconnects nothing.
func (l *levels) limit(level plan.Level, inverter *sunspec.Inverter) float64 {
	if level == l.site.Top() {
		return sunspec.NoLimit
	}
	return inverter.Settable(float64(l.site.Bands[level-1]) * l.unit)
}

// note returns a limit that is about to be written. One with the top level is a trial's.
func (l *levels) note(limit float64, level plan.Level) float64 {
	l.written[limit] = time.Now()
	return l.expect(limit, level)
}

func (l *levels) wroteLately(limit float64) bool {
	maps.DeleteFunc(l.written, func(_ float64, at time.Time) bool { return time.Since(at) > landsWithin })
	return slices.ContainsFunc(slices.Collect(maps.Keys(l.written)), func(w float64) bool { return sunspec.Near(w, limit) })
}

// expect takes a limit for ours.
func (l *levels) expect(limit float64, level plan.Level) float64 {
	seen := slices.ContainsFunc(l.asked, func(old askedLevel) bool { return old.limit == limit && old.seen })
	l.asked = append(slices.DeleteFunc(l.asked, func(old askedLevel) bool { return old.limit == limit }), askedLevel{limit, level, seen})
	return limit
}

// find returns the index of what was asked for, or -1.
func (l *levels) find(limit float64) int {
	found := -1
	for i, a := range l.asked {
		if a.limit == limit {
			return i
		} else if sunspec.Near(a.limit, limit) && (a.limit == sunspec.NoLimit) == (limit == sunspec.NoLimit) {
			found = i
		}
	}
	return found
}

// level is the lowest that a limit keeps the site to.
func (l *levels) level(limit float64) plan.Level {
	level := plan.Level(1)
	for level < l.site.Top() && limit > float64(l.site.Bands[level-1])*l.unit+1e-9 {
		level++
	}
	return level
}

// judge says whose the restrictions are.
func (l *levels) judge(r sunspec.Restrictions, inverter *sunspec.Inverter) device.SiteReading {
	reading, limited := device.SiteReading{Level: l.site.Top(), Local: r.Owned}, r.Limit != sunspec.NoLimit
	l.unliftable = l.unliftable && l.shadowed
	l.stray, l.shadowed, l.overwritten = false, false, false
	if inverter.CanWrite() != nil {
		reading.Local = r.Owned || limited
		return reading
	}
	if !l.known && limited {
		l.expect(inverter.Slightest(), l.site.Top())
		for level := l.site.Top() - 1; level > 0; level-- {
			l.expect(l.limit(level, inverter), level)
		}
	}
	l.known = true
	i := l.find(r.Limit)
	switch ours := i >= 0 && (inverter.Revert() <= sunspec.LongestRevert || inverter.HasOwnTime()); {
	case limited && !ours:
		reading.Local = true
		l.overwritten = inverter.HasOwnTime() && len(l.asked) > 0 && !l.wroteLately(r.Limit) &&
			!slices.ContainsFunc(l.asked, func(a askedLevel) bool { return !a.seen })
	case limited && r.Owned:
		l.shadowed = true
	case limited:
		if inverter.CanLimit() == nil {
			// With a coarse scale, neighbouring bands may have one value.
			reading.Level = max(l.level(r.Limit), l.asked[i].level)
		}
		l.stray = reading.Level == l.site.Top()
	}
	if i >= 0 {
		// Once the newest is in force, no older one can come back.
		if l.asked[i].seen = true; i == len(l.asked)-1 {
			l.asked = l.asked[i:]
		}
	}
	return reading
}

// reading gives an inverter's state in the site's terms.
func (l *levels) reading(r sunspec.Reading, inverter *sunspec.Inverter) device.SiteReading {
	size := r.WMax
	if l.site.KVA > 0 {
		size = min(size, 1000*l.site.KVA)
	}
	l.unit = size / r.WMax / plan.FullOutput
	reading := l.judge(r.Restrictions, inverter)
	reading.Lingering = reading.Local && r.Brief && !l.overwritten && (!l.shadowed || l.unliftable)
	status := func(watts float64) plan.Status {
		return plan.Status{Connected: true, Output: int16(math.Round(max(-1, min(1, watts/size)) * plan.FullOutput))}
	}
	if r.OnGrid {
		reading.Output = status(r.Output)
	}
	// Nothing keeps an inverter from waking, so one that needs a permit always holds the lowest band.
	if !r.Ready && l.site.Control != plan.Permit {
		return reading
	}
	// Only yield depends on this estimate: safety rests on the limit. An inverter that sits on its
	// limit and does not say what it has to spare wishes for one more band, and so feels its way up.
	heldBack := r.Limit != sunspec.NoLimit || r.Owned || r.Throttled
	if reading.Offered = status(r.Output); heldBack && r.Output >= -r.WMax*meterError/plan.FullOutput && r.Available > math.Abs(r.Output) {
		reading.Offered = status(r.Available)
	}
	short := status(r.Limit*r.WMax).Output - status(r.Output).Output
	onLimit := short <= meterError && r.Available == 0 || r.Throttled && (short <= meterError || short <= throttleError && r.Available == 0)
	if level := reading.Level; level < l.site.Top() && onLimit {
		reading.Offered.Output = max(reading.Offered.Output, int16(l.site.Bands[level-1])+1)
	}
	return reading
}
