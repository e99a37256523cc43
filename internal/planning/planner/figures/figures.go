// Package figures sums up a plan for people: how fast and how sensitive it is, beside its
// defaults and beside a bound on what any settings could do.
package figures

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
	"github.com/epochrelay/epochrelay/internal/planning/planner/ideal"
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
	// Coverage says what the proof covers and leaves out.
	Coverage coverage.Account `json:"coverage"`
	Clearing
	// OperateS is the mean operate time of primaries, without the breaker's, over the planner's own faults and its model of a clear day.
	// BoundS is the least that any settings could give. In each, the key `fixed` is for the defaults.
	OperateS Both `json:"operate_s"`
	BoundS   Both `json:"bound_s"`
	// SelectiveS is OperateS for the best fixed setting with which every relay trips, if that was found for every feeder.
	SelectiveS float64 `json:"selective_s,omitempty"`
	// compares says that SelectiveS was asked for.
	compares bool
	// Gain is the share of the defaults' time that the groups save.
	Gain float64 `json:"gain"`

	GroundOhm Spread `json:"ground_ohm"`
	PhaseOhm  Spread `json:"phase_ohm"`
	// WorstBlindingShare and WorstBlindingS are the largest of any relay.
	WorstBlindingShare float64  `json:"worst_blinding_share"`
	WorstBlindingS     Both     `json:"worst_blinding_s"`
	Sympathy           Sympathy `json:"sympathetic"`
	// Sensitivity has what each relay sees of faults at the weakest point of its section.
	Sensitivity []Sensitivity `json:"sensitivity"`

	limits grid.Limits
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
	// WriteBoundS is the longest W of any relay that changes group.
	WriteBoundS float64 `json:"write_bound_s"`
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
			} else {
				c.WriteBoundS = max(c.WriteBoundS, relay.WriteBound.Seconds())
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
	// Compares has it keep what it needs to measure a plan's fixed settings too.
	Compares bool
	// relays follows the grid's relays, so that sums come out the same in any order of parts.
	relays   []relayFigures
	mu       sync.Mutex
	sympathy Sympathy
	g        *grid.Grid
	// accounts are kept by each part's first bus.
	accounts map[int]*coverage.Account
}

type relayFigures struct {
	Sensitivity
	// operate and bound are in km-seconds.
	km             float64
	operate, bound Both
	samples        []study.Sample
}

// NewCollector returns an empty collector.
func NewCollector(g *grid.Grid) *Collector {
	return &Collector{relays: make([]relayFigures, len(g.Relays)), g: g, accounts: map[int]*coverage.Account{}}
}

// Add measures one part's proven ladders.
func (c *Collector) Add(s *study.Study, ladders []study.Ladder) {
	account, _ := coverage.Of(s) // a proven part has no gaps
	if left := unsaved(s, ladders); len(left.Names) > 0 {
		account.LeftOut = append(account.LeftOut, left)
	}
	c.mu.Lock()
	c.accounts[s.Part.Buses[0]] = account
	c.mu.Unlock()
	if len(ladders) == 0 {
		return
	}
	// These are the last of a part's work, so each has a core of its own.
	network, sensitivities := fault.NewNetwork(s.Part), make([]Sensitivity, len(ladders))
	newBench := func() *bench { return &bench{Study: s, ladders: ladders, solver: network.NewSolver()} }
	var sympathy Sympathy
	var measuring sync.WaitGroup
	for _, kind := range study.Kinds() {
		measuring.Go(func() { newBench().addResistances(sensitivities, kind) })
	}
	measuring.Go(func() { newBench().addBlinding(sensitivities) })
	measuring.Go(func() { sympathy = newBench().sympathy() })
	c.addTimes(s, ladders)
	measuring.Wait()
	for r, sensitivity := range sensitivities {
		sensitivity.Relay = s.Name(study.UnitOf(r, false))
		c.relays[s.Part.Relays[r]].Sensitivity = sensitivity
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sympathy.Checked += sympathy.Checked
	c.sympathy.Pickups.Fixed += sympathy.Pickups.Fixed
	c.sympathy.Pickups.Adaptive += sympathy.Pickups.Adaptive
}

func (c *Collector) addTimes(s *study.Study, ladders []study.Ladder) {
	fixed, limitS := ideal.Planned(s, s.Top(), true), s.Part.Grid.Limits.BackupS
	for a, anchor := range s.Anchors {
		adaptive := ideal.Planned(s, a, false)
		for r, ladder := range ladders {
			u, f := study.UnitOf(r, false), &c.relays[s.Part.Relays[r]]
			if !s.InService(u) {
				continue
			}
			if c.Compares {
				f.samples = s.Samples[u]
			}
			for _, sample := range s.Samples[u] {
				km := sample.Weight * anchor.Share
				f.km += km
				taken := Both{min(limitS, u.Seconds(ladder.Default(), sample.Amps)), min(limitS, u.Seconds(ladder.At(a), sample.Amps))}
				f.operate.Fixed += km * taken.Fixed
				f.operate.Adaptive += km * taken.Adaptive
				// An ideal relay keeps to the planner's least delay, which the slower search and a utility's own groups need not.
				f.bound.Fixed += km * min(taken.Fixed, fixed.Seconds(u, sample.Amps))
				f.bound.Adaptive += km * min(taken.Adaptive, adaptive.Seconds(u, sample.Amps))
			}
		}
	}
}

// selective is in km-seconds, or 0 if some feeder is not compared.
func (c *Collector) selective(p *plan.Plan) (sum float64) {
	for i := range c.relays {
		relay := &c.g.Relays[i]
		if !c.Compares || !p.Zones[relay.Feeder].Compared {
			return 0
		}
		fixed := p.Zones[relay.Feeder].RelayNamed(relay.Name).FixedSelective()
		for _, sample := range c.relays[i].samples {
			sum += sample.Weight * min(c.g.Limits.BackupS, study.UnitOf(0, false).Seconds(fixed, sample.Amps))
		}
	}
	return sum
}

func round(value float64, places int) float64 {
	return math.Round(value*math.Pow10(places))/math.Pow10(places) + 0 // never minus zero
}

// Summary sums up the plan whose parts were added.
func (c *Collector) Summary(p *plan.Plan) *Summary {
	s := &Summary{Version: Version, Digest: p.Digest, Counts: Count(p), Clearing: clearingOf(p), Sympathy: c.sympathy, limits: c.g.Limits}
	for _, bus := range slices.Sorted(maps.Keys(c.accounts)) {
		s.Coverage.Add(c.accounts[bus])
	}
	believed := coverage.Omission{What: "the margin while a report is on its way from sites that do not wait for permits"}
	for _, site := range p.Sites {
		if site.Control == plan.Report {
			believed.Names = append(believed.Names, site.Name)
		}
	}
	if len(believed.Names) > 0 {
		s.Coverage.LeftOut = append(s.Coverage.LeftOut, believed)
	}
	s.Coverage.Close(c.g)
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
		s.SelectiveS, s.compares = round(c.selective(p)/km, 4), c.Compares
		s.Gain = round(1-operate.Adaptive/operate.Fixed, 4)
	}
	s.GroundOhm = spread(s.Sensitivity, func(f *Sensitivity) Both { return f.GroundOhm })
	s.PhaseOhm = spread(s.Sensitivity, func(f *Sensitivity) Both { return f.PhaseOhm })
	return s
}
