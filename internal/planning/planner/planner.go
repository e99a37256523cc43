// Package planner makes a proven plan for a grid. Each substation goes through four steps,
// each a package: bounds solves the network, optimiser chooses the settings, proof checks them and
// makes the table, and coverage accounts for every line and source. The optimiser does not bear on safety.
package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
	"github.com/epochrelay/epochrelay/internal/planning/planner/crew"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Options has a scenario's usual choices as its zero value.
type Options struct {
	// Scheme, if it is left out, is that of After, or else Leases. EveryGroup is then kept from After too.
	Scheme Scheme
	// Cautious takes from After no scheme that orders pairs.
	Cautious bool
	// EveryGroup keeps groups that are not worth their changes.
	EveryGroup bool
	// After, if set, makes defaults that a Changeover can reach from those that are running.
	After *Running
	// Afresh designs every relay's groups anew, where those of After or in service would be kept if they are proven. A change of scheme does so too.
	Afresh   bool
	Inspect  Inspector
	Progress Progress
	// Explain, if set, is told why a relay does not keep the settings that it has in After, from several goroutines at once.
	Explain func(relay, why string)
	// Compare, if set, finds the fixed settings that reports measure the plan against. It is usually BestFixed, and
	// is called from several goroutines at once. Only reports need those, and they take longer than the plan, so it
	// is off unless a run has faults or a user asks (journal/fixed-setting.md).
	Compare func(*modes.Rival) error
	crew    *crew.Crew
	// keepers are a part's relays that start from their settings in service.
	keepers map[int]optimiser.Keeping
	// replay says that the running plan may have been made for the running grid.
	replay bool
	// mend says that the running groups do not stand as they are where they reclose between two modes for fire.
	mend bool
	// keep, if set, may fill in a part that is not to be planned, and says whether it has.
	keep func(*plan.Plan, *grid.Part) bool
	// stated has the stamps in a table that is verified, by the relays' names.
	stated map[string]plan.Stamp
}

// BestFixed is the usual Options.Compare.
func BestFixed(r *modes.Rival) error { return r.Find(0) }

// Inspector is given each part's study and proven ladders, from several goroutines at once.
type Inspector func(*study.Study, []study.Ladder)

// Plan returns a sealed plan for a valid grid, the same on any number of cores, or else a
// *Refusal. A transfer that no settings can cover is marked as refused, and the rest is planned.
func Plan(g *grid.Grid, options Options) (*plan.Plan, error) {
	if options.After != nil {
		if err := options.inherit(); err != nil {
			return nil, err
		}
	}
	options.Scheme = cmp.Or(options.Scheme, Leases)
	if options.Scheme == trust {
		return nil, errors.New(`the scheme trust is no longer offered; give control = "report" to each site that is not to wait for permits`)
	}
	if !slices.Contains(Schemes(), options.Scheme) {
		return nil, fmt.Errorf("scheme %q is none of %v", options.Scheme, Schemes())
	}
	options.crew = crew.New(runtime.GOMAXPROCS(0))
	if options.Scheme == Modes {
		g = restoring(g, func(int) bool { return true })
	}
	solve := options.solvePart
	if options.After != nil && !options.Afresh {
		solve, options.replay = options.solveKeeping, slices.Contains([]string{"", options.After.Grid.Digest()}, options.After.Plan.Grid)
	}
	p, err := build(g, options, func(part *grid.Part) outcome {
		if options.After != nil && options.After.isNew(part) {
			return options.solveAlone(part)
		}
		return solve(part)
	})
	if refusal, refused := errors.AsType[*Refusal](err); refused && options.After == nil {
		options.Progress.say("there is no plan; trying lower fault resistances")
		refusal.Attainable = attainable(g.Limits, refusal.parts, refusal.tries)
	}
	return p, err
}

// solveAlone solves a part as if nothing were running.
func (options *Options) solveAlone(part *grid.Part) outcome {
	alone := *options
	alone.After = nil
	return alone.solvePart(part)
}

