// Package proof takes ladders from anywhere, proves or refutes them against a study, and makes
// the coordination table. It knows nothing of how the optimiser chose them.
package proof

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Proof is the verdict on one part's ladders.
type Proof struct {
	// Failures is empty if the ladders are safe to run.
	Failures []Failure

	*study.Study
	ladders []study.Ladder
	// order lists the relays, primaries before their backups in the normal topology.
	order []int
	// pairs[r] are those of which relay r is the backup.
	pairs [][]*pair
	// assigned[r][a] is relay r's place in its ladder at anchor a, with no transfer.
	assigned [][]int
	leases   []grading.Lease
	// leased is set if relays may be on any of their groups, and not only on their defaults.
	leased bool
}

// pair is two relays, and every link between them in any topology.
type pair struct {
	backup, primary int
	links           []link
	ordered         bool
}

type link struct {
	*study.Link
	backup   study.Unit
	transfer int
}

// Prove checks a ladder for each of Part.Relays.
func Prove(s *study.Study, ladders []study.Ladder) *Proof {
	p := &Proof{Study: s, ladders: Complete(s, ladders), leased: true}
	p.listPairs()
	for r := range ladders {
		p.checkLadder(r)
		p.checkDefault(r)
	}
	p.assigned, p.leases = make([][]int, len(ladders)), make([]grading.Lease, len(ladders))
	for _, r := range p.order {
		p.assign(r)
		p.time(r)
	}
	return p
}

// Complete returns the groups as they behave on their relays.
func Complete(s *study.Study, ladders []study.Ladder) []study.Ladder {
	completed := make([]study.Ladder, len(ladders))
	for r, ladder := range ladders {
		for _, group := range ladder {
			group.Settings = study.Complete(s.Relay(study.UnitOf(r, false)), group.Settings)
			completed[r] = append(completed[r], group)
		}
	}
	return completed
}

// Ladders are those that were judged, as they behave on their relays.
func (p *Proof) Ladders() []study.Ladder { return p.ladders }

func (p *Proof) listPairs() {
	p.pairs = make([][]*pair, len(p.ladders))
	for u := range study.Unit(len(p.Duties)) {
		for _, duty := range p.Duties[u] {
			for l := range duty.Links {
				pairs, primary := &p.pairs[u.Relay()], duty.Links[l].Primary.Relay()
				i := slices.IndexFunc(*pairs, func(other *pair) bool { return other.primary == primary })
				if i < 0 {
					i, *pairs = len(*pairs), append(*pairs, &pair{backup: u.Relay(), primary: primary})
				}
				(*pairs)[i].links = append((*pairs)[i].links, link{&duty.Links[l], u, duty.Transfer})
			}
		}
	}
	listed := make([]bool, len(p.ladders))
	var visit func(r int)
	visit = func(r int) {
		if listed[r] {
			return
		}
		listed[r] = true
		for _, primary := range p.Primaries(study.UnitOf(r, false)) {
			visit(primary.Relay())
		}
		p.order = append(p.order, r)
	}
	for r := range p.ladders {
		visit(r)
	}
}

func (p *Proof) top(relay int) int { return len(p.ladders[relay]) - 1 }

func (p *Proof) group(u study.Unit, group int) *protection.Settings {
	return &p.ladders[u.Relay()][group].Settings
}

// pickupA is the lowest pickup of an element in any shot, or 0 if it is off.
func (p *Proof) pickupA(u study.Unit, group int, kind study.Kind) (amps float64) {
	for _, e := range u.Shots(p.group(u, group), kind) {
		if amps == 0 || e.PickupA > 0 && e.PickupA < amps {
			amps = e.PickupA
		}
	}
	return amps
}

func (p *Proof) blindS(u study.Unit) float64 {
	return study.BlindS(p.Relay(u), len(p.ladders[u.Relay()]))
}

// checkLadder checks what the table's monotony and the leases rest on.
func (p *Proof) checkLadder(r int) {
	u, ladder := study.UnitOf(r, false), p.ladders[r]
	fail := func(group int, problem, advice string) {
		p.Failures = append(p.Failures, Failure{
			Relay: p.Name(u), Group: group + 1, Transfer: study.Normal, Problem: problem, Advice: advice,
		})
	}
	if relay := p.Relay(u); len(ladder) > 1 && (len(ladder) > relay.Groups || !study.Switches(relay)) {
		fail(p.top(r), "has more groups than the relay can switch between", "remove groups, or correct the relay in the grid")
	}
	for g := range ladder {
		if relay := p.Relay(u); relay.Fixed == nil || relay.Type != nil && relay.CTRatio > 0 && !study.Melts(relay) {
			if err := relay.Takes(&ladder[g].Settings); err != nil {
				fail(g, "has a setting outside its type: "+err.Error(), "change the setting, or give the relay its true type in the grid")
			}
		}
	}
	if reverse := ladder[0].ReversePhase.PickupA + ladder[0].ReverseGround.PickupA; reverse > 0 && len(p.Duties[u^1]) == 0 && len(p.Duties[u]) > 0 {
		fail(0, "has a reverse element, which cannot be graded: no transfer feeds the relay backwards", "turn the element off")
	}
	for g := range p.top(r) {
		if !grading.GroupNowhereSlower(&ladder[g].Settings, &ladder[g+1].Settings) {
			fail(g+1, fmt.Sprintf("is faster or more sensitive than group %d at some current", g+1),
				"order the groups from the fastest to the default, with no curves that cross")
		}
		if math.IsInf(grading.LongestPickupS(&ladder[g].Settings), 1) {
			fail(g, "has no backstop, so a pickup could hold off its fallback for ever", "give each element a backstop")
		}
	}
}

// checkDefault checks the default in every topology at nameplate. Lower groups are nowhere
// slower, so they clear in time and lead the backups' defaults if it does.
func (p *Proof) checkDefault(r int) {
	for _, u := range [...]study.Unit{study.UnitOf(r, false), study.UnitOf(r, true)} {
		for d := range p.Duties[u] {
			duty := &p.Duties[u][d]
			p.checkStanding(u, duty, p.top(r), p.Top())
			p.checkReach(u, duty)
			p.checkRides(u, duty, p.top(r))
		}
	}
	for _, pair := range p.pairs[r] {
		for _, l := range pair.links {
			if at := (setting{l, p.top(pair.primary), p.top(r), p.Top()}); !p.holds(at) {
				p.failMargin(at)
			}
		}
	}
}
