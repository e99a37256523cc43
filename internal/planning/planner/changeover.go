package planner

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// ErrNoOrder says that relays cannot go from one plan's defaults to another's one at a time.
var ErrNoOrder = errors.New("no safe order of change")

// Place is a relay's zone, and its index there.
type Place struct{ Zone, Relay int }

// Changeover returns waves in which relays can go from their defaults under one plan to those
// under another. Every pair is coordinated in every state of the grid, with any transfer that
// both plans allow, so long as no relay changes before all those of earlier waves have.
func Changeover(g *grid.Grid, from, to *plan.Plan) ([][]Place, error) {
	if err := errors.Join(from.Fits(g), to.Fits(g)); err != nil {
		return nil, fmt.Errorf("both plans must have the grid's relays, sites and agents: %w", err)
	}
	places, counted := make([]Place, len(g.Relays)), make([]int, len(g.Feeders))
	for i := range g.Relays {
		zone := g.Relays[i].Feeder
		places[i] = Place{zone, counted[zone]}
		counted[zone]++
	}
	refused := func(transfer int) bool {
		return from.Sites[len(g.Sites)+transfer].Refused != "" || to.Sites[len(g.Sites)+transfer].Refused != ""
	}
	waveOf := make([]int, len(g.Relays))
	for _, part := range g.Parts() {
		s, err := bounds.Study(part)
		if err != nil {
			return nil, err
		}
		crossings, failures := proof.Cross(s.Without(refused), laddersOf(from, part, places), laddersOf(to, part, places))
		if len(failures) > 0 {
			return nil, fmt.Errorf("%w: the defaults of both plans must suit this grid, but %v", ErrNoOrder, &failures[0])
		}
		if err := arrange(part, crossings, waveOf); err != nil {
			return nil, err
		}
	}
	waves := make([][]Place, slices.Max(waveOf)+1)
	for i, wave := range waveOf {
		waves[wave] = append(waves[wave], places[i])
	}
	return waves, nil
}

func laddersOf(p *plan.Plan, part *grid.Part, places []Place) []study.Ladder {
	ladders := make([]study.Ladder, len(part.Relays))
	for r, index := range part.Relays {
		for _, settings := range p.Zones[places[index].Zone].Relays[places[index].Relay].Ladder {
			ladders[r] = append(ladders[r], study.Group{Settings: settings, Anchor: study.Unstated})
		}
	}
	return ladders
}

// arrange puts each of a part's relays in the first wave after all that must change before it.
func arrange(part *grid.Part, crossings []proof.Crossing, waveOf []int) error {
	after := map[int][]int{}
	for _, c := range crossings {
		backup, primary := part.Relays[c.Backup], part.Relays[c.Primary]
		switch {
		case c.BackupFirst == nil:
			after[primary] = append(after[primary], backup)
		case c.PrimaryFirst == nil:
			after[backup] = append(after[backup], primary)
		default:
			return fmt.Errorf("%w: neither %s nor its primary %s can change first\n  with the backup first: %v\n  with the primary first: %v",
				ErrNoOrder, c.BackupFirst.Relay, c.BackupFirst.Primary, c.BackupFirst, c.PrimaryFirst)
		}
	}
	placed := map[int]bool{}
	var place func(relay int, waiting []string) error
	place = func(relay int, waiting []string) error {
		name := part.Grid.Relays[relay].Name
		if i := slices.Index(waiting, name); i >= 0 {
			return fmt.Errorf("%w: %s must change after %s", ErrNoOrder, strings.Join(waiting[i:], " must change after "), name)
		}
		for _, first := range after[relay] {
			if !placed[first] {
				if err := place(first, append(waiting, name)); err != nil {
					return err
				}
			}
			waveOf[relay] = max(waveOf[relay], waveOf[first]+1)
		}
		placed[relay] = true
		return nil
	}
	for _, relay := range part.Relays {
		if err := place(relay, nil); err != nil {
			return err
		}
	}
	return nil
}
