package importer

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Planner tries what is proposed.
type Planner interface {
	// Try reports whether a grid has a plan and, if not, the faults that are not cleared in time.
	// Unless it is to persist, it may leave out its slowest search on a large grid.
	Try(g *grid.Grid, persist bool) (planned bool, gaps []Gap)
	// Mend searches for relays with which a grid has a plan. It adds some, accepts missing backups, and
	// takes out or alters none whose line is marked as given.
	Mend(g *grid.Grid, given map[int]bool) (relays []grid.Relay, found bool)
	// Links gives, by their names, the links that some fuses need in place of their own. An empty one says that none is large enough.
	Links(g *grid.Grid) map[string]protection.Link
	// FastTrips plans a grid whose feeders have fire risk.
	FastTrips(g *grid.Grid) Speed
	// Work is what the tries so far have taken.
	Work() fault.Work
}

// Gap is a fault on a line that a relay does not clear in time.
type Gap struct {
	Relay, Line int
	Ground      bool
	// Damage is set if the limit is that of the line's wire.
	Damage bool
	// Short is the current that the relay would need, over that which it sees.
	Short float64
	// LateS is how late the planner's setting is, or 0 if not even an ideal relay would do.
	LateS float64
}

const (
	noBackupReason = "proposed: the relay before it cannot be set to see all of its faults"
	leastTries     = 4
	// No search starts after this much work. It is counted, so that the result is the same on any computer.
	searchWork = 80 * fault.WorkSecond
)

// fitter alters a proposal until the planner succeeds. It tries what costs least first: faster protection on large
// service transformers, more relays, doing without remote backup, fewer relays in series, a second more, and last lower fault resistances.
type fitter struct {
	*proposal
	options Options
	// mayAdd is set unless the user gave the relays, or bounds for them.
	mayAdd bool
	// accepting is set if any relay may do without its backup. One behind a transformer always may.
	accepting bool
	// undirected is set by weighDirection.
	undirected bool
	// conceded is set by concede.
	conceded bool
	// barred marks the buses before which no relay may be added.
	barred map[int]bool
	// own are the relays proposed for transformers, each named after its own.
	own []grid.Relay
	// given marks the lines whose devices must stay.
	given map[int]bool
	// depth is the most relays in series.
	depth int
	// tries is how many more may be made at the present limits.
	tries int
	// gaps are those of the last try, and stuck is set if no other relays would help it.
	gaps  []Gap
	stuck bool
	// earlier are those of the try before. A search often ends by swinging between two layouts that each miss one kind of fault.
	earlier []Gap
	// nearest is the try that came closest, at the present limits.
	nearest layout
	// persist is set once only the planner's slowest search has succeeded.
	persist bool
	// workBefore is what the planner had done before this fitting.
	workBefore fault.Work
	// weakest holds the least currents of phase faults and of ground faults, by bus.
	weakest [2][]float64
}

