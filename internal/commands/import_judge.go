package commands

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// proposalJudge lets the importer try its proposals on the planner.
type proposalJudge struct{ planner.Trier }

func newProposalJudge() *proposalJudge { return &proposalJudge{planner.Trier{Switching: true}} }

func (j *proposalJudge) Try(g *grid.Grid, persist bool) (planned bool, gaps []importer.Gap) {
	// Switching the shunts only adds to what must be met. Where it takes many times as long, most tries are cheaper to fail without it.
	const fewSwitchings = 2
	if slices.ContainsFunc(g.Parts(), func(p *grid.Part) bool { return len(p.Switchings()) > fewSwitchings }) {
		if planned, gaps = j.tryProposal(g.Unswitched(), persist); !planned {
			return false, gaps
		}
	}
	return j.tryProposal(g, persist)
}

func (j *proposalJudge) tryProposal(g *grid.Grid, persist bool) (planned bool, gaps []importer.Gap) {
	// The search that follows a hasty fit takes ten times as long, which only a small grid can afford.
	const smallLines, nearly = 500, 1.1
	hopeless, failures, err := j.Trier.Try(g, len(g.Lines) > smallLines && !persist)
	// The relays are fitted even if a link is wrong, and plan then names that link.
	failures = slices.DeleteFunc(failures, func(failure proof.Failure) bool { return planner.LiesInFuses(g, &failure) })
	for _, gap := range hopeless {
		gaps = append(gaps, importer.Gap{Relay: gap.Relay, Line: gap.Line, Ground: gap.Ground, Damage: gap.Damage, Short: gap.PickupA / gap.FaultA})
	}
	for _, failure := range failures {
		relay := slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Name == failure.Relay })
		if late := failure.Late; late != nil && relay >= 0 {
			gaps = append(gaps, importer.Gap{Relay: relay, Line: late.Fault.Line, Ground: late.Fault.Type.Grounded(), Damage: late.Damage, Short: nearly, LateS: failure.LateS})
		}
	}
	return err == nil && len(hopeless)+len(failures) == 0, gaps
}

func (*proposalJudge) Mend(g *grid.Grid, given map[int]bool) ([]grid.Relay, bool) {
	changes, found := planner.Remedy(g, func(c planner.Change) bool {
		isGiven := slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.Name == c.Relay && given[r.Line] })
		return c.Kind == planner.AddRelay || c.Kind == planner.AcceptNoBackup || c.Kind == planner.RemoveRelay && !isGiven
	})
	for _, change := range changes {
		change.Apply(g)
	}
	return g.Relays, found
}

func (*proposalJudge) FastTrips(g *grid.Grid) (speed importer.Speed) {
	p, err := planner.Plan(g, planner.Options{Scheme: planner.Independent})
	if err != nil {
		return speed
	}
	for _, zone := range p.Zones {
		seconds, _ := zone.Longest(zone.ForFastTrip())
		if zone.NoFastTrip() != nil && zone.LongestS > plan.AtOnceS {
			continue
		}
		speed.Fast, speed.LongestS = speed.Fast+1, max(speed.LongestS, seconds)
		if seconds <= modes.QuickLongestS {
			speed.Quick++
		}
	}
	return speed
}
