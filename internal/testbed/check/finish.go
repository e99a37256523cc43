package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// Finish returns the report, once every stream has been fed. An error means that the history
// could not be judged; a broken promise is in the report.
func (c *Checker) Finish() (*report.Report, error) {
	if c.err != nil {
		return nil, c.err
	}
	var total figures.Set
	var prompt, learning promptness
	var duration time.Duration
	for i, p := range c.parts {
		if p.malformed != nil {
			return nil, fmt.Errorf("history of part %d at %v: %w", i, p.now, p.malformed)
		}
		if !p.ended {
			return nil, fmt.Errorf("history of part %d stops at %v with no end record: the run did not finish", i, p.now)
		}
		p.runRetries(figures.Forever)
		total.Merge(&p.figures)
		prompt.merge(&p.promptness)
		learning.merge(&p.learning)
		duration = max(duration, p.now-p.zero)
	}
	if c.header.Duration > 0 {
		duration = min(duration, c.header.Duration)
	}
	prompt.judge(c.parts[0], p4Settle, "needed another group")
	learning.judge(c.parts[0], p4Learn, "had only to learn the epoch of a change")
	r := &report.Report{
		Version: report.Version, Scenario: c.header.Scenario, Seed: c.header.Seed, Control: string(c.header.Control),
		Virtual: c.header.Virtual, DurationS: duration.Seconds(), ClockErrorMs: figures.InMs(c.slack),
		Window: report.Window{FromS: c.options.From.Seconds(), ToS: duration.Seconds()},
	}
	if c.options.To > 0 {
		r.Window.ToS = min(duration, c.options.To).Seconds()
	}
	c.gather(r)
	c.listUntested(r, &total)
	total.Fill(r, c.header.Breaker)
	c.describeZones(r)
	r.Cost = total.Cost(r)
	return r, nil
}

func (c *Checker) describeZones(r *report.Report) {
	r.Size.Zones = len(c.zones)
	r.Compared = !slices.ContainsFunc(c.zones, func(z *zone) bool { return !z.Compared })
	for _, s := range c.sites {
		if s.Transfer {
			r.Size.Transfers++
		} else {
			r.Size.Sites++
		}
	}
	for _, z := range c.zones {
		r.Size.Relays += len(z.relays)
		if z.chosen && c.options.Zone != "" {
			r.Window.Zone = z.Name
		}
		if p99 := z.switching.Percentile(99); p99 > r.SettleMs.WorstZoneP99 {
			r.SettleMs.WorstZoneP99, r.SettleMs.WorstZone = p99, z.Name
		}
		if z.timeline != nil {
			r.Timelines = append(r.Timelines, z.finishTimeline())
		}
	}
}
