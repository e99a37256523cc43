// Package makers puts a plan's settings into a relay maker's names and units, and compares them with what was found in the relays.
package makers

import (
	"cmp"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Relay is a device that takes settings.
type Relay struct {
	*plan.Relay
	Feeder string
	wired  *grid.Relay
}

// Relays lists a plan's devices but for its fuses. The grid is the one that it was proven for.
func Relays(p *plan.Plan, g *grid.Grid) (relays []Relay) {
	for i := range g.Relays {
		wired := &g.Relays[i]
		zone := p.Zones[wired.Feeder]
		if planned := zone.RelayNamed(wired.Name); !planned.IsFuse() {
			relays = append(relays, Relay{planned, zone.Name, wired})
		}
	}
	return relays
}

// Value is a word or, if that is empty, a number.
type Value struct {
	Word   string
	Number float64
}

// number keeps as many digits as a spreadsheet saves. No relay takes more.
func number(n float64) Value {
	n, _ = strconv.ParseFloat(strconv.FormatFloat(n, 'g', 9, 64), 64) // it has just been written
	return Value{Number: n}
}

func (v Value) String() string {
	if v.Word != "" {
		return v.Word
	}
	return strconv.FormatFloat(v.Number, 'f', -1, 64)
}

// role says what becomes of a quantity for which a template has no setting.
type role int

const (
	// needed: it is listed under the plan's own name, so that nothing is dropped.
	needed role = iota
	// neutral: it asks nothing of the relay, as an adder of 0, and is listed only where there is no template.
	neutral
	// unused: it is off, and is listed likewise.
	unused
	// derived: it follows from the others or from the relay's type, and is not listed.
	derived
)

// quantity is one of the plan's values, in primary amps and seconds.
type quantity struct {
	name string
	Value
	role role
}

const (
	stamp    = "stamp"
	elements = `(reverse_|fast[2-8]?_)?(phase|ground)\.`
	// switches are the quantities that turn something on, so a relay must be told when they are off.
	switches = `open[1-7]_s|` + elements + `(pickup_a|backstop_[as]|stage[1-9]\d?_a)`
	wide     = `stamp|ct_ratio|default_group|timeout_s|fallback_delay_s`
)

var (
	isSwitch   = matcher(`^(timeout_s|` + switches + `)$`)
	isWide     = matcher(`^(` + wide + `)$`)
	isQuantity = matcher(`^(` + wide + `|` + switches + `|directional|fast_shots|shots|` + elements + `(curve|tms|adder_s|reset|stage[1-9]\d?_s))$`)
)

// matcher compiles a pattern when it is first used. These are large, and each of a run's thousands of processes would hold them.
func matcher(pattern string) func(string) bool {
	compiled := sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
	return func(text string) bool { return compiled().MatchString(text) }
}

type quantities []quantity

// add lists a number, which has the role ifZero if it is 0.
func (q *quantities) add(name string, n float64, ifZero role) {
	role := needed
	if n == 0 {
		role = ifZero
	}
	*q = append(*q, quantity{name, Value{Number: n}, role})
}

// wide gives the quantities that belong to no one group.
//
// `stamp` and `ct_ratio` are for the whole relay. `default_group`, `timeout_s` and `fallback_delay_s` are D, T and S of its
// heartbeat.
//
//reference:settings What is exported
func (r Relay) wide() (q quantities) {
	if r.Stamp != plan.NoStamp {
		q.add(stamp, float64(r.Stamp), needed)
	}
	if r.wired.CTRatio > 0 {
		q.add("ct_ratio", r.wired.CTRatio, needed)
	}
	if !r.hasLeases() {
		return append(q, quantity{"default_group", Value{Number: float64(r.Default())}, derived})
	}
	q.add("default_group", float64(r.Default()), needed)
	q.add("timeout_s", r.Timeout.Seconds(), unused)
	q.add("fallback_delay_s", r.Stagger.Seconds(), needed)
	return q
}

func (r Relay) hasLeases() bool { return len(r.Ladder) > 1 }

// groups gives the settings of each group from 1. A relay that is leased has its default's in those that are left over.
//
// A relay that is leased has its default's settings in each group that is left over.
//
//reference:settings What is exported
func (r Relay) groups() (groups []*protection.Settings) {
	for g := plan.Group(1); g <= r.Groups(); g++ {
		groups = append(groups, r.Settings(g))
	}
	for r.hasLeases() && len(groups) < r.wired.Groups {
		groups = append(groups, r.Settings(r.Default()))
	}
	return groups
}

// `directional` is `yes` or `no`. `open1_s`, `open2_s` and so on are the times open before each reclosure. `shots` counts the trips
// to lockout, and `fast_shots` those that are fast.
//
//reference:settings What is exported
func ofGroup(s *protection.Settings) quantities {
	q := quantities{{"directional", Value{Word: "yes"}, needed}}
	if s.Fuse {
		q[0] = quantity{"directional", Value{Word: "no"}, neutral}
	}
	for i, element := range s.Elements() {
		q.element(protection.ElementNames()[i], element)
	}
	for shot := 1; shot < s.Shots(); shot++ {
		q.add("open"+strconv.Itoa(shot)+"_s", s.Reclosing.OpenS[shot-1], needed)
	}
	q.add("open"+strconv.Itoa(s.Shots())+"_s", 0, unused)
	q = append(q, quantity{"shots", Value{Number: float64(s.Shots())}, derived})
	q.add("fast_shots", float64(s.FastShots()), neutral)
	for i := range s.FastShots() {
		shot, prefix := &s.Reclosing.Fast[i], "fast_"
		if i > 0 {
			prefix = "fast" + strconv.Itoa(i+1) + "_"
		}
		first := len(q)
		q.element(prefix+"phase", &shot.Phase)
		q.element(prefix+"ground", &shot.Ground)
		if i > 0 && reflect.DeepEqual(shot, &s.Reclosing.Fast[0]) {
			repeated := slices.DeleteFunc(q[first:], func(own quantity) bool { return own.role == unused })
			for j := range repeated {
				repeated[j].role = derived
			}
			q = q[:first+len(repeated)]
		}
	}
	return q
}

// An element has values such as `phase.pickup_a`, and likewise `.curve`, `.tms`, `.adder_s`, `.reset`, `.stage1_a` and `.stage1_s`.
// `.backstop_s` is its longest time, and `.backstop_a` the pickup with which a spare stage can serve for that. The other elements
// are `ground`, `reverse_phase`, `reverse_ground`, `fast_phase` and `fast_ground`. A second fast shot has `fast2_phase`,
// and so on. If it repeats the first, it is listed only where a template names it.
//
//reference:settings What is exported
func (q *quantities) element(name string, e *protection.Element) {
	q.add(name+".pickup_a", e.PickupA, unused)
	if e.PickupA == 0 {
		return
	}
	*q = append(*q, quantity{name + ".curve", Value{Word: string(e.Curve)}, needed})
	q.add(name+".tms", e.TMS, needed)
	q.add(name+".adder_s", e.AdderS, derived)
	if e.Reset != protection.UnknownReset {
		*q = append(*q, quantity{name + ".reset", Value{Word: string(cmp.Or(e.Reset, protection.Instant))}, derived})
	}
	q.add(name+".backstop_s", e.BackstopS, unused)
	if e.BackstopS > 0 {
		*q = append(*q, quantity{name + ".backstop_a", Value{Number: e.PickupA}, derived})
	}
	for i, stage := range e.Stages {
		q.add(name+".stage"+strconv.Itoa(i+1)+"_a", stage.PickupA, needed)
		q.add(name+".stage"+strconv.Itoa(i+1)+"_s", stage.DelayS, needed)
	}
	q.add(name+".stage"+strconv.Itoa(len(e.Stages)+1)+"_a", 0, unused)
}
