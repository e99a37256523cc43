package studypage

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	rules "github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// state is a grid state that the study shows.
//
// The states are: sites off, in their middle band or at nameplate, and in `normal` each transfer that touches the feeder. A
// restoration or an island has one state, in its own topology. The diagram shows each relay's group in that state, each section's
// sites, and the ties.
//
//reference:planning The study
type state struct {
	name string
	// share is how far up its bands each site is.
	share              float64
	transfers, islands []int
	// away is the switch whose mode the state is in, or nil for a state of normal.
	away *plan.Site
	// fromFastTrip says that each feeder that can has come to it from there.
	fromFastTrip bool
}

// modeIn is the number of a zone's mode in a state that has a switch away, or 0 if that is not the zone's.
func (st *state) modeIn(zone *plan.Zone) int {
	switch fast := zone.ForFastTrip(); {
	case !st.fromFastTrip:
		return zone.ModeOf(st.away.Index)
	case fast != 0:
		return zone.ModeFrom(fast, st.away.Index)
	}
	return 0
}

// view is one feeder in one state.
type view struct {
	Name string `json:"name"`
	// Mode names the restoration or the island that it is in, if any.
	Mode string `json:"mode,omitzero"`
	// Groups has one for each of the feeder's Relays.
	Groups []int `json:"groups"`
	// Closed is the tie in service, and Opened the relay whose line is isolated; each may be -1.
	Closed int `json:"closed"`
	Opened int `json:"opened"`
	// Cases are the pairs that exist in this topology.
	Cases []pairCase `json:"cases"`
}

// pairCase holds the faults solved in a primary's section.
type pairCase struct {
	// Relay is the primary. Pair is -1 outside normal, where the pairs depend on which relays trip.
	Relay int `json:"relay"`
	Pair  int `json:"pair"`
	// Reversed says whether the primary, and the backup, see them with their reverse elements.
	Reversed [2]bool  `json:"reversed"`
	Faults   []solved `json:"faults"`
}

type solved struct {
	Name   string `json:"name"`
	Where  string `json:"where"`
	Ground bool   `json:"ground"`
	// Primary and Backup are each the current and the operate time, which is null with no pickup.
	Primary [2]*float64 `json:"primary"`
	Backup  [2]*float64 `json:"backup"`
	// Path has the primary, its backup, and the feeder's other relays towards the source, any of which may be set not to trip.
	Path []passed `json:"path"`
	// NeededS is the margin that the rule for these two devices asks.
	NeededS float64 `json:"needed_s"`
	// WaitS, if set, stands for the primary's time in the margin wherever that is longer.
	WaitS float64 `json:"wait_s,omitzero"`
}

// passed is a relay that carries a fault's current.
type passed struct {
	// Relay is its place among the feeder's.
	Relay    int     `json:"relay"`
	Reversed bool    `json:"reversed,omitzero"`
	Amps     float64 `json:"amps"`
	// Slowest and Fastest give its operate time on each group, as a primary and as a backup.
	Slowest []*float64 `json:"slowest"`
	Fastest []*float64 `json:"fastest"`
	// NeededS has the margin that each later relay of the path must keep behind it.
	NeededS []float64 `json:"needed_s"`
}

