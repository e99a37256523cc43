package makers

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// Difference is one way in which what was found is not the plan. It has no Setting if it is about a whole relay.
type Difference struct {
	Relay string
	// Group is 0 for a setting of the whole relay.
	Group                          int
	Setting, Planned, Found, Place string
}

const nothing = "nothing"

func (d Difference) String() string {
	text := d.Relay
	if d.Group != 0 {
		text += fmt.Sprint(", group ", d.Group)
	}
	if d.Setting != "" {
		text += ", " + d.Setting
	}
	text += fmt.Sprintf(": planned %s, found %s", d.Planned, d.Found)
	if d.Place != "" {
		text += " (" + d.Place + ")"
	}
	return text
}

// Comparison is the outcome for some relays. They pass if it has no differences.
type Comparison struct {
	Differences []Difference
	// Values counts those of the plan. Uncompared has the names that were found and that no template knows.
	Values     int
	Uncompared map[string]bool
}

// Compare holds every value of some relays against what was found. Unless needsStamp, a relay may lack its stamp, though it may not show another.
func (t Templates) Compare(relays []Relay, found Found, needsStamp bool) (*Comparison, error) {
	c := &Comparison{Uncompared: map[string]bool{}}
	return c, t.each(relays, func(r Relay, entries []entry) {
		c.Values += len(entries)
		if len(found[r.Name]) == 0 {
			c.Differences = append(c.Differences, Difference{Relay: r.Name, Planned: "a relay", Found: nothing})
			return
		}
		seen := c.judge(t.of(r), r, entries, found[r.Name])
		for i, e := range entries {
			isExcused := !needsStamp && (e.name == stamp || e.quantity == stamp)
			if !seen[i] && !isExcused {
				c.Differences = append(c.Differences, Difference{r.Name, e.group, e.name, withUnit(e.Value, e.unit), nothing, ""})
			}
		}
	})
}

// judge lists the findings that differ, and says which entries have one. A value that was found twice must be right twice.
func (c *Comparison) judge(t *template, r Relay, entries []entry, findings []finding) (seen []bool) {
	named := map[string][]int{}
	for i, e := range entries {
		named[fold(e.name)] = append(named[fold(e.name)], i)
	}
	seen = make([]bool, len(entries))
	for _, f := range findings {
		name := fold(f.name)
		var planned entry
		at := slices.IndexFunc(named[name], func(i int) bool { return entries[i].group == f.group || entries[i].group == 0 })
		switch {
		case at >= 0:
			planned, seen[named[name][at]] = entries[named[name][at]], true
		case isQuantity(name):
			planned.Value = r.unlisted(f.group, name)
		case f.group == 0 && len(named[name]) > 0:
			c.Differences = append(c.Differences, Difference{r.Name, 0, f.name, "a value in each group", withUnit(f.Value, f.unit) + " in no group", f.place()})
			continue
		case slices.ContainsFunc(t.Settings, func(s setting) bool { return strings.EqualFold(s.Name, name) }):
			continue // of an element that is off, or a group that is never selected
		default:
			c.Uncompared[f.name] = true
			continue
		}
		hasOtherUnit := f.unit != "" && planned.unit != "" && !strings.EqualFold(f.unit, planned.unit)
		due := planned.Value
		if due.Word != "" {
			due = parse(due.Word) // a curve may have a number for a name
		}
		if hasOtherUnit || f.Number != due.Number || !strings.EqualFold(f.Word, due.Word) {
			c.Differences = append(c.Differences, Difference{r.Name, f.group, f.name, withUnit(planned.Value, planned.unit), withUnit(f.Value, f.unit), f.place()})
		}
	}
	return seen
}

// unlisted is the value of a quantity that was found under the plan's own name, and has no entry under it.
func (r Relay) unlisted(group int, name string) Value {
	all, groups := r.wide(), r.groups()
	if group >= 1 && group <= len(groups) {
		all = append(all, ofGroup(groups[group-1])...)
	}
	for _, q := range all {
		if q.name == name && q.role != unused {
			return Value{q.Word, number(q.Number).Number}
		}
	}
	return Value{Word: off}
}

func withUnit(v Value, unit string) string { return strings.TrimSpace(v.String() + " " + unit) }

// Strangers lists the relays that were found, and are none of a plan's.
func (f Found) Strangers(planned []Relay) (differences []Difference) {
	strangers := maps.Clone(f)
	for _, r := range planned {
		delete(strangers, r.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(strangers)) {
		differences = append(differences, Difference{Relay: name, Planned: nothing, Found: "a relay", Place: f[name][0].place()})
	}
	return differences
}

// ReadBetween returns an error unless all that was found of a relay says that it was read within a period.
func (f Found) ReadBetween(relay string, from, to time.Time) error {
	for _, found := range f[relay] {
		switch {
		case found.readAt.IsZero():
			return fmt.Errorf("%s has no %s, to say when %s was read", found.place(), readAt, relay)
		case found.readAt.Before(from.Truncate(time.Second)) || found.readAt.After(to):
			return fmt.Errorf("%s says that %s was read at %s, which is not between %s and now: read it again",
				found.place(), relay, found.readAt.Format(time.RFC3339), from.Format(time.RFC3339))
		}
	}
	return nil
}

// Write writes the differences as a table.
func (c *Comparison) Write(out io.Writer) error {
	w := sheet.NewWriter(out, "relay", "group", "setting", "planned", "found", "place")
	for _, d := range c.Differences {
		w.Row(d.Relay, groupCell(d.Group), d.Setting, d.Planned, d.Found, d.Place)
	}
	return w.Flush()
}

func groupCell(group int) any {
	if group == 0 {
		return ""
	}
	return group
}
