package importer

import (
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// unstatedShots finds the relays whose reclosing is no new statement: it is assumed, or the earlier import did not read it from the
// model. It comes while they have the import's names.
//
// Open times that are assumed never replace yours. Nor do a model's, if the earlier version did not read them.
//
//reference:import Edits that are kept
func (e *edits) unstatedShots(d *draft.Draft) map[*grid.Relay]bool {
	unstated := map[*grid.Relay]bool{}
	for i := range d.Relays {
		r := &d.Relays[i]
		unstated[r] = d.Shots[r.Name] == draft.AssumedShots || d.Shots[r.Name] == draft.ModelledShots && !e.knowsAll()
	}
	return unstated
}

// gainsOnlyShots says whether the earlier import gave a fixed device the same settings, but no reclosing.
func (e *edits) gainsOnlyShots(r *grid.Relay) bool {
	bare := *r.Fixed
	bare.Reclosing = nil
	return r.Fixed.Reclosing != nil && e.old[mark(markGiven, "relay "+r.Name, "fixed", textOf(&bare))]
}
