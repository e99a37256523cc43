package makers

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// entry is one value to be entered. Its group is 0 if it is the whole relay's.
type entry struct {
	group                int
	name, unit, quantity string
	Value
}

// entries lists all that is entered in a relay, or the first value that its make cannot take. Nothing is rounded to fit: the proof is for the plan's values.
func (t *template) entries(r Relay) (entries []entry, err error) {
	wide := r.wide()
	if entries, err = t.enter(nil, r, 0, wide, nil); err != nil {
		return nil, fmt.Errorf("%s: %w", r.Name, err)
	}
	for g, settings := range r.groups() {
		if entries, err = t.enter(entries, r, g+1, ofGroup(settings), wide); err != nil {
			return nil, fmt.Errorf("%s, group %d: %w", r.Name, g+1, err)
		}
	}
	return entries, nil
}

// enter appends the entries of one group, whose settings may take the relay's shared quantities too.
func (t *template) enter(entries []entry, r Relay, group int, own, shared quantities) ([]entry, error) {
	on := slices.DeleteFunc(slices.Concat(own, shared), func(q quantity) bool { return q.role == unused })
	for _, s := range t.Settings {
		at := slices.IndexFunc(on, func(q quantity) bool { return q.name == s.Value || q.name == s.With })
		e := entry{group: group, name: s.Name, quantity: s.Value}
		switch {
		case (s.Per == perRelay) != (group == 0):
			continue
		case s.Fixed != "" && (s.With == "" || at >= 0):
			e.Value = parse(s.Fixed)
		case at >= 0:
			value, err := t.convert(&s, on[at].Value, r.wired.CTRatio)
			if err != nil {
				return nil, fmt.Errorf("%s of %s %w", s.Name, t.name, err)
			}
			e.Value, e.unit = value, s.Unit
		case s.Off != "":
			e.Value = parse(s.Off)
		default:
			continue
		}
		entries = append(entries, e)
	}
	for _, q := range own {
		e := entry{group: group, name: q.name, Value: q.Value}
		if q.role == unused {
			e.Word = off
		} else if q.Word == "" {
			e.Value, e.unit = number(q.Number), unitsOf(q.name)[0]
		}
		isListed := q.role == needed || q.role != derived && len(t.Settings) == 0
		if isListed && !t.mapped[q.name] {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

func (t *template) convert(s *setting, planned Value, ctRatio float64) (Value, error) {
	if planned.Word != "" {
		if t.Words[planned.Word] == "" {
			return Value{}, fmt.Errorf("has no word for %q", planned.Word)
		}
		return parse(t.Words[planned.Word]), nil
	}
	switch s.Unit {
	case "secondary A":
		if ctRatio == 0 {
			return Value{}, errors.New("is in secondary amps, and the relay has no ct_ratio")
		}
		planned.Number /= ctRatio
	case "ms":
		planned.Number *= 1000
	case "cycles":
		planned.Number *= t.Hz
	}
	v := number(planned.Number)
	switch {
	case v.Number < s.Min:
		return v, fmt.Errorf("cannot be %s, which is below %g", v, s.Min)
	case s.Max > 0 && v.Number > s.Max:
		return v, fmt.Errorf("cannot be %s, which is above %g", v, s.Max)
	case s.Step > 0 && number(math.Round(v.Number/s.Step)*s.Step) != v:
		return v, fmt.Errorf("cannot be %s, as it goes in steps of %g", v, s.Step)
	}
	return v, nil
}

// Misfits names, for each relay, the first of the plan's values that its make cannot take.
type Misfits []string

func (m Misfits) Error() string {
	return fmt.Sprintf("the plan does not suit the template of %s. Give each a type in the grid with its make's curves and steps, and plan again:\n  %s",
		words.Count(len(m), "relay"), strings.Join(words.First(m, 20), "\n  "))
}

// each visits the entries of every relay that suits its template, and returns the Misfits.
func (t Templates) each(relays []Relay, visit func(Relay, []entry)) error {
	var misfits Misfits
	for _, r := range relays {
		entries, err := t.of(r).entries(r)
		if err != nil {
			misfits = append(misfits, err.Error())
			continue
		}
		visit(r, entries)
	}
	if misfits != nil {
		return misfits
	}
	return nil
}

// Export writes a row for each value. It counts them, and lists the names under which it wrote those for which a template has no setting.
//
// The table has the columns `feeder`, `relay`, `group`, `setting`, `value` and `unit`. The group is empty for a setting of the whole
// relay. Fixed devices are included, and fuses are not.
//
//reference:settings What is exported
func (t Templates) Export(out io.Writer, relays []Relay) (values int, unmapped []string, err error) {
	w := sheet.NewWriter(out, "feeder", "relay", "group", "setting", "value", "unit", "note")
	err = t.each(relays, func(r Relay, entries []entry) {
		values += len(entries)
		settings := t.of(r).Settings
		for _, e := range entries {
			var value any = e.Word
			if e.Word == "" {
				value = e.Number
			}
			w.Row(r.Feeder, r.Name, groupCell(e.group), e.name, value, e.unit, e.quantity)
			isUnmapped := len(settings) > 0 && e.quantity == "" && isQuantity(e.name)
			if isUnmapped && !slices.Contains(unmapped, e.name) {
				unmapped = append(unmapped, e.name)
			}
		}
	})
	return values, unmapped, errors.Join(err, w.Flush())
}
