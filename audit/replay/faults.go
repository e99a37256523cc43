package replay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks short circuits on the true grid: the second half of P1.

type fault struct {
	Type, Line   string
	LimitS       float64 `json:"limit_s"`
	BackupLimitS float64 `json:"backup_limit_s"`
	Path         []string
	Relays       []struct {
		Relay, Ahead string
		spec.Amps
	}

	at, changedAt time.Duration
	// judged is cleared by new currents, or by a change of group. tripped is set by the first trip.
	judged, tripped, exposed bool
	// bypassed is set if a relay on its path is, and so no backup is promised.
	bypassed  bool
	witnesses map[*relay]*witness
}

// witness is a relay in a fault.
type witness struct {
	*relay
	ahead *witness
	amps  spec.Amps
	// soonestS is the least operate time that it has had, on any group or current since inception.
	soonestS  float64
	pickedUp  bool
	trippedAt time.Duration
}

func (f *fault) String() string { return fmt.Sprintf("%s fault on %s", f.Type, f.Line) }

func (w *witness) operateS(edge spec.Edge) float64 {
	if w.group == 0 || w.bypassed {
		return math.Inf(1)
	}
	return w.Settings(w.group).OperateS(w.amps, edge)
}

func (w *witness) sees() bool { return !math.IsInf(w.operateS(spec.Fast), 1) }

func (p *part) quicken(w *witness) { w.soonestS = min(w.soonestS, w.operateS(spec.Fast)) }

func (p *part) takeFault(r *record) error {
	if r.K == "fault" {
		r.Fault.at, r.Fault.witnesses, p.faults[r.ID] = p.now, map[*relay]*witness{}, r.Fault
	}
	f := p.faults[r.ID]
	if f == nil {
		return fmt.Errorf("fault %d has not begun", r.ID)
	}
	for _, w := range f.witnesses {
		w.amps, w.faultedAt, w.zones[0].faultAt = spec.Amps{}, p.now, p.now
	}
	if r.K == "cleared" {
		delete(p.faults, r.ID)
		return nil
	}
	f.changedAt, f.judged = p.now, false
	for _, seen := range r.Fault.Relays {
		relay := p.relays[seen.Relay]
		if relay == nil {
			return fmt.Errorf("%s is no relay of this part", seen.Relay)
		}
		if f.witnesses[relay] == nil {
			f.witnesses[relay] = &witness{relay: relay, soonestS: math.Inf(1)}
		}
		f.witnesses[relay].amps, relay.zones[0].faultAt = seen.Amps, spec.Never
		f.exposed = f.exposed || p.exposed(relay.zones[0])
		p.quicken(f.witnesses[relay])
	}
	for _, seen := range r.Fault.Relays {
		f.witnesses[p.relays[seen.Relay]].ahead = f.witnesses[p.relays[seen.Ahead]]
	}
	if r.K == "fault" {
		f.bypassed = slices.ContainsFunc(f.Path, func(name string) bool { return p.relays[name] != nil && p.relays[name].bypassed })
		// A relay that is set not to trip, or bypassed, is only a switch.
		f.Path = slices.DeleteFunc(f.Path, func(name string) bool {
			relay := p.relays[name]
			return relay != nil && (relay.bypassed || relay.kept > 0 && !relay.Settings(relay.kept).Trips())
		})
		p.observe(f)
		p.judgeReach(f)
		p.judgeMargins(f)
	}
	return nil
}

// answers reports whether a relay must be left to clear the fault: it was in service at inception,
// and it sees the fault or is its primary.
func (f *fault) answers(w *witness) bool {
	return w.group != 0 && !w.bypassed && w.disturbed <= f.at && (w.sees() || len(f.Path) > 0 && w.name == f.Path[0])
}

// beats reports whether a relay on the fault's path need not wait for a fuse ahead of it.
func (f *fault) beats(w, ahead *witness) bool {
	return slices.Contains(f.Path, w.name) && (w.zones[0].BeatsFuse(w.index, w.group, &ahead.Ladder[0]) || w.outwaits(ahead))
}

// outwaits reports whether a fuse is in its band, and a relay takes the band's wait and the margin.
func (w *witness) outwaits(fuse *witness) bool {
	if fuse.Band == nil || w.Ladder[0].Melts() {
		return false
	}
	seconds := w.operateS(spec.Fast)
	return fuse.operateS(spec.Slow) > fuse.Band.WaitS && seconds >= fuse.Band.WaitS+spec.DueMarginS(&fuse.Ladder[0], &w.Ladder[0], seconds)-1e-9
}

// clearers is the fault's path, with the devices that a band lets race in the order of their times.
// It has only the first if that is the feeder's first breaker, and no fuse is in time.
func (p *part) clearers(f *fault) []string {
	seconds := func(name string) float64 {
		if w := f.witnesses[p.relays[name]]; w != nil && w.group != 0 && !p.excused(w.relay) {
			return w.operateS(spec.Slow)
		}
		return 0 // it is not judged
	}
	racing := func(path []string) int {
		return cmp.Or(slices.IndexFunc(path, func(name string) bool { return p.relays[name].Band == nil })+1, len(path))
	}
	path := slices.Clone(f.Path)
	for i := range min(2, len(path)) {
		last := racing(f.Path)
		if i > 0 {
			last += racing(f.Path[last:])
		}
		slices.SortStableFunc(path[i:last], func(a, b string) int { return cmp.Compare(seconds(a), seconds(b)) })
	}
	if len(path) > 1 && path[0] == f.Path[len(path)-1] && seconds(path[1]) > f.LimitS {
		return path[:1]
	}
	return path
}

