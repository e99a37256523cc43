package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// cleared is how a scheme ends a fault.
type cleared struct{ operateS, customers float64 }

func (f *fault) clearedBy(w *witness, operateS float64) cleared {
	if i := slices.Index(f.passed, w); i < len(f.Customers) {
		return cleared{operateS, f.Customers[i]}
	}
	return cleared{operateS, 1}
}

// onDefaults times a fault by the first relay on its path whose default has any element.
func (f *fault) onDefaults(bySource cleared) cleared {
	for _, w := range f.passed {
		if settings := &w.Ladder[w.top-1]; trips(settings) {
			return f.clearedBy(w, w.narrow(settings).Time(w.currents))
		}
	}
	return bySource
}

// onFixed times a fault by the first relay on its path that a fixed setting has tripping towards it.
// One that does not lead an island's battery by the margin misses the fault.
func (f *fault) onFixed(setting func(*witness) *protection.Settings) cleared {
	batteryS := cmp.Or(f.BatteryS, math.Inf(1))
	for _, w := range f.passed {
		settings := cmp.Or(setting(w), &w.Ladder[w.top-1])
		phase, ground := &settings.Phase, &settings.Ground
		if !settings.Fuse && slices.ContainsFunc(f.Reversed, func(id node.ID) bool { return f.zone.part.relay(id) == w.relay }) {
			phase, ground = &settings.ReversePhase, &settings.ReverseGround
		}
		if phase.PickupA+ground.PickupA == 0 {
			continue
		}
		operateS := w.narrow(settings).Time(w.currents)
		if operateS > batteryS-marginS+roundingS {
			operateS = math.Inf(1)
		}
		return f.clearedBy(w, operateS)
	}
	return cleared{batteryS, 1}
}

// clearances has one for each scheme.
func (f *fault) clearances() (all [figures.SchemeCount]cleared) {
	p := f.zone.part
	// With no relay set to trip, the source clears it: an island's battery has its own protection.
	bySource := cleared{(p.now - f.at - p.header.Breaker).Seconds(), 1}
	if all[figures.System] = bySource; len(f.path) > 0 {
		all[figures.System], bySource.operateS = f.clearedBy(f.first(), f.first().operateS), math.Inf(1)
	}
	all[figures.NormalOnly] = f.onDefaults(bySource)
	if all[figures.Fixed], all[figures.Selective] = all[figures.NormalOnly], all[figures.NormalOnly]; f.zone.Compared {
		all[figures.Fixed] = f.onFixed(func(w *witness) *protection.Settings { return w.Baseline })
		all[figures.Selective] = f.onFixed(func(w *witness) *protection.Settings { return w.Selective })
	}
	return all
}

func (f *fault) measureMode() {
	z, p := f.zone, f.zone.part
	if len(f.path) > 0 && (!f.path[0].working || f.path[0].exposed) {
		return
	}
	all, breakerS := f.clearances(), p.header.Breaker.Seconds()
	missed := func(c cleared) bool {
		return math.IsInf(c.operateS, 1) || f.LimitS > 0 && c.operateS > f.LimitS+roundingS
	}
	systemS := all[figures.System].operateS + breakerS
	t := figures.ModeTally{Faults: 1, Customers: all[figures.System].customers, LongestS: min(systemS, report.Infinite)}
	for scheme, c := range all {
		s := &t.Schemes[scheme]
		if missed(c) {
			s.Missed = 1
			continue
		}
		if s.ClearingS, s.Customers = c.operateS+breakerS, c.customers; !missed(all[figures.System]) {
			s.OwnS, s.SystemS = s.ClearingS, systemS
		}
	}
	figures.TallyOf(&p.figures.Modes, f.mode).Add(&t)
	if f.mode == plan.Normal && slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.Kind == plan.Restoration && m.Isolated }) {
		p.figures.Tied.Add(&t)
	}
}
