package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// renames gives, by the model's name of a source or a site, the user's.
type renames map[string]string

// likeness is what a source or a site is known by if its name has changed.
type likeness struct {
	entry     string
	name      *string
	bus, sort key
	values    []key
}

func likenesses[T any](g *grid.Grid, k kind[T], of func(*grid.Grid, *T) *likeness) (all []*likeness) {
	for i := range *k.list(g) {
		all = append(all, of(g, &(*k.list(g))[i]))
	}
	return all
}

// findRenamed takes an entry of the user's for an imported one that is missing, if neither could be another. It gives it the model's
// name in the earlier grid, so that it is merged as if it had never had another.
//
// A source or a site that you have renamed keeps that name, and still follows the model. It is known by its bus, and a site by its kind
// and values too. An import is refused if that leaves doubt, or if the grid has a source of yours and lacks one of the model's.
//
//reference:import Edits that are kept
func findRenamed[T any](e *edits, d *draft.Draft, k kind[T], of func(*grid.Grid, *T) *likeness) renames {
	*k.list(e.earlier) = slices.Clone(*k.list(e.earlier))
	before, now := k.names(e.earlier), k.names(d.Grid)
	earlier, modelled := likenesses(e.earlier, k, of), likenesses(d.Grid, k, of)
	own := slices.DeleteFunc(slices.Clone(earlier), func(l *likeness) bool { return now[l.entry] || k.wasImported(e, l.entry, "") })
	missing := slices.DeleteFunc(slices.Clone(modelled), func(l *likeness) bool { return before[l.entry] || !k.wasImported(e, l.entry, "") })
	e.markBuses(k.witness, modelled)
	pairs, known, found := e.pair(own, &missing), slices.Concat(earlier, modelled), renames{}
	for _, was := range own {
		resembles := func(is *likeness) bool { return e.agrees(is, was.bus, is.bus) || e.agrees(is, was.sort, is.sort) }
		if e.hasLostOne(k.witness, was.busName(), known) {
			e.doubtName(was.entry, "one that the model no longer has on bus "+was.busName())
		} else if is := pairs[was]; is != nil {
			if !e.fits(was, is, true) {
				e.unpaired = append(e.unpaired, was.entry)
			}
			d.NoteInFull("name"+keptNote, was.entry+" (the model's "+*is.name+")")
			found[*is.name], *was.name = *was.name, *is.name
		} else if i := slices.IndexFunc(missing, resembles); i >= 0 {
			e.doubtName(was.entry, "the model's "+missing[i].entry)
		} else {
			e.unpaired = append(e.unpaired, was.entry)
		}
	}
	return found
}

func (l *likeness) busName() string { return l.bus.value.(link).name }

func (e *edits) doubtName(own, other string) {
	e.unkept = append(e.unkept, own+" may be "+other+": if you renamed it, give it its old name; if you added it, take it out for this import")
}

// agrees says whether a value is one that an entry of the model has, or had at the earlier import.
func (e *edits) agrees(modelled *likeness, was, is key) bool {
	return textOf(was.value) == textOf(is.value) || !e.isEdited(modelled.entry, was)
}

// pair matches entries that fit only each other: first in all values, and then in bus and sort alone. It leaves the rest in missing.
func (e *edits) pair(own []*likeness, missing *[]*likeness) map[*likeness]*likeness {
	pairs := map[*likeness]*likeness{}
	for _, inAll := range []bool{true, false} {
		fitting := map[*likeness][]*likeness{}
		for _, was := range own {
			for _, is := range *missing {
				if pairs[was] == nil && e.fits(was, is, inAll) {
					fitting[was], fitting[is] = append(fitting[was], is), append(fitting[is], was)
				}
			}
		}
		for _, was := range own {
			if to := fitting[was]; len(to) == 1 && len(fitting[to[0]]) == 1 {
				pairs[was] = to[0]
				*missing = slices.DeleteFunc(*missing, func(is *likeness) bool { return is == to[0] })
			}
		}
	}
	return pairs
}

func (e *edits) fits(was, is *likeness, inAll bool) bool {
	fits := e.agrees(is, was.bus, is.bus) && e.agrees(is, was.sort, is.sort)
	for i := 0; fits && inAll && i < len(was.values); i++ {
		fits = e.agrees(is, was.values[i], is.values[i])
	}
	return fits
}

// markBuses marks which entries of a kind each bus has, and counts them.
func (e *edits) markBuses(witness string, modelled []*likeness) {
	count := map[string]int{}
	for _, l := range modelled {
		bus := l.busName()
		count[bus]++
		e.next[mark(markOnBus, l.entry, bus)], e.next[mark(markAtLeast, witness, bus, textOf(count[bus]))] = true, true
	}
}

// hasLostOne says whether the earlier import gave a bus an entry whose name neither the grid nor the model has now.
func (e *edits) hasLostOne(witness, bus string, known []*likeness) bool {
	named := map[string]bool{}
	for _, l := range known {
		if e.old[mark(markOnBus, l.entry, bus)] {
			named[l.entry] = true
		}
	}
	return e.old[mark(markAtLeast, witness, bus, textOf(len(named)+1))]
}

func (e *edits) markPresent(entry string, k key) {
	if e.hasFirstMarks() {
		text := textOf(k.value)
		e.present[mark(markKey, entry, k.name)] = true
		e.present[mark(markGiven, entry, k.name, text)], e.present[mark(markWritten, entry, k.name, text)] = true, true
	}
}

// doubtUnpaired stands in for hasLostOne, since the first marks count nothing. An entry whose name has left both the grid and the
// model leaves marks that neither accounts for. One value that both have changed leaves fewer.
func (e *edits) doubtUnpaired() {
	const marksOfAWitness = 3
	stray := 0
	for each := range e.old {
		if !e.next[each] && !e.present[each] {
			stray++
		}
	}
	if !e.hasFirstMarks() || stray < marksOfAWitness {
		return
	}
	for _, own := range e.unpaired {
		e.doubtName(own, "one that the model no longer has")
	}
}

// doubtGoneSites names each imported site whose name the model has lost, since the first marks do not show whether its rating or
// its bus was edited. It refuses one that a smaller site may have replaced.
func (e *edits) doubtGoneSites(d *draft.Draft, sites kind[grid.Site]) {
	before, now := sites.names(e.earlier), sites.names(d.Grid)
	for _, was := range e.earlier.Sites {
		entry, bus := "site "+was.Name, e.earlier.Buses[was.Bus].Name
		if !e.hasFirstMarks() || now[entry] || !sites.wasImported(e, entry, "") {
			continue
		}
		d.NoteInFull("these are no longer in the model, and are gone with any edit to their size or place", fmt.Sprintf("%s (%g kVA on bus %s)", entry, was.KVA, bus))
		for _, is := range d.Sites {
			if !before["site "+is.Name] && d.Buses[is.Bus].Name == bus && is.KVA < was.KVA {
				e.unkept = append(e.unkept, entry+", which is larger, may be the model's site "+is.Name+": give it that name, or take it out")
			}
		}
	}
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