// solvePart solves a part with relays that wait for its fuses, or else with fuses that yield.
func (options *Options) solvePart(part *grid.Part) outcome {
	return orYielding(part, options.solveTransfers)
}

// solveTransfers solves a part with as many of its transfers as it can have.
func (options *Options) solveTransfers(part *grid.Part) outcome {
	return orBarring(part, func(part *grid.Part) outcome {
		o := options.solve(part)
		if options.Scheme == Fixed {
			return o
		}
		return orRestoring(part, o, options.solve)
	})
}

// orRestoring solves a part again if its outcome refuses transfers: what the normal groups cannot cover may yet have a mode of its own.
func orRestoring(part *grid.Part, o outcome, solve func(*grid.Part) outcome) outcome {
	if o.err != nil || len(o.refused) == 0 {
		return o
	}
	uncovered, again := slices.Collect(maps.Keys(o.refused)), *part
	again.Grid = restoring(part.Grid, func(transfer int) bool { return o.refused[transfer] != "" })
	if restored := solve(&again); restored.err == nil && slices.ContainsFunc(uncovered, restored.modes.Restores) {
		return restored
	}
	return o
}

// restoring returns a grid in which some more transfers are restorations.
func restoring(g *grid.Grid, is func(transfer int) bool) *grid.Grid {
	marked := *g
	marked.Transfers = slices.Clone(g.Transfers)
	for i := range marked.Transfers {
		marked.Transfers[i].Restoration = marked.Transfers[i].Restoration || is(i)
	}
	return &marked
}

// solve plans one part, from its settings in service unless a running plan has replaced those.
func (options *Options) solve(part *grid.Part) outcome {
	b := bounded{part: part, room: modes.Room(part.Grid)}
	if options.Scheme == Fixed {
		b.room = func(*grid.Relay) int { return 0 }
	}
	var err error
	options.tell(part, "bounding the currents")
	options.crew.Do(crew.First, func() {
		b.ahead = modes.Begin(part, b.room, options.crew) // behind the study, which says whether they are needed
		b.study, err = bounds.Study(part)
	})
	defer b.ahead.End()
	if options.After != nil && !options.Afresh {
		b.ahead.Keep(options.After.Plan, options.After.keepable(part))
	}
	o := outcome{err: err}
	if err == nil {
		o = options.solveRoomy(b)
	}
	if o.err != nil {
		b.ahead.Abandon()
	}
	if o.err != nil || options.After != nil || options.Afresh {
		return o
	}
	return options.fromService(b, o)
}

// tell gives the stage of a grid's only network. Where there are several, Progress counts them instead.
func (options *Options) tell(part *grid.Part, stage string) {
	if len(part.Buses) == len(part.Grid.Buses) {
		options.Progress.say("%s", stage)
	}
}

// bounded is a part with its networks solved, which every design of its settings shares.
type bounded struct {
	part  *grid.Part
	study *study.Study
	ahead *modes.Ahead
	// room is how many of a relay's groups its modes need.
	room func(*grid.Relay) int
}

// solveRoomy plans one part with headroom, but for any feeder whose fast trip is better without.
func (options *Options) solveRoomy(b bounded) outcome {
	o := options.solveWith(b, nil)
	if o.err != nil {
		return o
	}
	if blunt := o.modes.Blunt(); len(blunt) > 0 {
		if tight := options.solveWith(b, blunt); tight.offersAsMuch(&o) && len(tight.modes.Blunt()) < len(blunt) {
			return tight
		}
	}
	return o
}

// offersAsMuch says whether an outcome is proven, with as many transfers and modes as another.
func (o *outcome) offersAsMuch(other *outcome) bool {
	return o.err == nil && len(o.refused) <= len(other.refused) && o.modes.Proven() >= other.modes.Proven()
}

