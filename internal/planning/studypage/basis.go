package studypage

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
)

func assumptions(g *grid.Grid) Section {
	s := Section{Heading: "What was assumed", Text: "The grid file carries these notes from its import. The proof is only as good as they are.", Rows: [][]string{{"Note"}}}
	for _, note := range g.Assumed {
		s.Rows = append(s.Rows, []string{note})
	}
	return s
}

func faultLevels(g *grid.Grid) Section {
	s := Section{
		Heading: "Fault levels", Text: "This is what each source alone gives a bolted fault at its bus.",
		Rows: [][]string{{"Source", "Bus", "kV", "Three-phase (MVA)", "Three-phase (kA)", "To ground (kA)", "In the outage case"}},
	}
	for _, level := range coverage.FaultLevels(g) {
		outage := "the same"
		if level.Outage != nil {
			outage = level.Outage.String()
		}
		s.Rows = append(s.Rows, []string{
			level.Source, level.Bus, fmt.Sprintf("%.4g", level.KV),
			fmt.Sprintf("%.1f", level.MVA), fmt.Sprintf("%.2f", level.ThreePhaseKA), fmt.Sprintf("%.2f", level.GroundKA), outage,
		})
	}
	return s
}

func basis(l *grid.Limits) Section {
	return Section{
		Heading: "Basis",
		Text: "The coordination table is proven for every state in which each site gives anything from nothing up to its cap. " +
			"In normal, a relay's default holds in every state, and any groups below it are leased. Those above it belong to other modes, and some do not trip.",
		Rows: [][]string{
			{"Margin", "Longest time as primary", "As backup", "Fault resistance", "Load", "Source voltage", "Cold load", "Inrush"},
			{
				"0.3 s between relays; 0.12 s after a fuse; 75% of melt between fuses", fmt.Sprintf("%g s", l.PrimaryS), fmt.Sprintf("%g s", l.BackupS),
				fmt.Sprintf("up to %g Ω between phases, %g Ω to ground", l.PhaseFaultOhm, l.GroundFaultOhm),
				fmt.Sprintf("%.0f%% to %.0f%% of peak", 100*l.MinLoad, 100*l.MaxLoad), fmt.Sprintf("%g to %g pu", l.MinSourcePU, l.MaxSourcePU),
				fmt.Sprintf("%g times peak", l.ColdLoad), fmt.Sprintf("%g times rated for %g s", l.Inrush, l.InrushS),
			},
		},
	}
}

func bands(p *plan.Plan) Section {
	s := Section{
		Heading: "Fuses that a relay may beat",
		Text: "No settings were found that wait for these fuses at every current. Below the current given, the relay before a fuse takes at least the wait and 0.12 s, " +
			"and so may trip first. It still trails everything beyond the fuse.",
		Rows: [][]string{{"Feeder", "Fuse", "Below (A)", "Wait (s)"}},
	}
	for _, zone := range p.Zones {
		for i := range zone.Relays {
			if fuse := &zone.Relays[i]; fuse.Band != nil {
				s.Rows = append(s.Rows, []string{zone.Name, fuse.Name, fmt.Sprintf("%.0f", fuse.Band.BelowA), fmt.Sprintf("%.4g", fuse.Band.WaitS)})
			}
		}
	}
	return s
}
