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

// coupling is what is known of a primary and a backup, which may have relays between them that do not trip.
type coupling struct {
	primary, backup *relay
	lapses          []lapse
	heaviest        [2]passage
}

func coupled(primary, backup *relay) *coupling {
	z := backup.zone
	at := slices.IndexFunc(backup.couplings, func(c *coupling) bool { return c.primary == primary })
	if at >= 0 {
		return backup.couplings[at]
	}
	c := &coupling{primary: primary, backup: backup}
	backup.couplings, z.couplings = append(backup.couplings, c), append(z.couplings, c)
	return c
}

// notePassages keeps each pair's heaviest fault by phase current, and by ground current.
func (f *fault) notePassages() {
	sizes := func(c protection.Currents) [2]float64 {
		return [2]float64{max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)}
	}
	for i, primary := range f.passed {
		for _, backup := range f.passed[i+1:] {
			c := coupled(primary.relay, backup.relay)
			for kind, amps := range sizes(primary.currents) {
				if amps > sizes(c.heaviest[kind].primary)[kind] {
					c.heaviest[kind] = passage{f.String(), primary.currents, backup.currents}
				}
			}
			if len(backup.Others) == 0 {
				break // It trips in every mode.
			}
		}
	}
}

func (c *coupling) note(l lapse) {
	same := func(other lapse) bool { return other.primary == l.primary && other.backup == l.backup }
	if c.backup.zone.covers(l.at) && !slices.ContainsFunc(c.lapses, same) {
		c.lapses = append(c.lapses, l)
	}
}

// noteLapses notes the groups of each relay of a zone that is in an unproven state, with those of the next tripping relays beyond it.
func (z *zone) noteLapses() {
	for i := range z.relays {
		backup := &z.relays[i]
		for behind, at := []*relay{backup}, 0; backup.tripping() && at < len(behind); at++ {
			for _, rule := range behind[at].rules {
				switch primary := rule.primary; {
				case primary == nil || slices.Contains(behind, primary):
				case primary.tripping():
					coupled(primary, backup).note(lapse{primary.group, backup.group, z.part.now})
				default:
					behind = append(behind, primary)
				}
			}
		}
	}
}

// undercut returns the least margin that the pair's lapses leave, in its heaviest faults and
// in the same with less current.
func (c *coupling) undercut() report.Margin {
	const step, steps = 0.99, 450
	z := c.backup.zone
	worst := report.Margin{MarginS: math.Inf(1)}
	for _, l := range c.lapses {
		primary, backup := c.primary.curves(l.primary), c.backup.curves(l.backup)
		for _, through := range c.heaviest {
			for i := range steps {
				share := math.Pow(step, float64(i))
				primaryS := primary.Time(scaled(through.primary, share))
				backupS := backup.Time(scaled(through.backup, share))
				if math.IsInf(primaryS, 1) {
					break
				}
				if backupS-primaryS < worst.MarginS {
					worst = report.Margin{
						AtS: z.part.seconds(l.at), Zone: z.Name, MarginS: backupS - primaryS,
						Fault:   fmt.Sprintf("%.0f%% of the current of the %s", 100*share, through.fault),
						Primary: report.Timing{Relay: c.primary.String(), Group: int(l.primary), OperateS: primaryS},
						Backup:  report.Timing{Relay: c.backup.String(), Group: int(l.backup), OperateS: backupS},
					}
				}
			}
		}
	}
	return worst
}