// solveWith leaves some feeders no headroom. Most ladders keep their margins in an island that forms by itself as they
// are. Others are planned again for it, unless that costs a transfer or a mode.
func (options *Options) solveWith(b bounded, tight []int) outcome {
	choices := optimiser.Options{
		Roomy:      func(feeder int) bool { return !slices.Contains(tight, feeder) },
		EveryGroup: options.EveryGroup, Independent: options.Scheme == Independent,
		FixedOnly: options.Scheme == Fixed || options.Scheme == Modes, Others: b.room, FromService: options.keepers,
	}
	s, ladders := b.study, func(s *study.Study) outcome { return admit(s, choices) }
	if options.After != nil {
		var err error
		if ladders, err = options.After.solver(b.part, choices, options.Afresh); err != nil {
			return outcome{err: err}
		}
	}
	solveFor := func(widened *study.Study) (o outcome) {
		options.tell(b.part, "choosing and proving the groups")
		options.crew.Do(crew.First, func() { o = ladders(widened) })
		if o.err = o.verdict(s); o.err == nil {
			options.tell(b.part, "planning the modes")
			o.modes, o.err = b.ahead.Plan(o.proof.Study, o.proof.Ladders())
		}
		return o
	}
	o := solveFor(s)
	if o.err != nil {
		return o
	}
	formed := o.proveFormed()
	if !formed {
		if again := solveFor(o.modes.Formed(s)); again.offersAsMuch(&o) {
			o = again
			formed = o.proveFormed()
		}
	}
	o.modes.NameUnformed(formed)
	return o
}

// findRivals is kept for the cores that fall idle at the end, since its pieces are short.
func (options *Options) findRivals(m *modes.Modes) error {
	var workers errgroup.Group
	for _, rival := range m.Rivals() {
		workers.Go(func() (err error) {
			options.crew.Do(crew.Last, func() { err = options.Compare(rival) })
			return err
		})
	}
	return workers.Wait()
}

// outcome is one part's ladders and their proof, or why there are none.
type outcome struct {
	ladders []study.Ladder
	proof   *proof.Proof
	modes   *modes.Modes
	// refused gives the reason for each transfer that is not covered.
	refused map[int]string
	err     error
}

func (o *outcome) prove(s *study.Study) {
	if o.proof, o.err = proof.Prove(s, o.ladders), nil; len(o.proof.Failures) > 0 {
		o.err = &Refusal{Failures: o.proof.Failures}
	}
}

// proveFormed extends the proof to islands that form by themselves, and reports whether it could.
func (o *outcome) proveFormed() bool {
	s := o.modes.Formed(o.proof.Study)
	if s == nil {
		return true
	}
	wider := proof.Prove(s, o.ladders)
	if len(wider.Failures) == 0 {
		o.proof = wider
	}
	return len(wider.Failures) == 0
}

func attempt(s *study.Study, choices optimiser.Options) (o outcome) {
	if o.ladders, o.err = optimiser.Optimise(s, choices); o.err != nil {
		return o
	}
	o.prove(s)
	// The optimiser fits a backup to one group of its primary's, and in mid-fault a faster one can ask more.
	if slices.ContainsFunc(o.proof.Failures, func(f proof.Failure) bool { return f.MidFault }) {
		for o.dropBlamedGroup() {
			o.prove(s)
		}
	}
	return o
}

// dropBlamedGroup takes out one group that a failure names, other than a default, and reports whether there was one.
func (o *outcome) dropBlamedGroup() bool {
	drop := func(name string, group int) bool {
		r := o.proof.RelayNamed(name)
		if r < 0 || group >= len(o.ladders[r]) {
			return false
		}
		o.ladders[r] = slices.Delete(slices.Clone(o.ladders[r]), group-1, group)
		return true
	}
	return slices.ContainsFunc(o.proof.Failures, func(f proof.Failure) bool {
		return drop(f.Relay, f.Group) || f.MidFault && drop(f.Primary, f.PrimaryGroup)
	})
}

