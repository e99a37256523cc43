package gateway

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// meterError is how far, in thousandths, a measured output may be below a limit that it is sitting on.
const meterError = 5

// levels translates between a site's levels and its inverter's restrictions, and tells a node's from an owner's.
type levels struct {
	site *plan.Site
	// unit is the share of WMax that is a thousandth of the site.
	unit float64
	// asked has the restrictions of ours that may be in force, with the newest last. Until there has
	// been a reading, any that is timed and is a band's may be of the node's last life.
	asked []askedLevel
	known bool
	// trialLeft is set if the last reading showed a trial's limit.
	trialLeft bool
}

type askedLevel struct {
	sunspec.Restriction
	level plan.Level
}

func (l *levels) restriction(level plan.Level, settable func(float64) float64) sunspec.Restriction {
	switch level {
	case l.site.Top():
		return sunspec.None
	case 0:
		return sunspec.Restriction{Off: true}
	}
	return sunspec.Restriction{Limit: settable(float64(l.site.Bands[level-1]) * l.unit)}
}

// ask returns a level's restriction, which is about to be written.
func (l *levels) ask(level plan.Level, settable func(float64) float64) sunspec.Restriction {
	return l.note(askedLevel{l.restriction(level, settable), level})
}

// try notes the restriction with which a timer is about to be tested.
func (l *levels) try(trial sunspec.Restriction) { l.note(askedLevel{trial, l.site.Top()}) }

func (l *levels) note(a askedLevel) sunspec.Restriction {
	l.asked = append(slices.DeleteFunc(l.asked, func(old askedLevel) bool { return old == a }), a)
	return a.Restriction
}

// ours reports whether each half of a restriction was asked for: a write may have stopped between them.
func (l *levels) ours(timed sunspec.Restriction) bool {
	return (timed.Limit == 1 || slices.ContainsFunc(l.asked, func(a askedLevel) bool { return a.Limit == timed.Limit })) &&
		(!timed.Off || slices.ContainsFunc(l.asked, func(a askedLevel) bool { return a.Off }))
}

// level is the lowest that a restriction keeps the site to.
func (l *levels) level(timed sunspec.Restriction) plan.Level {
	if timed.Off {
		return 0
	}
	for level := plan.Level(1); level < l.site.Top(); level++ {
		if timed.Limit <= float64(l.site.Bands[level-1])*l.unit+1e-9 {
			// With a coarse scale, neighbouring bands may have one value.
			if last := len(l.asked) - 1; last >= 0 && l.asked[last].Restriction == timed {
				return max(level, l.asked[last].level)
			}
			return level
		}
	}
	return l.site.Top()
}

// reading gives an inverter's state in the site's terms.
func (l *levels) reading(r sunspec.Reading, inverter *sunspec.Inverter) device.SiteReading {
	size := r.WMax
	if l.site.KVA > 0 {
		size = min(size, 1000*l.site.KVA)
	}
	l.unit = size / r.WMax / plan.FullOutput
	if !l.known && r.Timed != sunspec.None && inverter.CanLimit() == nil {
		l.try(inverter.Slightest())
		for level := l.site.Top(); level > 0; level-- {
			l.ask(level-1, inverter.Settable)
		}
	}
	l.known = true
	reading := device.SiteReading{Level: l.site.Top(), Local: r.Owned || !l.ours(r.Timed)}
	if !reading.Local {
		reading.Level = l.level(r.Timed)
	}
	l.trialLeft = !reading.Local && reading.Level == l.site.Top() && r.Timed != sunspec.None && l.site.Control == plan.Permit
	// Once the newest is in force, no older one can come back.
	if last := len(l.asked) - 1; last > 0 && l.asked[last].Restriction == r.Timed {
		l.asked = l.asked[last:]
	}
	status := func(watts float64) plan.Status {
		return plan.Status{Connected: true, Output: int16(math.Round(max(-1, min(1, watts/size)) * plan.FullOutput))}
	}
	if r.OnGrid {
		reading.Output = status(r.Output)
	}
	if !r.Ready && inverter.CanDisconnect() {
		return reading
	}
	// Only yield depends on this estimate: safety rests on the limit. An inverter that sits on its
	// limit and does not say what it has to spare wishes for one more band, and so feels its way up.
	if reading.Offered = status(r.Output); r.Available > math.Abs(r.Output) {
		reading.Offered = status(r.Available)
	}
	onLimit := status(r.Output).Output >= status(r.Timed.Limit*r.WMax).Output-meterError
	if level := reading.Level; level > 0 && level < l.site.Top() && onLimit && (r.Throttled || r.Available == 0) {
		reading.Offered.Output = max(reading.Offered.Output, int16(l.site.Bands[level-1])+1)
	}
	return reading
}
