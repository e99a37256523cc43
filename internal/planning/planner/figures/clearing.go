package figures

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Clearing says how fast each mode is, and where a feeder with fire risk falls short.
type Clearing struct {
	// Times has the longest clearing time of each mode of each feeder.
	Times []ModeTime `json:"clearing_times"`
	// NoFastTrip has each feeder with fire risk and no fast trip, with the cause and the remedy.
	NoFastTrip []Gap `json:"no_fast_trip"`
	// Reclosing has each device that goes on reclosing on a day of fire risk.
	Reclosing []Gap `json:"still_reclosing"`
	// Bands has each fuse that a relay may beat at low currents.
	Bands []FuseBand `json:"fuse_bands,omitempty"`
}

// FuseBand is a fuse that the relays before it may beat at low currents.
type FuseBand struct {
	Feeder string `json:"feeder"`
	Fuse   string `json:"fuse"`
	plan.Band
}

// ModeTime is one mode of one feeder. LongestS is proven, and leaves out the breaker's time.
type ModeTime struct {
	Feeder   string   `json:"feeder"`
	Mode     string   `json:"mode"`
	LongestS float64  `json:"longest_s"`
	GivesUp  []string `json:"gives_up"`
}

// Gap is a feeder that an order for fast trip leaves without one, or a relay that it leaves reclosing.
type Gap struct {
	Feeder string `json:"feeder"`
	Relay  string `json:"relay,omitempty"`
	plan.Shortfall
}

func clearingOf(p *plan.Plan) Clearing {
	m := Clearing{Times: []ModeTime{}, NoFastTrip: []Gap{}, Reclosing: []Gap{}}
	for _, z := range p.Zones {
		for mode := range 1 + len(z.Modes) {
			row := ModeTime{Feeder: z.Name, Mode: z.ModeName(mode), GivesUp: []string{}}
			if mode > 0 {
				row.GivesUp = append(row.GivesUp, z.Modes[mode-1].GivesUp...)
			}
			row.LongestS, _ = z.Longest(mode)
			m.Times = append(m.Times, row)
		}
		for i := range z.Relays {
			if fuse := &z.Relays[i]; fuse.Band != nil {
				m.Bands = append(m.Bands, FuseBand{z.Name, fuse.Name, *fuse.Band})
			}
		}
		if !z.FireRisk() {
			continue
		}
		if why := z.NoFastTrip(); why != nil {
			m.NoFastTrip = append(m.NoFastTrip, Gap{Feeder: z.Name, Shortfall: *why})
		}
		mode := z.ForFastTrip()
		for _, r := range z.Reclosers(mode) {
			m.Reclosing = append(m.Reclosing, Gap{z.Name, z.Relays[r].Name, z.WhyRecloses(mode, r)})
		}
	}
	return m
}

// printTimes lists the modes' times, if any feeder has more than normal. Of a long list it gives the slowest.
func (s *Summary) printTimes(w io.Writer) {
	const shown = 20
	rows := s.Times
	if len(rows) == s.Feeders {
		return
	}
	heading := "Longest clearing times, without the breaker's:"
	if len(rows) > shown {
		rows = slices.SortedStableFunc(slices.Values(rows), func(a, b ModeTime) int { return cmp.Compare(b.LongestS, a.LongestS) })[:shown]
		heading = fmt.Sprintf("The %d longest clearing times, without the breaker's; %s has all %d:", shown, FileName, len(s.Times))
	}
	fmt.Fprintln(w, heading)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(table, "  %s\t%s\t%g s\n", row.Feeder, row.Mode, row.LongestS)
	}
	_ = table.Flush()
}
