package report

import (
	"fmt"
	"maps"
	"slices"
)

// Switches sums up the changes that moved any relay of a zone.
type Switches struct {
	Count     int `json:"count"`
	RelaysP50 int `json:"relays_p50"`
	RelaysMax int `json:"relays_max"`
	WavesMax  int `json:"waves_max"`
	// LeaseWaves is the longest chain of leases that had to end before a change of mode.
	LeaseWaves int `json:"lease_waves"`
	// LeftBehindMax is the most relays of one change that were out of reach while due to move.
	LeftBehindMax int `json:"left_behind_max"`
}

// AllSwitches gives them in all, and by cause.
type AllSwitches struct {
	Switches
	ByCause map[string]Switches `json:"by_cause"`
}

// Mode sums up the faults that struck in one mode.
type Mode struct {
	Faults         int     `json:"faults"`
	LongestS       float64 `json:"longest_s"`
	CustomersShare float64 `json:"customers_share"`
	// ClearingS is each scheme's mean over the faults that it does not miss.
	ClearingS Compared[float64] `json:"clearing_s"`
	Missed    Compared[int]     `json:"missed"`
	// Tied narrows normal to the feeders that have a proven restoration.
	Tied *Mode `json:"tied,omitempty"`
}

// Compared is a figure for the running system, for one setting that serves every topology, and for normal's default alone.
type Compared[T any] struct {
	System     T `json:"system"`
	Fixed      T `json:"fixed"`
	NormalOnly T `json:"normal_only"`
}

func (r *Report) switchRows() [][]string {
	rows := [][]string{{"Changes by cause", "Count", "Relays: median", "Most", "Waves", "Left behind"}}
	for _, cause := range slices.Sorted(maps.Keys(r.Switches.ByCause)) {
		s := r.Switches.ByCause[cause]
		rows = append(rows, []string{cause, fmt.Sprint(s.Count), fmt.Sprint(s.RelaysP50), fmt.Sprint(s.RelaysMax), fmt.Sprint(s.WavesMax), fmt.Sprint(s.LeftBehindMax)})
	}
	return rows
}

// modeRows is empty for a run that stayed in normal and has no other baseline.
func (r *Report) modeRows() [][]string {
	rows := [][]string{{"Mean ms to clear (missed)", "Faults", "Adaptive", "Fixed", "Normal only", "Longest", "Customers lost"}}
	add := func(name string, m *Mode) {
		cell := func(s float64, missed int) string { return fmt.Sprintf("%s (%d)", milliseconds(1000*s), missed) }
		rows = append(rows, []string{
			name, fmt.Sprint(m.Faults), cell(m.ClearingS.System, m.Missed.System), cell(m.ClearingS.Fixed, m.Missed.Fixed),
			cell(m.ClearingS.NormalOnly, m.Missed.NormalOnly), milliseconds(min(1000*m.LongestS, Infinite)), fmt.Sprintf("%.0f%%", 100*m.CustomersShare),
		})
	}
	for _, mode := range slices.Sorted(maps.Keys(r.ByMode)) {
		if add(mode, r.ByMode[mode]); r.ByMode[mode].Tied != nil {
			add("  with a restoration", r.ByMode[mode].Tied)
		}
	}
	if len(rows) == 2 && rows[1][0] == "normal" {
		return rows[:1]
	}
	return rows
}
