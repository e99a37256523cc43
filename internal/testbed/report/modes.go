package report

import (
	"fmt"
	"maps"
	"slices"
)

// Switches sums up the changes that moved any relay of a zone.
type Switches struct {
	// Count is the number of changes.
	Count int `json:"count"`
	// RelaysP50 and RelaysMax count the relays that one change moved.
	RelaysP50 int `json:"relays_p50"`
	RelaysMax int `json:"relays_max"`
	// WavesMax is the longest chain in the mode's order, or among the ordered pairs that moved.
	WavesMax int `json:"waves_max"`
	// LeaseWaves is the longest chain of leases that had to end before a change of mode.
	LeaseWaves int `json:"lease_waves"`
	// LeftBehindMax is the most relays of one change that were out of reach while due to move.
	LeftBehindMax int `json:"left_behind_max"`
}

// AllSwitches gives them in all, and by cause.
type AllSwitches struct {
	Switches
	// ByCause has the same for each of `site`, `machine`, `transfer`, `restoration`, `island` and `order` that occurred.
	ByCause map[string]Switches `json:"by_cause"`
}

// Mode sums up the faults that struck in one mode.
type Mode struct {
	// Faults counts the faults, and LongestS is the longest that one took to clear.
	Faults   int     `json:"faults"`
	LongestS float64 `json:"longest_s"`
	// CustomersShare is the mean share of a feeder's customers that a fault cut off.
	CustomersShare float64 `json:"customers_share"`
	// ClearingS is each scheme's mean over the faults that it does not miss.
	ClearingS Compared[float64] `json:"clearing_s"`
	// Missed counts, for each scheme, the faults whose first tripping relay takes longer than the plan's limit. Under a fixed
	// setting, a fault is also missed if that relay does not lead an island's battery by the margin.
	Missed Compared[int] `json:"missed"`
	// Lost is each scheme's mean share of customers cut off, over the same faults.
	Lost Compared[float64] `json:"customers_lost"`
	// Gain is the share by which the system's time is below each scheme's, over the faults that neither misses.
	Gain Compared[float64] `json:"gain"`
	// Tied narrows normal to the feeders that have a proven restoration.
	Tied *Mode `json:"tied,omitempty"`
}

// Compared is a figure for the running system, for the best setting that serves every topology, for the best
// with which every relay trips in normal running, and for normal's default alone.
type Compared[T any] struct {
	// System is what ran. It is printed as Adaptive.
	System T `json:"system" is:"number"`
	// Fixed is the best fixed setting that serves every topology.
	Fixed T `json:"fixed" is:"number"`
	// Selective is the best fixed setting with which every relay trips in normal running.
	Selective T `json:"selective" is:"number"`
	// NormalOnly is normal's default on every relay. It is printed as Default.
	NormalOnly T `json:"normal_only" is:"number"`
}

func (r *Report) switchRows() [][]string {
	rows := [][]string{{"Changes by cause", "Count", "Relays: median", "Most", "Waves", "Left behind"}}
	for _, cause := range slices.Sorted(maps.Keys(r.Switches.ByCause)) {
		s := r.Switches.ByCause[cause]
		rows = append(rows, []string{cause, fmt.Sprint(s.Count), fmt.Sprint(s.RelaysP50), fmt.Sprint(s.RelaysMax), fmt.Sprint(s.WavesMax), fmt.Sprint(s.LeftBehindMax)})
	}
	return rows
}

// modeRows has no columns for fixed settings that the plan lacks.
func (r *Report) modeRows() [][]string {
	var rows [][]string
	row := func(name, faults, system, normal, fixed, selective string, more ...string) {
		cells := []string{name, faults, system, normal}
		if r.Compared {
			cells = append(cells, fixed, selective)
		}
		rows = append(rows, append(cells, more...))
	}
	row("Mean ms to clear (missed)", "Faults", "Adaptive", "Default", "Fixed", "Selective", "Longest", "Customers lost")
	add := func(name string, m *Mode) {
		cell := func(s float64, missed int) string {
			if missed == m.Faults {
				return fmt.Sprintf("none (%d)", missed)
			}
			return fmt.Sprintf("%s (%d)", milliseconds(1000*s), missed)
		}
		s, missed := m.ClearingS, m.Missed
		row(name, fmt.Sprint(m.Faults), cell(s.System, missed.System), cell(s.NormalOnly, missed.NormalOnly), cell(s.Fixed, missed.Fixed),
			cell(s.Selective, missed.Selective), milliseconds(min(1000*m.LongestS, Infinite)), fmt.Sprintf("%.0f%%", 100*m.CustomersShare))
	}
	for _, mode := range slices.Sorted(maps.Keys(r.ByMode)) {
		if add(mode, r.ByMode[mode]); r.ByMode[mode].Tied != nil {
			add("  with a restoration", r.ByMode[mode].Tied)
		}
	}
	return rows
}

// gainRows gives each gain beside what it costs, since a setting that stops relays tripping is fast at its customers' expense.
func (r *Report) gainRows() [][]string {
	m := r.ByMode["normal"]
	switch {
	case m == nil:
		return nil
	case !r.Compared:
		return [][]string{{"Gain in normal running"}, {"not known: the plan lacks a feeder's best fixed setting, which --compare looks for"}}
	}
	row := func(name string, gain, lost float64) []string {
		return []string{name, fmt.Sprintf("%.1f%%", 100*gain), fmt.Sprintf("%.0f%%", 100*m.Lost.System), fmt.Sprintf("%.0f%%", 100*lost)}
	}
	return [][]string{
		{"In normal running, against", "Gain", "Customers lost", "By that setting"},
		row("Fixed: the best one setting", m.Gain.Fixed, m.Lost.Fixed),
		row("Selective: the best with every relay tripping", m.Gain.Selective, m.Lost.Selective),
	}
}