// judgeMargins treats each moment of a fault, until something trips, as the inception of another.
func (p *part) judgeMargins(f *fault) {
	if f.judged || f.tripped || f.exposed {
		return
	}
	f.judged = true
	dueS := func(w *witness, edge spec.Edge) float64 {
		return max(0, w.blindUntil-p.now).Seconds() + w.operateS(edge)
	}
	least := math.Inf(1)
	for _, backup := range f.witnesses {
		if !backup.sees() || p.excused(backup.relay) {
			continue
		}
		primary := backup.ahead
		for range f.witnesses {
			if primary == nil || f.answers(primary) && !f.beats(backup, primary) {
				break
			}
			primary = primary.ahead
		}
		if primary != nil && !p.excused(primary.relay) {
			margin := dueS(backup, spec.Fast) - dueS(primary, spec.Slow)
			least = min(least, margin)
			p.check("P1 margin", margin >= spec.DueMarginS(primary.Settings(primary.group), backup.Settings(backup.group), backup.operateS(spec.Fast))-1e-9, "%s: %s on group %d trails %s on group %d by %.4f s", f, backup.name, backup.group, primary.name, primary.group, margin)
		}
	}
	if !math.IsInf(least, 1) && p.now == f.at {
		p.sheet.Note("s of margin at inception", least)
	}
}

func (p *part) judgeReach(f *fault) {
	path := p.clearers(f)
	for i, limitS := range []float64{f.LimitS, f.BackupLimitS} {
		if i >= len(path) || f.exposed {
			return
		}
		w := f.witnesses[p.relays[path[i]]]
		if w == nil || w.group == 0 || p.excused(w.relay) {
			continue
		}
		if primary := p.relays[f.Path[0]]; i > 0 && (f.bypassed || primary.zones[0].Unbacked(primary.index, primary.zones[0].groups())) {
			if !w.sees() {
				p.sheet.Note("faults that a mode leaves with no backup", 1)
			}
		} else if limitS > 0 {
			p.check("P1 reach", w.operateS(spec.Slow) <= limitS+1e-9, "%s: %s on group %d needs %.3f s, and the limit is %g s", f, w.name, w.group, w.operateS(spec.Slow), limitS)
		}
		if fixedS := w.Ladder[len(w.Ladder)-1].OperateS(w.amps, spec.Slow); i == 0 && !math.IsInf(fixedS, 1) {
			p.sheet.Note("ms for the primary, adaptive", 1000*w.operateS(spec.Slow))
			p.sheet.Note("ms for the primary, fixed", 1000*fixedS)
		}
	}
}

func (p *part) witness(r *relay) (*fault, *witness) {
	for _, f := range p.faults {
		if w := f.witnesses[r]; w != nil {
			return f, w
		}
	}
	return nil, nil
}

// heldUp reports whether the true current still holds up a relay that picked up, whatever it says.
func (p *part) heldUp(r *relay) bool {
	f, w := p.witness(r)
	return w != nil && w.pickedUp && r.disturbed < f.at-p.lag && p.now-f.changedAt > p.lag && w.sees()
}

// caused checks that a fault explains a pickup or a trip.
func (p *part) caused(r *relay, w *witness) {
	late := r.faultedAt > 0 && p.now-max(r.faultedAt, r.disturbed) <= p.lag
	p.check("P1 no fault, no trip", w != nil || late || p.exposed(r.zones[0]) || p.excused(r), "%s acts, and its last fault ended %v ago", r.name, p.now-r.faultedAt)
}

func (p *part) pickUp(r *relay, operateS float64) {
	f, w := p.witness(r)
	if p.caused(r, w); w == nil {
		return
	}
	if !w.pickedUp && f.changedAt == f.at && r.faultedAt < f.at-p.lag && r.disturbed < f.at-p.lag {
		fastS, slowS, slack := w.operateS(spec.Fast), w.operateS(spec.Slow), 1e-3*operateS+r.SwitchTime.Seconds()
		p.check("P1 curve", fastS-slack <= operateS && operateS <= slowS+slack, "%s: %s times %.4f s, and its group gives %.4f to %.4f s", f, r.name, operateS, fastS, slowS)
	}
	w.pickedUp = true
}

// trip needs no excuse for a slow breaker: however late that is, no relay may run ahead of its curve.
func (p *part) trip(r *relay) {
	f, w := p.witness(r)
	if p.caused(r, w); w == nil || f.exposed || w.trippedAt != 0 {
		return
	}
	f.tripped, w.trippedAt = true, p.now
	if r.disturbed < f.at && !p.excused(r) {
		p.check("P1 not early", (p.now-f.at).Seconds() >= w.soonestS-1e-3, "%s: %s trips after %v, and its curve gives %.4f s", f, r.name, p.now-f.at, w.soonestS)
	}
	if nearer := w.ahead; nearer != nil && nearer.trippedAt != 0 {
		p.sheet.Note("s from a primary's trip to its backup's, breaker late", (p.now - nearer.trippedAt).Seconds())
	} else {
		mustWait := nearer != nil && f.answers(nearer) && !f.beats(w, nearer)
		p.check("P1 nearest trips", !mustWait || p.excused(nearer.relay) || p.excused(r), "%s: %s trips while a nearer relay is timing", f, r.name)
	}
}
