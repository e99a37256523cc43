package trial

import (
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Verdict is what a search found.
type Verdict struct {
	// InModes counts those of Faults that lay on a feeder which was not in normal, and Services the faults behind service transformers.
	Faults, InModes, Services int
	// Combinations counts (fault, pair, primary's group, backup's group).
	Combinations int
	// Stepped counts those of them that were tried again with sites that trip in mid-fault.
	Stepped int
	// LeastMarginS is between two relays, and net of the primary's blind time.
	LeastMarginS float64
	// Findings describes the first failure of each check in each substation.
	Findings []string
	// Unproven is the same for states that a proof names as left out, whose faults are not counted above:
	// several open devices under unbalanced loads, and what only machines keep alive. It also has pickups that trip nothing.
	Unproven []string
}

// search is a bench, and what has been found on it so far.
type search struct {
	*Bench
	Verdict
	// during is what the grid is going through.
	during string
	// tripping is set if some sites trip in each fault of this state.
	tripping bool
	failed   map[string]bool
	// unproven takes the findings that a proof does not rule out.
	unproven *search
}

// Search spreads faults over every substation of a grid.
func Search(g *grid.Grid, p *plan.Plan, seed uint64, faults int) (Verdict, error) {
	return searchParts(g, faults, func(part *grid.Part) *Bench { return New(part, p, seed) })
}

func searchParts(g *grid.Grid, faults int, bench func(*grid.Part) *Bench) (Verdict, error) {
	parts := g.Parts()
	verdicts := make([]Verdict, len(parts))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		workers.Go(func() (err error) {
			verdicts[i], err = bench(part).Search(1 + faults*len(part.Relays)/len(g.Relays))
			return err
		})
	}
	err, all := workers.Wait(), Verdict{LeastMarginS: math.Inf(1)}
	for _, v := range verdicts {
		all.Faults, all.InModes, all.Services, all.Combinations = all.Faults+v.Faults, all.InModes+v.InModes, all.Services+v.Services, all.Combinations+v.Combinations
		all.LeastMarginS, all.Findings = min(all.LeastMarginS, v.LeastMarginS), append(all.Findings, v.Findings...)
		all.Unproven, all.Stepped = append(all.Unproven, v.Unproven...), all.Stepped+v.Stepped
	}
	return all, err
}

// Search solves faults in random states. It favours the ends of every range, where bounds are
// tight, and goes past the stated fault resistance, where one relay may see what another does not.
func (b *Bench) Search(faults int) (Verdict, error) {
	s, unproven := b.newSearch(), b.newSearch()
	s.unproven, unproven.unproven = unproven, unproven
	s.checkTypes()
	for states := 0; s.Faults < faults && states < faults; states++ {
		if err := b.drawState(); err != nil {
			return s.Verdict, err
		}
		if b.unproven {
			unproven.checkState()
		} else {
			s.checkState()
		}
		if len(b.adrift) > 0 {
			unproven.checkAdrift()
		}
	}
	s.Unproven = unproven.Findings
	return s.Verdict, nil
}

func (b *Bench) newSearch() *search {
	return &search{Bench: b, Verdict: Verdict{LeastMarginS: math.Inf(1)}, failed: map[string]bool{}, during: "in the plan"}
}

// Each state gets ten faults, of any type, on any live line, through up to 50 times the stated resistance.
//
//reference:trials States and faults
func (s *search) checkState() {
	const faultsPerState = 10
	s.tripping = s.tripSites()
	for i := 0; i < faultsPerState && len(s.spots) > 0; i++ {
		s.checkFault(pick(s.Bench, s.spots))
	}
	if !s.sudden {
		s.checkServices()
		s.checkInrush()
		s.checkLoad()
	}
}

// checkAdrift tries faults that only machines feed. Those must stop themselves, but no relay may trip out of turn.
//
// Two kinds of state that a proof leaves out are tried too, and counted apart: several open devices under unbalanced loads, and
// lines that only machines keep alive. In the second, relays can trip out of turn.
//
//reference:trials States and faults
func (s *search) checkAdrift() {
	s.solver.Set(s.state)
	s.tripping = false
	for range 3 {
		s.checkFault(pick(s.Bench, s.adrift))
	}
}

// Type. Each relay must be able to take its settings.
//
//reference:trials Checks
func (s *search) checkTypes() {
	for _, d := range s.devices {
		if spec := d.Spec(); len(d.groups) > spec.Groups || d.planned.Leased() && !spec.Leasable() {
			s.found("%s has more groups or logic than its type", d.Name)
		}
		for i := 0; i < len(d.groups) && d.Fixed == nil; i++ {
			if err := d.Takes(&d.groups[i]); err != nil {
				s.found("%s is outside its type on group %d: %v", d.Name, i+1, err)
			}
		}
	}
}

func (s *search) found(format string, args ...any) {
	if s.failed[format] {
		return
	}
	s.failed[format] = true
	state := &s.state
	text := fmt.Sprintf(format, args...) + fmt.Sprintf("; %s, with load %.2f, source %.2f, outage %v, transfers %v, islands %v",
		s.during, state.Load, state.SourcePU, state.Outage, state.Transfers, state.Islands)
	for _, line := range slices.DeleteFunc(slices.Clone(s.part.Lines), func(line int) bool { return !s.open(line) }) {
		text += fmt.Sprintf(", %s open", s.g.Lines[line].Name)
	}
	for _, name := range s.shuntsOut {
		text += fmt.Sprintf(", %s out", name)
	}
	for _, zone := range s.part.Feeders {
		if stance, changing := s.stances[zone]; changing {
			text += fmt.Sprintf(", %s in %s (whole: %v)", s.g.Feeders[zone].Name, stance.Name, stance.whole())
		}
	}
	s.Findings = append(s.Findings, text)
}