// fit returns a fitter with the proposal with which there is a plan, or else the first.
func fit(p *proposal, given []grid.Relay, options Options) (f *fitter, found bool) {
	f = &fitter{proposal: p, options: options, mayAdd: options.RelayList == "" && options.MaxDepth+options.MaxRelays == 0}
	f.workBefore = options.Planner.Work()
	f.resizeLinks(given)
	planned, gaps := f.try()
	if planned || len(gaps) == 0 && options.RelayList != "" {
		return f, planned
	}
	f.weighDirection(gaps)
	if f.protectTransformers() {
		given = append(given, f.own...)
		f.proposal = newProposal(p.Draft, newTree(p.Grid))
		if f.Relays = slices.Clone(given); options.RelayList == "" {
			f.placeRelays(options)
		}
	}
	f.given = map[int]bool{}
	for _, relay := range given {
		f.given[relay.Line] = true
	}
	first, limits := slices.Clone(f.Relays), f.Limits
	// The user's own relays do without a backup only if no resistance is low enough, and the user has set none.
	choices := []bool{options.RelayList == "" && !options.KeepSettings}
	if options.RelayList != "" && !options.KeepSettings && options.PhaseFaultOhm == nil && options.GroundFaultOhm == nil {
		choices = append(choices, true)
	}
	// Where one try takes half a minute, the later steps would take an hour.
	goesOn := f.allowance() > 2*leastTries
	for _, f.accepting = range choices {
		f.Limits, f.nearest = limits, layout{shortfall: math.Inf(1)}
		for step := 0; step == 0 || goesOn && f.lowerLimits(step-1); step++ {
			if f.search(first, step == 0) || step == 0 && goesOn && (f.searchRoundBanks(first) || f.climb() || f.mend(first) || f.searchSlower(first)) {
				f.addTwins()
				f.report(limits)
				return f, true
			}
		}
	}
	if (!goesOn || f.isSpent()) && f.concede(first, limits) {
		f.report(limits)
		return f, true
	}
	f.Relays, f.Limits = first, limits
	f.report(limits)
	f.Notes = append(f.Notes, "no change to what is proposed gives this grid a plan; plan will say what stands in the way")
	f.noteMesh()
	return f, false
}

// A meshed network often has no plan, since no relay may lie on a loop. A note then names the lines that do.
//
//reference:import Errors and notes
func (f *fitter) noteMesh() {
	for i, line := range f.Lines {
		if isLooped := f.beyond[i] == grid.None && !line.Open; isLooped && line.LengthKm > draft.JumperKm && !f.secondary[line.From] {
			f.Note("the network is meshed, and no relay may lie on these lines of its loops (open a tie in each to make it radial)", line.Name)
		}
	}
}

func (f *fitter) isSpent() bool { return f.options.Planner.Work()-f.workBefore > searchWork }

func (f *fitter) maySlow() bool { return f.mayAdd && f.accepting && !f.options.edits.holdsTimes() }

// Step 6. The time limits go from 2 and 3 s to 3 and 4 s, so that the weakest faults are still cleared at all. This is skipped as
// step 5 is.
//
//reference:import Fitting
func (f *fitter) searchSlower(first []grid.Relay) bool {
	if !f.maySlow() {
		return false
	}
	usual, gaps := f.Limits, f.gaps
	f.Limits.PrimaryS, f.Limits.BackupS, f.nearest.shortfall = usual.PrimaryS+1, usual.BackupS+1, math.Inf(1)
	if len(gaps) > 0 && (f.search(first, false) || f.searchRoundBanks(first) || f.climb()) {
		return true
	}
	f.Limits, f.gaps = usual, gaps
	return false
}

// lowerLimits lowers the resistance of the kinds of fault that were last out of reach, unless the user set it.
//
// Step 7. Or else the fault resistances fall, step by step, except one that a flag sets.
//
//reference:import Fitting
func (f *fitter) lowerLimits(step int) (lowered bool) {
	shares := []float64{0.8, 0.75, 0.6, 0.5, 0.25, 0}
	if f.allowance() < 100 {
		shares = []float64{0.6, 0.4, 0}
	}
	if step >= len(shares) {
		return false
	}
	for ground, limit := range map[bool]*float64{false: &f.Limits.PhaseFaultOhm, true: &f.Limits.GroundFaultOhm} {
		given := map[bool]*float64{false: f.options.PhaseFaultOhm, true: f.options.GroundFaultOhm}[ground]
		if given == nil && *limit > 0 && slices.ContainsFunc(slices.Concat(f.earlier, f.gaps), func(gap Gap) bool { return gap.Ground == ground }) {
			*limit, lowered = math.Floor(100*shares[step]**limit)/100, true
		}
	}
	return lowered
}

// allowance is how many tries a thorough search may make. One takes time in step with the buses and the sites,
// and solves them again for each machine. Counting them keeps the result the same on any computer.
func (f *fitter) allowance() int {
	const perSite, perMachine = 3, 0.5
	size, times := float64(len(f.Buses)+perSite*len(f.Sites)), 1.0
	for i := range f.Sites {
		if f.Sites[i].Rotating() {
			times += perMachine
		}
	}
	return max(leastTries, int(160_000/(size*times)))
}

