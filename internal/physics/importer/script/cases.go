package script

import (
	"cmp"
	"slices"
)

// A script may solve several cases, and edit the circuit between them. Each is known by the count of solutions before it.

// keep is called before an edit, and saves what a solution saw.
func (o *Object) keep() {
	if o.since == o.script.solves {
		return
	}
	seen := *o
	seen.properties, seen.earlier = slices.Clip(o.properties), nil
	seen.consulted = true // only the last case must be read whole
	o.since, o.earlier = o.script.solves, append(o.earlier, &seen)
}

// In returns the object as a case has it, or nil if it is defined later.
func (o *Object) In(solves int) *Object {
	if solves >= o.since {
		return o
	}
	after, _ := slices.BinarySearchFunc(o.earlier, solves+1, func(seen *Object, solves int) int { return cmp.Compare(seen.since, solves) })
	if after == 0 {
		return nil
	}
	return o.earlier[after-1]
}

// Cases lists the first case, and each in which an element, or a load shape that it names, differs from the one before.
func (o *Object) Cases() []int {
	const cheaper = 64 // than an assignment
	cases, listed := []int{0}, map[*Object]bool{}
	add := func(each *Object) {
		if each != nil && !listed[each] {
			listed[each], cases = true, append(cases, each.since)
			for _, seen := range each.earlier {
				cases = append(cases, seen.since)
			}
		}
	}
	add(o)
	for _, seen := range append(slices.Clip(o.earlier), o) {
		o.script.spend(o.Place, len(seen.properties)/cheaper)
		for _, p := range seen.properties {
			if p.Name == "daily" || p.Name == "yearly" || p.Name == "duty" {
				add(o.script.Find("loadshape", p.Word()))
			}
		}
	}
	slices.Sort(cases)
	cases = slices.Compact(cases)
	if o.script.spend(o.Place, (len(cases)-1)*(1+len(o.properties)/cheaper)); o.script.err != nil {
		return cases[len(cases)-1:]
	}
	return cases
}