func (s *study) solveStates(part *grid.Part, feeders []*feeder, spots *spotCheck) error {
	states := []state{{name: "Sites off"}, {name: "Sites in their middle band", share: 0.5}, {name: "Sites at nameplate", share: 1}}
	for _, t := range part.Transfers {
		if site := &s.plan.Sites[len(s.grid.Sites)+t]; site.Refused == "" && s.plan.Zones[site.Zones[0]].ModeOf(site.Index) == 0 {
			states = append(states, state{name: "Transfer " + site.Name + ", sites at nameplate", share: 1, transfers: []int{t}})
		}
	}
	for _, st := range s.switchedStates(part, feeders) {
		if err := s.listSuppliers(part, st, feeders); err != nil {
			return err
		}
		states = append(states, st)
	}
	network, walks, views := fault.NewNetwork(part), make([]walk, len(states)), make([][]*view, len(states))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, st := range states {
		workers.Go(func() (err error) {
			w := &walks[i]
			*w = walk{study: s, state: st, solver: network.NewSolver(), groups: map[int][]plan.Group{}, spots: &spotCheck{leastS: math.Inf(1)}}
			views[i], err = w.views(part, feeders)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for i := range states {
		spots.merge(*walks[i].spots)
		for j, v := range views[i] {
			if v != nil {
				feeders[j].States = append(feeders[j].States, *v)
			}
		}
	}
	return nil
}

// views has nil for a feeder that the state does not concern.
func (w *walk) views(part *grid.Part, feeders []*feeder) (_ []*view, err error) {
	if w.tree, err = part.TreeWith(w.transfers, w.islands); err != nil {
		return nil, err
	}
	w.solver.Set(w.physical(part, w.state))
	for _, f := range feeders {
		w.groups[f.zone.Index] = w.assign(f.zone, w.state)
	}
	views := make([]*view, len(feeders))
	for i, f := range feeders {
		if w.concerns(w.state, f.zone) {
			views[i] = new(w.view(f))
		}
	}
	return views, nil
}

func (s *study) concerns(st state, zone *plan.Zone) bool {
	if st.away != nil {
		return st.modeIn(zone) > 0
	}
	return len(st.transfers) == 0 || slices.Contains(s.plan.Sites[len(s.grid.Sites)+st.transfers[0]].Zones, zone.Index)
}

func (s *study) level(site *plan.Site, st state) plan.Level {
	if !site.Transfer {
		return plan.Level(math.Ceil(st.share * float64(site.Top())))
	}
	if slices.Contains(st.transfers, site.Index-len(s.grid.Sites)) {
		return 1
	}
	return 0
}

func (s *study) physical(part *grid.Part, st state) fault.State {
	sites := make([]fault.SiteState, len(s.grid.Sites))
	for _, index := range part.Sites {
		site := &s.plan.Sites[index]
		if level := s.level(site, st); level > 0 {
			sites[index] = fault.SiteState{Connected: true, Output: float64(site.Bands[level-1]) / plan.FullOutput}
		}
	}
	load := s.grid.Limits.MaxLoad
	if len(st.islands) > 0 { // a battery need not carry the peak
		load = s.grid.Limits.MinLoad
	}
	return fault.State{Load: load, SourcePU: s.grid.Limits.MaxSourcePU, Sites: sites, Transfers: st.transfers, Islands: st.islands}
}

// assign returns the groups that the running system would choose.
func (s *study) assign(zone *plan.Zone, st state) []plan.Group {
	if st.away != nil {
		return zone.Ends(cmp.Or(st.modeIn(zone), zone.ModeOf(st.away.Index)))
	}
	caps := make(plan.Envelope, len(zone.Sites))
	for i := range zone.Sites {
		if caps[i] = s.level(&zone.Sites[i], st); zone.Sites[i].Control == plan.Nameplate {
			caps[i] = zone.Sites[i].Top()
		}
	}
	table, groups := zone.NewTable(), make([]plan.Group, len(zone.Relays))
	table.Evaluate(caps)
	table.Assign(groups)
	return groups
}

// walk solves faults in one state.
type walk struct {
	*study
	state
	tree   *grid.Tree
	solver *fault.Solver
	groups map[int][]plan.Group
	spots  *spotCheck
}

func (w *walk) group(relay int) plan.Group {
	return w.groups[w.grid.Relays[relay].Feeder][w.place[relay]]
}

func (w *walk) view(f *feeder) view {
	v := view{Name: w.name, Closed: -1, Opened: -1, Cases: []pairCase{}}
	for _, relay := range f.listed {
		v.Groups = append(v.Groups, int(w.group(relay)))
	}
	relayOn := func(line int) int {
		return slices.IndexFunc(f.listed, func(relay int) bool { return w.grid.Relays[relay].Line == line })
	}
	for _, index := range w.transfers {
		v.Closed, v.Opened = w.grid.Transfers[index].Close, relayOn(w.grid.Transfers[index].Open)
	}
	for _, index := range w.islands {
		v.Opened = relayOn(w.grid.Islands[index].Boundary)
	}
	if w.away != nil {
		v.Mode, v.Cases = f.zone.ModeName(w.modeIn(f.zone)), w.sections(f)
		return v
	}
	for i, p := range f.Pairs {
		at := w.tree.OfRelay(f.listed[p.Primary])
		if at == grid.None {
			continue
		}
		section := &w.tree.Sections[at]
		if parent := &w.tree.Sections[section.Parent]; parent.Relay == f.listed[p.Backup] {
			v.Cases = append(v.Cases, pairCase{p.Primary, i, [2]bool{section.Reversed, parent.Reversed}, w.faults(f, section)})
		}
	}
	return v
}

// sections has a case for each of a feeder's own relays that carries current.
func (w *walk) sections(f *feeder) []pairCase {
	cases := []pairCase{}
	for i, relay := range f.listed[:f.Own+len(f.OnTies)] {
		if at := w.tree.OfRelay(relay); at != grid.None {
			cases = append(cases, pairCase{Relay: i, Pair: -1, Faults: w.faults(f, &w.tree.Sections[at])})
		}
	}
	return cases
}

// faults solves a phase and a ground fault just beyond a primary, bolted, and again further
// out with the most resistance that the plan covers.
func (w *walk) faults(of *feeder, section *grid.Section) []solved {
	g, relay := w.grid, &w.grid.Relays[section.Relay]
	near, _ := g.Ends(section.Relay)
	last := grid.None
	for _, line := range section.Lines {
		if g.Lines[line].Unprotected == "" && g.Buses[g.Lines[line].From].KV > min(grid.LowVoltageKV, 0.99*g.Buses[near].KV) && len(fault.TypesOn(&g.Lines[line])) > 0 {
			last = line
		}
	}
	all := []solved{}
	for _, ground := range []bool{false, true} {
		add := func(name, where string, result *fault.Result) {
			all = append(all, w.measure(solved{Name: name, Where: where, Ground: ground}, result, of, section))
		}
		if kind, ok := typeOn(&g.Lines[relay.Line], ground); ok && section.Reversed {
			add("close-in", fmt.Sprintf("%s at %s", kind, g.Buses[near].Name), w.solver.SolveBus(near, kind, 0))
		} else if ok {
			f := fault.Fault{Type: kind, Line: relay.Line}
			if relay.AtTo {
				f.At = 1
			}
			add("close-in", fmt.Sprintf("%s just beyond %s", kind, relay.Name), w.solver.Solve(f))
		}
		if last == grid.None {
			continue
		}
		if kind, ok := typeOn(&g.Lines[last], ground); ok {
			f := fault.Fault{Type: kind, Line: last, At: 1, Ohm: g.Limits.PhaseFaultOhm}
			if ground {
				f.Ohm = g.Limits.GroundFaultOhm
			}
			add("resistive", fmt.Sprintf("%s at the end of %s, %g Ω", kind, g.Lines[last].Name, f.Ohm), w.solver.Solve(f))
		}
	}
	return all
}

// typeOn picks a fault from one phase to ground, or one between as many phases as the line has.
func typeOn(line *grid.Line, ground bool) (fault.Type, bool) {
	wanted := []fault.Type{fault.ABC, fault.AB, fault.BC, fault.CA}
	if ground {
		wanted = []fault.Type{fault.AG, fault.BG, fault.CG}
	}
	possible := fault.TypesOn(line)
	i := slices.IndexFunc(wanted, func(t fault.Type) bool { return slices.Contains(possible, t) })
	return wanted[max(0, i)], i >= 0
}

// measure takes the primary's slowest shot and edge, and the backup's fastest that must wait for it.
func (w *walk) measure(f solved, result *fault.Result, of *feeder, section *grid.Section) solved {
	on := func(relay int) *protection.Settings { return w.planned(relay).Settings(w.group(relay)) }
	var path []int
	for s := section; slices.Contains(of.listed, s.Relay); s = &w.tree.Sections[s.Parent] {
		path, f.Path = append(path, s.Relay), append(f.Path, w.pass(f.Ground, result, of, s, on(section.Relay).IsFuse()))
	}
	for i, primary := range path {
		finiteS := min(on(primary).Longest(result.Relay(primary)), 1e6)
		for _, backup := range path[i+1:] {
			neededS := protection.LeastBackupS(finiteS, rules.MarginS, on(primary).IsFuse(), on(backup).IsFuse()) - finiteS
			f.Path[i].NeededS = append(f.Path[i].NeededS, *rounded(neededS))
		}
	}
	if w.away != nil { // the script picks the relays that trip
		return f
	}
	primary, backup := &f.Path[0], &f.Path[1]
	f.Primary = [2]*float64{&primary.Amps, primary.Slowest[w.group(path[0])-1]}
	f.Backup, f.NeededS = [2]*float64{&backup.Amps, backup.Fastest[w.group(path[1])-1]}, primary.NeededS[0]
	primaryS := on(path[0]).Longest(result.Relay(path[0]))
	if band := w.planned(path[0]).Band; band != nil && !on(path[1]).IsFuse() {
		f.WaitS, primaryS = band.WaitS, band.Awaited(primaryS)
	}
	if f.Backup[1] != nil {
		marginS := *f.Backup[1] - primaryS
		w.spots.merge(spotCheck{1, marginS, f.NeededS, fmt.Sprintf("%s behind %s, fault %s (%s)", w.grid.Relays[path[1]].Name, w.grid.Relays[path[0]].Name, f.Where, w.name)})
	}
	return f
}

func (w *walk) pass(ground bool, result *fault.Result, of *feeder, s *grid.Section, behindFuse bool) passed {
	relay, currents := w.planned(s.Relay), result.Relay(s.Relay)
	p := passed{Relay: slices.Index(of.listed, s.Relay), Reversed: s.Reversed, Amps: math.Round(plotted(currents, ground, s.Reversed, relay.Ladder[0].Fuse))}
	for g := range relay.Groups() {
		settings, saved := relay.Settings(g+1), 0
		if behindFuse && w.grid.Relays[s.Relay].Fuses == grid.SaveFuses {
			saved = settings.FastShots()
		}
		p.Slowest, p.Fastest = append(p.Slowest, rounded(settings.Longest(currents))), append(p.Fastest, rounded(settings.Shortest(currents, saved)))
	}
	return p
}

// rounded is nil for no pickup.
func rounded(seconds float64) *float64 {
	if math.IsInf(seconds, 1) {
		return nil
	}
	return new(math.Round(seconds*1e4) / 1e4)
}

func plotted(c protection.Currents, ground, reversed, eitherWay bool) float64 {
	if eitherWay {
		c.Phase, c.Ground = max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)
	} else if reversed {
		c.Phase, c.Ground = c.ReversePhase, c.ReverseGround
	}
	if ground {
		return c.Ground
	}
	return c.Phase
}