// search looks for relays that have a plan within the present limits.
//
// Step 4. Relays move to where faults fall out of reach, with 3 to 5 in series. Failing that, single moves are tried round the worst
// gap. This is skipped with `--relays`, `--max-depth` or `--max-relays`.
//
//reference:import Fitting
func (f *fitter) search(first []grid.Relay, thorough bool) bool {
	if f.isSpent() {
		return false
	}
	if f.tries = f.allowance(); !thorough {
		f.tries = max(leastTries, f.tries/4)
	}
	f.weakest, f.Relays = [2][]float64{f.weakestFaults(false), f.weakestFaults(true)}, slices.Clone(first)
	if !f.mayAdd || f.allowance() == leastTries { // so few tries would only delay a concession
		return f.close(false)
	}
	if f.close(false) {
		return true
	}
	// Each relay in series raises the pickups of all before it, and takes 0.3 s from those beyond.
	for _, f.depth = range []int{usualDepth, usualDepth + 1, usualDepth - 1} {
		f.Relays = slices.Clone(first)
		if f.thin(grid.None); f.close(true) {
			f.trimAcceptances()
			return true
		} else if !thorough || f.stuck {
			break
		}
	}
	return false
}

// trial returns the grid with some relays, complete, or nil if it is not valid.
func (f *fitter) trial(relays []grid.Relay) *grid.Grid {
	trial := draft.New(f.Name)
	*trial.Grid = *f.Grid
	trial.Relays = f.directed(relays)
	if formFeeders(trial, f.tree, nil) != nil {
		return nil
	}
	g, err := trial.Typed()
	if err != nil || g.Validate() != nil {
		return nil
	}
	return g
}

// mend has the planner try one change at a time, which only a small grid can afford.
func (f *fitter) mend(first []grid.Relay) bool {
	const mostBuses = 300
	f.Relays = slices.Clone(first)
	trial := f.trial(first)
	if !f.mayAdd || !f.accepting || len(f.Buses) > mostBuses || trial == nil {
		return false
	}
	given := maps.Clone(f.given)
	for _, relay := range f.own {
		delete(given, relay.Line)
	}
	relays, found := f.options.Planner.Mend(trial, given)
	if !found {
		return false
	}
	for i := range relays {
		if relays[i].NoBackup != "" {
			relays[i].NoBackup = noBackupReason
		}
		if f.DefaultType != "" && !slices.ContainsFunc(first, func(r grid.Relay) bool { return r.Line == relays[i].Line && r.Type != nil }) {
			relays[i].Type = nil // it has that only from the trial
		}
	}
	f.Relays = relays
	return true
}

// tryRelays gives the planner the grid with some relays. Each gap's Relay is the line that holds it.
func (f *fitter) tryRelays(relays []grid.Relay) (planned bool, gaps []Gap) {
	trial := f.trial(relays)
	if trial == nil {
		return false, nil
	}
	f.options.tell("trying for a plan with %d relays and fuses, to %g and %g ohm", len(relays), f.Limits.PhaseFaultOhm, f.Limits.GroundFaultOhm)
	planned, gaps = f.options.Planner.Try(trial, f.persist)
	for i := range gaps {
		gaps[i].Relay = trial.Relays[gaps[i].Relay].Line
	}
	return planned, gaps
}

// try is tryRelays for the grid as it stands.
func (f *fitter) try() (planned bool, gaps []Gap) {
	planned, gaps = f.tryRelays(f.Relays)
	if l := f.judge(f.Relays, planned, gaps); !planned && l.shortfall < f.nearest.shortfall {
		f.nearest = l
	}
	f.earlier = f.gaps
	// With no fault out of reach, what is left lies with the model's own fixed devices.
	f.gaps, f.stuck = gaps, !planned && len(gaps) == 0 && slices.ContainsFunc(f.Relays, func(r grid.Relay) bool { return r.Fixed != nil })
	return planned, gaps
}

