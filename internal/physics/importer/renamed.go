package importer

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// renames gives, by the model's name of a source or a site, the user's.
type renames map[string]string

// findRenamed takes an entry of the user's for an imported one that is missing from the same bus. It gives it the model's name in the
// earlier grid, so that it is merged as if it had never had another.
//
// A source or a site that you have renamed keeps that name, and still follows the model. An import is refused if the grid has a source
// of yours, and lacks one of the model's.
//
//reference:import Edits that are kept
func findRenamed[T any](e *edits, d *draft.Draft, k kind[T], locate func(*T) (name *string, bus int)) renames {
	earlier, found := slices.Clone(*k.list(e.earlier)), renames{}
	*k.list(e.earlier) = earlier
	before, now := k.names(e.earlier), k.names(d.Grid)
	missing := map[string][]string{} // by bus
	for _, is := range *k.list(d.Grid) {
		if entry, rest := k.describe(d.Grid, &is); !before[entry] && len(e.old) > 0 && k.wasImported(e, entry, rest) {
			name, bus := locate(&is)
			missing[d.Buses[bus].Name] = append(missing[d.Buses[bus].Name], *name)
		}
	}
	for i := range earlier {
		entry, rest := k.describe(e.earlier, &earlier[i])
		name, bus := locate(&earlier[i])
		at := e.earlier.Buses[bus].Name
		if len(missing[at]) == 0 || now[entry] || k.wasImported(e, entry, rest) {
			continue
		}
		modelled := missing[at][0]
		d.NoteInFull("name"+keptNote, entry+" (the model's "+modelled+")")
		found[modelled], *name, missing[at] = *name, modelled, missing[at][1:]
	}
	return found
}

// modelled is the model's name for one of the user's.
func (r renames) modelled(name string) string {
	for modelled, own := range r {
		if own == name {
			return modelled
		}
	}
	return name
}

func (r renames) restore(name *string) { *name = cmp.Or(r[*name], *name) }

// restoreNames comes once all is marked, since marks have the model's names.
func (e *edits) restoreNames(d *draft.Draft) {
	for i := range d.Sources {
		e.sourceNames.restore(&d.Sources[i].Name)
	}
	for i := range d.Sites {
		e.siteNames.restore(&d.Sites[i].Name)
	}
	for i := range d.Islands {
		e.siteNames.restore(&d.Islands[i].Site)
	}
}