// admit plans for every transfer if it can. If not, it takes them in order, and refuses each
// that the fixed setting cannot cover along with those before it.
func admit(s *study.Study, choices optimiser.Options) outcome {
	choices.Hasty = len(s.Transfers) > 0
	if o := attempt(s, choices); o.err == nil || len(s.Transfers) == 0 {
		return o
	}
	refused := map[int]string{}
	upTo := func(last int) *study.Study {
		return s.Without(func(transfer int) bool { return transfer > last || refused[transfer] != "" })
	}
	// The slow search is only for a part that has no plan at all without it.
	fixed := optimiser.Options{FixedOnly: true, Hasty: true, Running: choices.Running, FromService: choices.FromService, Others: choices.Others}
	if attempt(upTo(study.Normal), fixed).err != nil {
		fixed.Hasty, choices.Hasty = false, false
		if o := attempt(upTo(study.Normal), fixed); o.err != nil {
			return o
		}
	}
	for _, transfer := range s.Transfers {
		if err := attempt(upTo(transfer), fixed).err; err != nil {
			refused[transfer] = reasonOf(err)
		}
	}
	o := attempt(upTo(len(s.Part.Grid.Transfers)), choices)
	o.refused = refused
	return o
}

// build runs each part through a way of getting proven groups, and assembles the plan.
func build(g *grid.Grid, options Options, solve func(*grid.Part) outcome) (*plan.Plan, error) {
	parts := g.Parts()
	a, err := newAssembly(g, parts)
	if err != nil {
		return nil, err
	}
	errs := make([]error, len(parts))
	var done atomic.Int64
	report := func(count int64) { options.Progress.say("%d of %s done", count, words.Count(len(parts), "network")) }
	report(0)
	inParallel(len(parts), func(i int) {
		defer func() { report(done.Add(1)) }()
		if options.keep != nil && options.keep(a.plan, parts[i]) {
			return
		}
		o := solve(parts[i])
		if refusal, refused := errors.AsType[*Refusal](o.err); refused {
			a.addUnproven(&o)
			o.err = cmp.Or(refusal.survey(o.proof), o.err)
		}
		if o.err == nil && options.Compare != nil {
			o.err = options.findRivals(o.modes)
		}
		if errs[i] = o.err; o.err == nil {
			a.add(&o)
			if options.Inspect != nil {
				options.Inspect(o.proof.Study, o.proof.Ladders())
			}
		}
	})
	if err := gather(errs, a.plan); err != nil {
		return nil, err
	}
	a.plan.Scheme, a.plan.EveryGroup = string(options.Scheme), options.EveryGroup
	for _, zone := range a.plan.Zones {
		zone.Outdated = zone.Outdated || g.HasOutdatedImport()
	}
	options.stamp(Running{Grid: g, Plan: a.plan})
	return a.plan, a.plan.Seal()
}

// verdict is nil only if the ladders are proven, and the study accounts for the whole part.
func (o *outcome) verdict(s *study.Study) error {
	if o.proof == nil {
		return o.err
	}
	refusal := &Refusal{Failures: append(uncovered(o.proof.Study), o.proof.Failures...), parts: []*grid.Part{s.Part}, tries: affordable(s, attainableWork)}
	if len(refusal.Failures) == 0 {
		return nil
	}
	return refusal
}

func uncovered(s *study.Study) (failures []proof.Failure) {
	_, gaps := coverage.Of(s)
	for _, gap := range gaps {
		f := proof.Failure{Problem: gap.Problem, Advice: gap.Advice, Transfer: gap.Transfer}
		if gap.Line != grid.None {
			f.Line = s.Part.Grid.Lines[gap.Line].Name
		}
		if gap.Transfer != study.Normal {
			f.State = fmt.Sprintf("transfer %s in force", s.Part.Grid.Transfers[gap.Transfer].Name)
		}
		failures = append(failures, f)
	}
	return failures
}

// inParallel does some pieces of work, each of which keeps its own result so that their order is fixed.
func inParallel(count int, work func(i int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		workers.Go(func() error { work(i); return nil })
	}
	_ = workers.Wait()
}