// close closes gaps until there is a plan: a primary's with more relays, if it may add them, and a backup's by accepting it.
func (f *fitter) close(adding bool) bool {
	const rounds = 12
	tried := map[string]bool{}
	for range rounds {
		var state []string
		for _, relay := range f.Relays {
			state = append(state, fmt.Sprint(relay.Line, relay.NoBackup != ""))
		}
		key := fmt.Sprint(slices.Sorted(slices.Values(state)))
		if f.tries--; f.tries < 0 || tried[key] {
			return false
		}
		tried[key] = true
		planned, gaps := f.try()
		if planned {
			return true
		}
		guard, relays := f.protectors(f.Relays), slices.Clone(f.Relays)
		primaryOf := func(gap Gap) int { return guard[f.farEnd(gap.Line)] }
		gaps = slices.DeleteFunc(gaps, func(gap Gap) bool { return primaryOf(gap) == grid.None })
		changed := false
		for _, gap := range gaps {
			if relays[primaryOf(gap)].Line == gap.Relay {
				if !adding || !f.relieve(gap) {
					return false
				}
				changed = true
			}
		}
		for _, gap := range gaps {
			primary := slices.IndexFunc(f.Relays, func(r grid.Relay) bool { return r.Line == relays[primaryOf(gap)].Line })
			if primary >= 0 && f.Relays[primary].Line != gap.Relay && f.Relays[primary].NoBackup == "" && f.mayAccept(f.Relays[primary], gap) {
				f.Relays[primary].NoBackup, changed = noBackupReason, true
			}
		}
		if !changed {
			return false
		}
	}
	return false
}

// Step 3. Where the time limits leave no room for a second relay, the first gets `no_backup`. With `--relays` or `--keep-settings`,
// that is done only behind a transformer. With `--relays` alone it is also the last resort, if not even bolted faults can be backed
// up.
//
//reference:import Fitting
func (f *fitter) mayAccept(primary grid.Relay, gap Gap) bool {
	return f.accepting || f.Buses[f.beyond[primary.Line]].KV != f.Buses[f.beyond[gap.Relay]].KV
}

func (f *fitter) report(usual grid.Limits) {
	f.Relays = f.directed(f.Relays)
	if f.undirected {
		f.Notes = append(f.Notes, "single-phase inverters blur the direction of ground faults, so relays with no machine beyond them are taken to be non-directional")
	}
	for _, relay := range f.own {
		if slices.ContainsFunc(f.Relays, func(r grid.Relay) bool { return r.Line == relay.Line }) {
			f.Note("these transformers are too large for a fuse link, so each gets a relay of its own", relay.Name)
		} else {
			f.LeaveOut("as no relay can wait for its own protection, so a line's relay may trip", "faults behind transformer "+relay.Name)
		}
	}
	for _, relay := range f.Relays {
		if lacksBackup(relay) {
			f.Note("no relay can back these up for all of their faults, and the grid accepts that with no_backup", relay.Name)
		}
	}
	if f.Limits.PrimaryS != usual.PrimaryS {
		f.Notes = append(f.Notes, fmt.Sprintf("no plan was found that clears every fault in %g s, and in %g s by its backup, so the grid's limits are %g and %g s",
			usual.PrimaryS, usual.BackupS, f.Limits.PrimaryS, f.Limits.BackupS))
	}
	if f.Limits.PhaseFaultOhm != usual.PhaseFaultOhm || f.Limits.GroundFaultOhm != usual.GroundFaultOhm {
		f.Notes = append(f.Notes, fmt.Sprintf("no plan was found at %g ohm between phases and %g ohm to ground, so the grid's limits are %g and %g ohm",
			usual.PhaseFaultOhm, usual.GroundFaultOhm, f.Limits.PhaseFaultOhm, f.Limits.GroundFaultOhm))
	}
}
