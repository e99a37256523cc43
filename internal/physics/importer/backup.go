package importer

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func lacksBackup(r grid.Relay) bool { return r.NoBackup == noBackupReason }

// trimAcceptances keeps only those that the final relays need.
func (f *fitter) trimAcceptances() {
	planned := slices.Clone(f.Relays)
	if !slices.ContainsFunc(planned, lacksBackup) {
		return
	}
	for i := range f.Relays {
		if lacksBackup(f.Relays[i]) {
			f.Relays[i].NoBackup = ""
		}
	}
	if f.tries = max(f.tries, leastTries); f.close(false) {
		return
	}
	// Reaching for some backup's faults has made a primary late. So each backup takes on its own in turn.
	guard, spare := f.protectors(planned), map[int][]int{}
	for i, relay := range planned {
		if backup := guard[f.upstream(relay)]; lacksBackup(relay) && !lacksBackup(f.Relays[i]) {
			spare[backup] = append(spare[backup], i)
		}
	}
	for _, backup := range slices.Backward(slices.Sorted(maps.Keys(spare))) {
		fewer := slices.Clone(planned)
		for _, i := range spare[backup] {
			fewer[i].NoBackup = ""
		}
		if plans, _ := f.tryRelays(fewer); plans {
			planned = fewer
		}
	}
	f.Relays = planned
}

// twin is a local backup for the relay on a line: a second relay just before it, one before the step-down
// transformer that feeds it, or both. It adds no load or imbalance to the pickups further in, but costs them one more margin.
type twin struct {
	line             int
	beside, overBank bool
}

// addTwins gives a local backup to each relay that no remote one can back up, as far as there is still a plan.
//
// Step 2. A relay whose backup cannot see all of its faults gets a second relay, on a new switch just before it or before its
// step-down bank. This is skipped with `--relays`, `--max-depth` or `--max-relays`.
//
//reference:import Fitting
func (f *fitter) addTwins() {
	const mostAlone = 16
	var choices [][]twin
	var usual, kept []twin
	for _, relay := range f.Relays {
		if !lacksBackup(relay) || !f.mayAdd {
			continue
		}
		choice := []twin{{relay.Line, true, false}}
		if _, units := f.bankBefore(relay); len(units) > 0 {
			choice = []twin{{relay.Line, false, true}, choice[0], {relay.Line, true, true}}
		}
		choices, usual = append(choices, choice), append(usual, choice[0])
	}
	plans := func(twins []twin, persist bool) bool {
		trial := f.fork()
		trial.persist = f.persist || persist
		trial.install(twins)
		planned, _ := trial.try()
		return planned
	}
	if len(usual) > 1 && plans(usual, true) {
		kept, choices = usual, nil
	}
	for _, choice := range choices[:min(len(choices), mostAlone)] {
		if i := slices.IndexFunc(choice, func(t twin) bool { return plans(append(slices.Clip(kept), t), false) }); i >= 0 {
			kept = append(kept, choice[i])
		}
	}
	for _, t := range kept {
		f.Note("no relay further in can back these up, so each gets a backup of its own, on a switch before it", f.Lines[t.line].Name)
	}
	f.install(kept)
}

func (f *fitter) install(twins []twin) {
	for _, t := range twins {
		relay := &f.Relays[slices.IndexFunc(f.Relays, func(r grid.Relay) bool { return r.Line == t.line })]
		relay.NoBackup = ""
		var switches []int
		if bus, units := f.bankBefore(*relay); t.overBank && len(units) > 0 {
			switches = append(switches, f.SwitchBefore(bus, units...))
		}
		if t.beside {
			switches = append(switches, f.SplitEnd(t.line, f.beyond[t.line] == f.Lines[t.line].From))
		}
		for _, line := range switches {
			f.Relays = append(f.Relays, grid.Relay{Name: f.Lines[line].Name, Line: line})
		}
		f.proposal = newProposal(f.Draft, newTree(f.Grid))
	}
}

// bankBefore gives the transformers that step down between a relay's backup and itself, and the bus that feeds them.
func (f *fitter) bankBefore(relay grid.Relay) (high int, units []int) {
	low := f.upstream(relay)
	backup := f.Relays[f.protectors(f.Relays)[low]]
	kv := f.Buses[f.beyond[backup.Line]].KV
	if f.Buses[low].KV == kv {
		return grid.None, nil
	}
	for f.Buses[f.parent[low]].KV != kv {
		low = f.parent[low]
	}
	for i, t := range f.Transformers {
		on := func(bus int) bool {
			return slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return w.Bus == bus })
		}
		if on(low) && on(f.parent[low]) {
			units = append(units, i)
		}
	}
	return f.parent[low], units
}
