package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// A measured output may be meterError below a limit that it is sitting on, in thousandths, or throttleError if the inverter says that it is.
const meterError, throttleError = 5, 50

// lookAhead is how long before its own revert time ends a gateway must be back from a rest, to see what an owner has written under it.
const lookAhead = 3 * time.Second

// levels translates between a site's levels and its inverter's limits, and tells a node's from an owner's.
type levels struct {
	site *plan.Site
	// unit is the share of WMax that is a thousandth of the site.
	unit float64
	// asked has the limit of ours that is in force, and those written since, with the newest last.
	asked []askedLevel
	// found is when the inverter was, and known is set once its controls have been read. Unless this life
	// is the first to write to it, a write of any band may have been on its way then.
	found        time.Time
	known, first bool
	// untidy is set while a revert time of a gateway's may be left in the inverter.
	untidy bool

	// shown is the limit of the last reading, at read. watched is the longest revert time that readings have shown since a time.
	shown       float64
	watched     time.Duration
	read, since time.Time
	// stray is set if that showed a limit of ours that keeps no promise, shadowed if one of ours beside a restriction
	// of the owner's, overwritten if an owner's under our revert time, and doubted if one that may be either's.
	stray, shadowed, overwritten, doubted bool
	// unliftable is set once a stray or shadowed limit could not be lifted.
	unliftable bool
}

type askedLevel struct {
	limit float64
	level plan.Level
}

// limit is a level's, which must not be 0: a gateway disconnects nothing.
func (l *levels) limit(level plan.Level, inverter *sunspec.Inverter) float64 {
	if level == l.site.Top() {
		return sunspec.NoLimit
	}
	return inverter.Settable(float64(l.site.Bands[level-1]) * l.unit)
}

// expect takes a limit for ours, and returns it. One with the top level is a trial's, or a lift.
func (l *levels) expect(limit float64, level plan.Level) float64 {
	l.asked = append(slices.DeleteFunc(l.asked, func(old askedLevel) bool { return old.limit == limit }), askedLevel{limit, level})
	return limit
}

// expectsLimit reports whether the last write set one.
func (l *levels) expectsLimit() bool {
	return len(l.asked) > 0 && l.asked[len(l.asked)-1].limit != sunspec.NoLimit
}

// writable lists the limits that any life may write, from the highest.
func (l *levels) writable(inverter *sunspec.Inverter) []askedLevel {
	all := []askedLevel{{inverter.Slightest(), l.site.Top()}}
	for level := l.site.Top() - 1; level > 0; level-- {
		all = append(all, askedLevel{l.limit(level, inverter), level})
	}
	return all
}

// find returns the index of the last that a limit may be, or -1.
func find(among []askedLevel, limit float64) int {
	found := -1
	for i, a := range slices.Backward(among) {
		if a.limit == limit {
			return i
		} else if found < 0 && sunspec.Near(a.limit, limit) && (a.limit == sunspec.NoLimit) == (limit == sunspec.NoLimit) {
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

// inherit takes what the first reading shows for the last life's, if that can have written it.
func (l *levels) inherit(r sunspec.Restrictions, inverter *sunspec.Inverter) {
	l.known, l.first = true, l.first && !inverter.HasTimeLeft()
	if inverter.Revert() > sunspec.LongestRevert {
		return
	}
	bands := l.writable(inverter)
	if i := find(bands, r.Limit); i >= 0 {
		l.asked = bands[i : i+1]
	}
	if len(l.asked) > 0 || inverter.Unlimited() {
		inverter.AdoptTime()
	}
}

// judge says whose the restrictions are. A limit that no write of a gateway's can explain is the owner's.
//
// A disconnection is the owner's, and so are `ES` off in model 703 and a set-point in model 704. So is a limit that has no revert
// time, or one over 13 s, or that is a percent or more from any that the gateway asked for.
//
//reference:devices Inverters
func (l *levels) judge(r sunspec.Restrictions, inverter *sunspec.Inverter) device.SiteReading {
	reading, limited := device.SiteReading{Level: l.site.Top(), Local: r.Owned}, r.Limit != sunspec.NoLimit
	stillDoubted := l.doubted && r.Limit == l.shown
	l.shown, l.stray, l.shadowed, l.overwritten, l.doubted = r.Limit, false, false, false, false
	defer func() { l.unliftable = l.unliftable && (l.shadowed || l.stray) }()
	if l.site.Control != plan.Permit || inverter.CanWrite() != nil {
		reading.Local = r.Owned || limited
		return reading
	}
	if !l.known {
		l.inherit(r, inverter)
	}
	i, brief := find(l.asked, r.Limit), r.Lasts <= sunspec.LongestRevert || inverter.HasOwnTime()
	switch {
	case !limited && inverter.Unlimited():
		l.untidy = l.untidy && (inverter.HasTimeLeft() || l.expectsLimit())
	case !limited:
		l.asked, i = nil, -1
	case i < 0 || !brief:
		inherited := !l.first && inverter.MayHaveLanded(l.found) && find(l.writable(inverter), r.Limit) >= 0
		l.doubted = brief && (stillDoubted || inherited || inverter.Explains(r.Limit) || inverter.HasOwnTime() && inverter.IsLast(r.Limit))
		l.overwritten, l.untidy = !l.doubted && inverter.HasOwnTime(), l.untidy || l.doubted
		reading.Local, l.asked, i = true, nil, -1
	case r.Owned:
		l.shadowed = true
	default:
		if inverter.CanLimit() == nil {
			// With a coarse scale, neighbouring bands may have one value.
			reading.Level = max(l.level(r.Limit), l.asked[i].level)
		}
		l.stray = reading.Level == l.site.Top()
	}
	if i >= 0 && i == len(l.asked)-1 {
		l.asked = l.asked[i:]
	}
	return reading
}

// lingers is how long the inverter must be left alone, if reads restart its timers, for what no write will lift to end.
// A long restriction is first watched for its time, since reads may restart nothing.
//
// For an owner's timed restriction, the gateway sends nothing for its revert time and a second more. It does so at once for a time
// of up to 13 s, and for a longer one once that has passed.
//
//reference:devices Inverters
func (l *levels) lingers(r sunspec.Restrictions, local bool) (longest time.Duration) {
	times := []time.Duration{r.OtherLasts, r.ConnLasts}
	if !l.shadowed || l.unliftable {
		times = append(times, r.Lasts)
	}
	if most := slices.Max(times); most != l.watched || time.Since(l.read) > most {
		l.watched, l.since = most, time.Now()
	}
	l.read = time.Now()
	for _, lasts := range times {
		if local && (lasts <= sunspec.LongestRevert || time.Since(l.since) > lasts) {
			longest = max(longest, lasts)
		}
	}
	if l.shadowed && !l.unliftable && longest > r.Lasts-lookAhead {
		return 0
	}
	return longest
}

// reading gives an inverter's state in the site's terms.
func (l *levels) reading(r sunspec.Reading, inverter *sunspec.Inverter) device.SiteReading {
	size := r.WMax
	if l.site.KVA > 0 {
		size = min(size, 1000*l.site.KVA)
	}
	if r.WMax > 0 {
		l.unit = size / r.WMax / plan.FullOutput
	}
	reading := l.judge(r.Restrictions, inverter)
	reading.Lingers = l.lingers(r.Restrictions, reading.Local)
	if r.WMax == 0 { // it is asleep
		reading.Offered.Connected = l.site.Control == plan.Permit
		return reading
	}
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
