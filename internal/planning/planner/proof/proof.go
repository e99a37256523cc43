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
	leases   []lease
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
	p := &Proof{Study: s, ladders: ladders}
	p.listPairs()
	for r := range ladders {
		p.checkLadder(r)
		p.checkDefault(r)
	}
	p.assigned, p.leases = make([][]int, len(ladders)), make([]lease, len(ladders))
	for _, r := range p.order {
		p.assign(r)
		p.time(r)
	}
	return p
}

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

func (p *Proof) element(u study.Unit, group int, kind study.Kind) *protection.Element {
	return u.Element(&p.ladders[u.Relay()][group].Settings, kind)
}

// blindS is how long a fault can go unseen because the relay is changing group.
func (p *Proof) blindS(u study.Unit) float64 {
	if p.top(u.Relay()) == 0 {
		return 0
	}
	return p.Relay(u).SwitchTime.Seconds()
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
	if reverse := ladder[0].ReversePhase.PickupA + ladder[0].ReverseGround.PickupA; reverse > 0 && len(p.Duties[u^1]) == 0 {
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

// standingLimitA is the most standing current that an element is secure against.
func standingLimitA(e *protection.Element) float64 {
	if e.PickupA <= 0 {
		return math.MaxInt32
	}
	return min(math.MaxInt32, math.Floor(e.PickupA/study.Security+1e-9))
}

func (p *Proof) secure(u study.Unit, duty *study.Duty, group, anchor int, kind study.Kind) bool {
	return duty.Standing[kind].At[anchor] <= standingLimitA(p.element(u, group, kind))
}

func (p *Proof) checkStanding(u study.Unit, duty *study.Duty, group, anchor int) {
	for _, kind := range study.Kinds() {
		if amps := duty.Standing[kind].At[anchor]; !p.secure(u, duty, group, anchor, kind) {
			p.Failures = append(p.Failures, Failure{
				Relay: p.Name(u), Group: group + 1, Transfer: duty.Transfer, State: p.state(duty.Transfer, anchor),
				Problem: fmt.Sprintf("has a %v pickup of %g A, but can see %.0f A of load or infeed", kind, p.element(u, group, kind).PickupA, amps),
				Advice:  fmt.Sprintf("raise the pickup to %.0f A", math.Ceil(study.Security*amps)),
			})
		}
	}
}

// checkReach reports a duty's latest fault, if it is late.
func (p *Proof) checkReach(u study.Unit, duty *study.Duty) {
	var worst *study.Weak
	worstS, limits := grading.ToleranceS, &p.Part.Grid.Limits
	for i := range duty.Weakest {
		weak, seconds := &duty.Weakest[i], math.Inf(1)
		for _, kind := range study.Kinds() {
			seconds = min(seconds, p.element(u, p.top(u.Relay()), kind).Time(weak.Amps[kind]))
		}
		if lateS := seconds + p.blindS(u) - weak.LimitS(limits); lateS > worstS {
			worst, worstS = weak, lateS
		}
	}
	if worst != nil {
		p.failReach(u, duty, worst, worstS)
	}
}

// setting is a link with its two relays on given places in their ladders, at an anchor.
type setting struct {
	link
	primaryGroup, backupGroup, anchor int
}

func (p *Proof) need(at setting) grading.Need {
	return grading.Need{
		Primary: p.element(at.Primary, at.primaryGroup, at.Against),
		Ratio:   at.Ratio, ExcessA: at.Excess.At[at.anchor], MarginS: study.MarginS + p.blindS(at.Primary),
	}
}

// holdsBelow is the through current below which the margin holds, looking as far as enoughA.
func (p *Proof) holdsBelow(at setting, enoughA float64) float64 {
	need := p.need(at)
	return need.HoldsBelow(p.element(at.backup, at.backupGroup, at.Kind), study.Security, enoughA)
}

func (p *Proof) holds(at setting) bool {
	throughA := at.Through.At[at.anchor]
	return p.holdsBelow(at, throughA) > throughA
}
