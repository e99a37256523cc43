package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/ideal"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Reach is how far a line is protected, where that falls short of the grid's limits.
type Reach struct {
	Line  string `json:"line"`
	Relay string `json:"relay"`
	// AsBackup says in which role the relay falls short, and Ground for which faults.
	AsBackup bool `json:"as_backup"`
	Ground   bool `json:"ground"`
	// Ohm is the highest resistance tried at which faults are cleared in time, or -1 if not even a bolted one is.
	Ohm float64 `json:"ohm"`
}

// survey gives a refusal its Lines, if it has a fault that is late in the normal topology.
func (r *Refusal) survey(p *proof.Proof) (err error) {
	if slices.ContainsFunc(r.Failures, func(f proof.Failure) bool { return f.Late != nil && f.Transfer == study.Normal }) {
		r.Lines, err = reaches(p)
	}
	return err
}

// reaches tries every line of a part under the defaults that a proof has judged, unless the part is too large for that.
func reaches(p *proof.Proof) (short []Reach, err error) {
	shares := []float64{0, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1}
	if affordable(p.Study, surveyWork) < len(shares) { // each can cost a few times what the study did
		shares = []float64{0, 0.5, 1}
	}
	if affordable(p.Study, surveyWork) < len(shares) {
		return nil, nil
	}
	g, places := p.Part.Grid, map[Reach]int{}
	err = bounds.Survey(p.Part, shares, func(u study.Unit, share int, weak *study.Weak) {
		if p.LateS(u, weak) <= grading.ToleranceS {
			return
		}
		key, ohm := Reach{Line: g.Lines[weak.Fault.Line].Name, Relay: p.Name(u), AsBackup: weak.AsBackup, Ground: weak.Fault.Type.Grounded()}, -1.0
		if share > 0 && weak.Fault.Ohm > 0 {
			ohm = math.Round(1e4*weak.Fault.Ohm*shares[share-1]/shares[share]) / 1e4
		}
		if place, known := places[key]; known {
			short[place].Ohm = min(short[place].Ohm, ohm)
			return
		}
		places[key] = len(short)
		key.Ohm = ohm
		short = append(short, key)
	})
	return short, err
}

// DescribeReaches gives a sentence for each set of lines that are protected alike, the worst first.
//
// A refusal says how far each line is protected with the best settings found, as in "R-A2, as primary, clears phase faults only up
// to 0.3 ohm on a2". `verify --json` lists every line under `lines`.
//
//reference:planning Refusals
func DescribeReaches(short []Reach) (sentences []string) {
	const shown = 6
	lines := map[Reach][]string{}
	var order []Reach
	for _, r := range short {
		name := r.Line
		if r.Line = ""; lines[r] == nil {
			order = append(order, r)
		}
		lines[r] = append(lines[r], name)
	}
	slices.SortStableFunc(order, func(a, b Reach) int { return cmp.Compare(a.Ohm, b.Ohm) })
	for _, r := range order {
		faults, role := "phase", "primary"
		if r.Ground {
			faults = "ground"
		}
		if r.AsBackup {
			role = "backup"
		}
		reach := fmt.Sprintf("%s faults only up to %g ohm", faults, r.Ohm)
		if r.Ohm < 0 {
			reach = fmt.Sprintf("not even bolted %s faults", faults)
		}
		sentences = append(sentences, fmt.Sprintf("%s, as %s, clears %s on %s", r.Relay, role, reach, words.List(lines[r], shown)))
	}
	return sentences
}

// Gap is a fault that no settings at all could clear in time. Its indexes are the grid's.
type Gap struct {
	Relay, Line      int
	AsBackup, Ground bool
	// Damage is set if the limit is that of the line's wire.
	Damage bool
	// FaultA is what the element nearest to operating sees, and PickupA what it would need.
	FaultA, PickupA float64
}

// Try says what keeps the normal topology from a plan, and nothing more: the weakest such faults, or if there are none, the failures
// of the best settings. With neither, Plan succeeds. With hasty it leaves out the search that follows the usual fit, so Plan may succeed anyway.
func Try(g *grid.Grid, hasty bool) (gaps []Gap, failures []proof.Failure, err error) {
	return new(Trier).Try(g, hasty)
}

// Trier counts the work of tries, from several goroutines at once.
type Trier struct {
	// Switching accepts no settings that leave a relay no time to change group, since its feeder could then have no mode.
	Switching bool
	work      atomic.Int64
}

// Work is that of all its tries.
func (t *Trier) Work() fault.Work { return fault.Work(t.work.Load()) }

// Try is the package's.
func (t *Trier) Try(g *grid.Grid, hasty bool) (gaps []Gap, failures []proof.Failure, err error) {
	studies, err := studiesOf(g)
	for _, s := range studies {
		t.work.Add(int64(workOf(s)))
		gaps = append(gaps, gapsOf(s)...)
	}
	if err == nil && len(gaps) == 0 {
		failures, err = failuresOf(studies, t.choices(hasty))
	}
	return gaps, failures, err
}

func (t *Trier) choices(hasty bool) optimiser.Options {
	choices := optimiser.Options{FixedOnly: true, Hasty: hasty}
	if t.Switching {
		choices.Others = func(relay *grid.Relay) int {
			if modes.Movable(relay) {
				return 1
			}
			return 0
		}
	}
	return choices
}

func studiesOf(g *grid.Grid) (studies []*study.Study, err error) {
	for _, part := range g.Parts() {
		s, err := bounds.Study(yieldingAll(normalOnly(part)))
		if err != nil {
			return nil, err
		}
		studies = append(studies, s)
	}
	return studies, nil
}

func failuresOf(studies []*study.Study, choices optimiser.Options) (failures []proof.Failure, err error) {
	for _, s := range studies {
		o := attempt(s, choices)
		if o.proof == nil {
			return nil, o.err
		}
		failures = slices.Concat(failures, uncovered(s), o.proof.Failures)
	}
	return failures, nil
}

func gapsOf(s *study.Study) (gaps []Gap) {
	best := ideal.Fastest(s)
	for u := range study.Unit(len(s.Duties)) {
		for _, duty := range s.Duties[u] {
			for _, weak := range duty.Weakest {
				if !best.Late(u, &weak) {
					continue
				}
				gap := Gap{Relay: s.Part.Relays[u.Relay()], Line: weak.Fault.Line, AsBackup: weak.AsBackup, Ground: weak.Fault.Type.Grounded(), Damage: weak.Damage, PickupA: 1}
				for _, kind := range study.Kinds() {
					if neededA := best.NeededA(u, kind, weak.LimitS(&s.Part.Grid.Limits)); weak.Amps[kind]/neededA >= gap.FaultA/gap.PickupA {
						gap.FaultA, gap.PickupA = weak.Amps[kind], neededA
					}
				}
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}
