// Package figures sums up a plan for people: how fast and how sensitive it is, beside the
// fixed setting and beside a bound on what any settings could do.
package figures

import (
	"math"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// FileName is what the summary is called in an output directory, and Version its format's.
const (
	FileName = "summary.json"
	Version  = 1
)

// Summary is the content of summary.json.
type Summary struct {
	Version int    `json:"version"`
	Digest  string `json:"digest"`
	Counts
	// OperateS is the mean operate time of primaries, without the breaker's, over the planner's
	// own faults and its model of a clear day. BoundS is the least that any settings could give.
	OperateS Both `json:"operate_s"`
	BoundS   Both `json:"bound_s"`
	// Gain is the share of the fixed setting's time that the groups save.
	Gain float64 `json:"gain"`

	GroundOhm Spread `json:"ground_ohm"`
	PhaseOhm  Spread `json:"phase_ohm"`
	// WorstBlindingShare and WorstBlindingS are the largest of any relay.
	WorstBlindingShare float64       `json:"worst_blinding_share"`
	WorstBlindingS     Both          `json:"worst_blinding_s"`
	Sympathy           Sympathy      `json:"sympathetic"`
	Sensitivity        []Sensitivity `json:"sensitivity"`
}

// Counts gives the size of a plan.
type Counts struct {
	Feeders      int `json:"feeders"`
	Relays       int `json:"relays"`
	Groups       int `json:"groups"`
	PinnedRelays int `json:"relays_with_one_group"`
	Pairs        int `json:"pairs"`
	OrderedPairs int `json:"ordered_pairs"`
	Sites        int `json:"sites"`
	Transfers    int `json:"transfers"`
	// Refused gives the reason for each transfer that may never be made.
	Refused map[string]string `json:"refused_transfers"`
}

// Count counts what a plan holds.
func Count(p *plan.Plan) Counts {
	c := Counts{Feeders: len(p.Zones), Refused: map[string]string{}}
	for _, site := range p.Sites {
		if !site.Transfer {
			c.Sites++
		} else if c.Transfers++; site.Refused != "" {
			c.Refused[site.Name] = site.Refused
		}
	}
	for _, zone := range p.Zones {
		c.Relays, c.Pairs = c.Relays+len(zone.Relays), c.Pairs+len(zone.Pairs)
		for _, relay := range zone.Relays {
			if c.Groups += len(relay.Ladder); len(relay.Ladder) == 1 {
				c.PinnedRelays++
			}
		}
		for _, pair := range zone.Pairs {
			if pair.Ordered {
				c.OrderedPairs++
			}
		}
	}
	return c
}

// Collector gathers figures part by part, from any goroutine.
type Collector struct {
	// relays follows the grid's relays, so that sums come out the same in any order of parts.
	relays   []relayFigures
	mu       sync.Mutex
	sympathy Sympathy
}

type relayFigures struct {
	Sensitivity
	// operate and bound are in km-seconds.
	km             float64
	operate, bound Both
}

// NewCollector returns an empty collector.
func NewCollector(g *grid.Grid) *Collector {
	return &Collector{relays: make([]relayFigures, len(g.Relays))}
}

// Add measures one part's proven ladders.
func (c *Collector) Add(s *study.Study, ladders []study.Ladder) {
	if len(ladders) == 0 {
		return
	}
	b := &bench{Study: s, ladders: ladders, solver: fault.NewNetwork(s.Part).NewSolver()}
	for r, sensitivity := range b.sensitivities() {
		c.relays[s.Part.Relays[r]].Sensitivity = sensitivity
	}
	c.addTimes(s, ladders)
	sympathy := b.sympathy()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sympathy.Checked += sympathy.Checked
	c.sympathy.Pickups.Fixed += sympathy.Pickups.Fixed
	c.sympathy.Pickups.Adaptive += sympathy.Pickups.Adaptive
}

func (c *Collector) addTimes(s *study.Study, ladders []study.Ladder) {
	fixed, limitS := newIdeal(s, s.Top(), true), s.Part.Grid.Limits.BackupS
	for a, anchor := range s.Anchors {
		adaptive := newIdeal(s, a, false)
		for r, ladder := range ladders {
			u, f := study.UnitOf(r, false), &c.relays[s.Part.Relays[r]]
			for _, sample := range s.Samples[u] {
				km := sample.Weight * anchor.Share
				currents := protection.Currents{Phase: sample.Amps[study.Phase], Ground: sample.Amps[study.Ground]}
				f.km += km
				f.operate.Fixed += km * min(limitS, ladder.Default().Time(currents))
				f.operate.Adaptive += km * min(limitS, ladder.At(a).Time(currents))
				f.bound.Fixed += km * fixed.time(u, sample.Amps)
				f.bound.Adaptive += km * adaptive.time(u, sample.Amps)
			}
		}
	}
}

func round(value float64, places int) float64 {
	return math.Round(value*math.Pow10(places))/math.Pow10(places) + 0 // never minus zero
}

// Summary sums up the plan whose parts were added.
func (c *Collector) Summary(p *plan.Plan) *Summary {
	s := &Summary{Version: Version, Digest: p.Digest, Counts: Count(p), Sympathy: c.sympathy}
	var km float64
	var operate, bound Both
	for _, f := range c.relays {
		if f.Relay == "" {
			continue
		}
		km += f.km
		operate = Both{operate.Fixed + f.operate.Fixed, operate.Adaptive + f.operate.Adaptive}
		bound = Both{bound.Fixed + f.bound.Fixed, bound.Adaptive + f.bound.Adaptive}
		s.WorstBlindingShare = max(s.WorstBlindingShare, f.BlindingShare)
		s.WorstBlindingS = Both{max(s.WorstBlindingS.Fixed, f.BlindingS.Fixed), max(s.WorstBlindingS.Adaptive, f.BlindingS.Adaptive)}
		s.Sensitivity = append(s.Sensitivity, f.Sensitivity)
	}
	if km > 0 {
		s.OperateS = Both{round(operate.Fixed/km, 4), round(operate.Adaptive/km, 4)}
		s.BoundS = Both{round(bound.Fixed/km, 4), round(bound.Adaptive/km, 4)}
		s.Gain = round(1-operate.Adaptive/operate.Fixed, 4)
	}
	s.GroundOhm = spread(s.Sensitivity, func(f *Sensitivity) Both { return f.GroundOhm })
	s.PhaseOhm = spread(s.Sensitivity, func(f *Sensitivity) Both { return f.PhaseOhm })
	return s
}
