// Package check judges a run from its history alone. It follows each stream record by record,
// in bounded memory, and shares no coordination logic with the planner or the nodes.
package check

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// The limits that the promises name.
const (
	marginS        = 0.3
	fallbackWithin = 5 * time.Second
	settleWithin   = 500 * time.Millisecond
	releaseWithin  = 15 * time.Second
)

// The checker's own terms.
const (
	// Patience is how long a zone must be free of failures before it has to have converged.
	Patience = 10 * time.Second
	// aftermath is how long after a failure a zone's network does not count as healthy.
	aftermath = 5 * time.Second
	// giveUp is the age at which an open sample counts as unfinished. It bounds the memory.
	giveUp = time.Minute
	// realLag is how long a real process may take to answer the test bed: to wake, or to hear
	// that a current has changed. It never extends the 5 s, the 15 s or the margin.
	realLag    = 250 * time.Millisecond
	virtualLag = 5 * time.Millisecond
)

// Options narrow the figures. The verdicts always cover the whole run.
type Options struct {
	// From and To count from the scenario's time zero. A zero To is the end.
	From, To time.Duration
	// Zone is a zone's name or index.
	Zone string
	// Timelines keeps what the report's page draws.
	Timelines bool
	// SlowRelays stops the clock of P4's 500 ms while a relay is switching, for a search on relays that take most of that.
	SlowRelays bool
	// Next is the plan that the header says is rolled out.
	Next *plan.Plan
	// Samples, if set, hears of each as it ends. Different parts may call it at the same time.
	Samples func(Sample)
	// Verify, if set, stands in for Ed25519 with the header's keys.
	Verify func(agent node.ID, message, signature []byte) bool
}

// Checker judges one run.
//
// The checker has its own code for the table, the bands and the fastest assignment. Of the product it uses only the plan's data
// and the relay curves.
//
//reference:report Checking a run
type Checker struct {
	header  *history.Header
	plan    *plan.Plan
	options Options
	parts   []*part
	zones   []*zone
	sites   []*site
	// devices is set unless the history is of version 1, in which a relay is one with its node.
	devices bool
	// slack is how far apart two machines' stamps must be for their order to be known.
	slack time.Duration
	lag   time.Duration
	err   error
}

// New returns a checker for a run. Finish reports whatever is wrong with the arguments.
func New(h *history.Header, p *plan.Plan, options Options) *Checker {
	c := &Checker{header: h, plan: p, options: options, devices: h.Version > 1, lag: realLag}
	if h.Duration > 0 && (options.To == 0 || options.To > h.Duration) {
		c.options.To = h.Duration
	}
	if h.Virtual {
		c.lag = virtualLag
	}
	if len(h.Machines) > 1 {
		for _, m := range h.Machines {
			c.slack = max(c.slack, 2*m.Error)
		}
	}
	if options.Verify == nil {
		c.options.Verify = func(agent node.ID, message, signature []byte) bool {
			key, known := h.Keys[agent]
			signs := func(key history.Hash) bool { return ed25519.Verify(key[:], message, signature) }
			return known && signs(key) || slices.ContainsFunc(h.LaterKeys[agent], signs)
		}
	}
	if len(h.Parts) > len(p.Zones) {
		c.err = fmt.Errorf("the header lists %d parts, and the plan has only %d zones", len(h.Parts), len(p.Zones))
		return c
	}
	for range h.Parts {
		c.parts = append(c.parts, &part{Checker: c, transit: transit(h.Network)})
	}
	c.err = c.build()
	return c
}

// Part returns the sink for one stream. Different parts may be fed at the same time.
func (c *Checker) Part(index int) history.Sink { return c.parts[index] }

// Dir checks the run recorded in a directory.
func Dir(dir string, options Options) (*report.Report, error) {
	h, err := history.ReadHeader(dir)
	if err != nil {
		return nil, err
	}
	p, err := plan.Load(filepath.Join(dir, history.PlanFile))
	if err != nil {
		return nil, err
	}
	if h.NextPlan != "" {
		if options.Next, err = plan.Load(filepath.Join(dir, history.NextPlanFile)); err != nil {
			return nil, err
		}
	}
	options.Timelines = true
	c := New(h, p, options)
	if c.err != nil {
		return nil, fmt.Errorf("%s: %w", dir, c.err)
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range c.parts {
		readers.Go(func() error {
			return history.Read(history.StreamFile(dir, i), func(r *history.Record) error {
				part.Add(r)
				return part.malformed
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return c.Finish()
}

// build makes the checker's picture of the utility.
func (c *Checker) build() error {
	if c.header.Plan != c.plan.Digest {
		return fmt.Errorf("the history is of plan %s, not of %s", c.header.Plan, c.plan.Digest)
	}
	if err := c.fitsNext(); err != nil {
		return err
	}
	c.zones = make([]*zone, len(c.plan.Zones))
	for i, zones := range c.header.Parts {
		for _, index := range zones {
			if index < 0 || index >= len(c.zones) || c.zones[index] != nil {
				return fmt.Errorf("the header lists zone %d twice, or the plan lacks it", index)
			}
			c.zones[index] = newZone(c.parts[i], c.plan.Zones[index])
		}
	}
	if missing := slices.Index(c.zones, nil); missing >= 0 {
		return fmt.Errorf("the header puts zone %d in no part", missing)
	}
	if err := c.choose(); err != nil {
		return err
	}
	for i := range c.plan.Sites {
		home := c.parts[0]
		zones := c.plan.Sites[i].Zones
		if next := c.options.Next; len(zones) == 0 && next != nil {
			zones = next.Sites[i].Zones
		}
		if len(zones) > 0 {
			home = c.zones[zones[0]].part
		}
		c.sites = append(c.sites, newSite(home, &c.plan.Sites[i]))
	}
	for _, z := range c.zones {
		if err := z.connect(); err != nil {
			return err
		}
	}
	return nil
}

// choose marks the zones that the figures cover.
func (c *Checker) choose() error {
	name := c.options.Zone
	chosen := slices.IndexFunc(c.zones, func(z *zone) bool { return z.Name == name })
	if index, err := strconv.Atoi(name); chosen < 0 && err == nil && index < len(c.zones) {
		chosen = index
	}
	if name != "" && chosen < 0 {
		return fmt.Errorf("no zone is called %q: give a feeder's name, or a number from 0 to %d", name, len(c.zones)-1)
	}
	for i, z := range c.zones {
		z.chosen = name == "" || i == chosen
	}
	return nil
}
