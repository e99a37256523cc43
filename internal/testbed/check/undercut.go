package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file says what a breach of the table would have cost. Most last milliseconds and meet
// no fault, so the pair's groups are tried on faults that passed through it at other times.

// lapse is a pair's groups during a breach, and when they first were so.
type lapse struct {
	primary, backup plan.Group
	at              time.Duration
}

// passage is a fault's currents through a pair.
type passage struct {
	fault           string
	primary, backup protection.Currents
}

func scaled(c protection.Currents, by float64) protection.Currents {
	return protection.Currents{Phase: by * c.Phase, Ground: by * c.Ground, ReversePhase: by * c.ReversePhase, ReverseGround: by * c.ReverseGround}
}

// notePassages keeps each pair's heaviest fault by phase current, and by ground current.
func (f *fault) notePassages() {
	sizes := func(c protection.Currents) [2]float64 {
		return [2]float64{max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)}
	}
	for i := 1; i < len(f.path); i++ {
		primary, backup := f.path[i-1], f.path[i]
		for _, r := range backup.rules {
			for kind, amps := range sizes(primary.currents) {
				if r.primary == primary.relay && amps > sizes(r.heaviest[kind].primary)[kind] {
					r.heaviest[kind] = passage{f.String(), primary.currents, backup.currents}
				}
			}
		}
	}
}

func (r *rule) noteLapse() {
	same := func(l lapse) bool { return l.primary == r.lapse.primary && l.backup == r.lapse.backup }
	if r.primary != nil && !r.between() && r.backup.zone.covers(r.lapse.at) && !slices.ContainsFunc(r.lapses, same) {
		r.lapses = append(r.lapses, r.lapse)
	}
}

// undercut returns the least margin that the pair's lapses leave, in its heaviest faults and
// in the same with less current.
func (r *rule) undercut() report.Margin {
	const step, steps = 0.99, 450
	z := r.backup.zone
	worst := report.Margin{MarginS: math.Inf(1)}
	for _, l := range r.lapses {
		for _, through := range r.heaviest {
			for i := range steps {
				share := math.Pow(step, float64(i))
				primaryS := r.primary.Ladder[l.primary-1].Time(scaled(through.primary, share))
				backupS := r.backup.Ladder[l.backup-1].Time(scaled(through.backup, share))
				if math.IsInf(primaryS, 1) {
					break
				}
				if backupS-primaryS < worst.MarginS {
					worst = report.Margin{
						AtS: z.part.seconds(l.at), Zone: z.Name, MarginS: backupS - primaryS,
						Fault:   fmt.Sprintf("%.0f%% of the current of the %s", 100*share, through.fault),
						Primary: report.Timing{Relay: r.primary.String(), Group: int(l.primary), OperateS: primaryS},
						Backup:  report.Timing{Relay: r.backup.String(), Group: int(l.backup), OperateS: backupS},
					}
				}
			}
		}
	}
	return worst
}
