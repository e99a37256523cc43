package pandapower

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// span is the range through which a value runs.
type span struct{ low, high float64 }

func point(value float64) span { return span{value, value} }

func (s span) with(other span) span { return span{min(s.low, other.low), max(s.high, other.high)} }

func (s span) times(other span) span {
	corners := []float64{s.low * other.low, s.low * other.high, s.high * other.low, s.high * other.high}
	return span{slices.Min(corners), slices.Max(corners)}
}

// peak is the end that is further from zero.
func (s span) peak() float64 {
	if -s.low > s.high {
		return s.low
	}
	return s.high
}

// leastShare is the least share of its peak that the value has. It is below zero if its sign changes.
func (s span) leastShare() float64 {
	if s.peak() == 0 {
		return 1
	}
	return min(s.low/s.peak(), s.high/s.peak())
}

// seriesOf returns the time series on a cell, or nil. It does not count as following it.
func (r row) seriesOf(column string) *series {
	return r.builder.series[cellKey{r.name, r.index, column}]
}

// course covers a cell's value and its time series. This alone follows a series, so the caller must allow for both ends.
func (r row) course(column string, otherwise float64) span {
	course := point(r.numberOr(column, otherwise))
	if s := r.seriesOf(column); s != nil {
		s.followed, course = true, course.with(s.span)
	}
	return course
}

// peak is a cell's value, or the furthest from zero that a time series gives it.
func (r row) peak(column string) float64 {
	return r.course(column, 0).peak()
}

// A profile has one column under its name, or one for each kind of power.
var profileSuffixes = []string{"", "_pload", "_qload"}

// profile is the range of the factors that the element's profile puts on its power, in the columns with the given suffixes.
func (r row) profile(suffixes ...string) span {
	b, name, factors := r.builder, r.text("profile"), point(1)
	for _, suffix := range suffixes {
		if column := b.profiles[name+suffix]; column != nil {
			factors = factors.with(column.span)
			b.leaveOutOnce(column.flaw(), "points of the profile "+name+suffix)
		}
	}
	if name != "" && !r.hasProfile() {
		b.leaveOutOnce("as the net has no such column in its profiles", fmt.Sprintf("the profile %.60s", name))
	}
	return factors
}

func (r row) hasProfile() bool {
	return slices.ContainsFunc(profileSuffixes, func(suffix string) bool { return r.builder.profiles[r.text("profile")+suffix] != nil })
}

// factors covers what the element's scaling and profile multiply a cell by.
func (r row) factors(column string) span {
	profile := r.profile("", "_"+column[:1]+"load").with(point(math.Abs(r.profile(profileSuffixes...).peak())))
	return r.scalings().times(profile)
}

// scalings covers the element's own column.
//
// A load's or a motor's `scaling` below 1 may lower `min_load`. The power that it states counts as well,
// unless the network cannot carry it, or with `--leave-out stated-load`. It is then named in `left_out`.
//
//reference:pandapower What is read
func (r row) scalings() span {
	own, draws := r.course("scaling", 1), strings.HasSuffix(r.name, "load") || r.name == "motor"
	if !draws || own.peak() < 0 || own.peak() >= 1 || !r.builder.TakesStatedLoad(r.builder.supplied) {
		return own
	}
	r.builder.Note("these are taken at their stated power, though their scaling is below 1", r.String())
	return own.with(point(1))
}

// scaling is the most by which an element's power is multiplied: by its own column, and by its profile.
func (r row) scaling() float64 {
	return math.Abs(r.profile(profileSuffixes...).peak()) * r.scalings().peak()
}

// keepsHours says whether a controller or a profile changes the element's power.
func (r row) keepsHours() bool { return r.builder.timed[[2]string{r.name, r.index}] || r.hasProfile() }

// reach covers every power that the element has by a cell. A dispatch's limits are not scaled.
func (r row) reach(column string) span {
	reach := r.course(column, 0).times(r.factors(column))
	for _, limit := range []string{"min_" + column, "max_" + column} {
		if limits, counts := r.dispatch(limit); counts {
			reach = reach.with(limits)
		}
	}
	return reach
}

// least is the lowest power that the element has by a cell, and never above zero.
func (r row) least(column string) float64 {
	lowest, _ := r.dispatch("min_" + column)
	return min(0, lowest.low, r.course(column, 0).times(r.factors(column)).low)
}

// varies says whether a time series or a dispatch can change a cell, or a factor its sign.
func (r row) varies(column string) bool {
	factors := r.factors(column)
	return r.seriesOf(column) != nil || factors.low < 0 && factors.high > 0 || r.isLimited("min_"+column) || r.isLimited("max_"+column)
}

// isLimited says whether a dispatch may take the element to the limit in a column.
func (r row) isLimited(column string) bool {
	return r.flag("controllable", r.name == "gen") && (r.has(column) || r.seriesOf(column) != nil)
}

// dispatch covers the values of a limit that a dispatch may take the element to. pandapower's own stand-in for no limit is none.
func (r row) dispatch(column string) (limits span, counts bool) {
	const noLimit = 1e6
	own := r.numberOr(column, noLimit)
	if !r.isLimited(column) {
		return span{}, false
	}
	if math.Abs(own) < noLimit {
		limits, counts = point(own), true
	} else if r.has(column) && strings.HasSuffix(r.name, "load") { // a site has a rating
		r.builder.Note("a limit of a million or more stands for none, so these loads keep their own power", r.String())
	}
	s := r.seriesOf(column)
	if s == nil || math.Abs(s.peak()) >= noLimit {
		return limits, counts
	}
	s.followed = true
	if counts {
		return limits.with(s.span), true
	}
	return s.span, true
}

// dispatched is the furthest from zero that a limit goes, or 0.
func (r row) dispatched(column string) float64 {
	limits, _ := r.dispatch(column)
	return limits.peak()
}
