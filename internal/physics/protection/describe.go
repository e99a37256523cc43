package protection

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Describe gives a group in words, so that a reader can compare two.
func (s *Settings) Describe() string {
	if link := LinkOf(&s.Phase); link != "" {
		return fmt.Sprintf("a %s link", link)
	}
	var parts []string
	add := func(name string, e *Element) {
		if e.PickupA > 0 {
			parts = append(parts, strings.ReplaceAll(name, "_", " ")+": "+e.describe())
		}
	}
	for i, e := range s.Elements() {
		add(ElementNames()[i], e)
	}
	if parts == nil {
		return "does not trip"
	}
	if s.Reclosing == nil || len(s.Reclosing.OpenS) == 0 {
		return strings.Join(parts, "; ")
	}
	for i := range s.Reclosing.Fast {
		add(fmt.Sprintf("shot %d phase", i+1), &s.Reclosing.Fast[i].Phase)
		add(fmt.Sprintf("shot %d ground", i+1), &s.Reclosing.Fast[i].Ground)
	}
	return fmt.Sprintf("%s; recloses after %v s", strings.Join(parts, "; "), s.Reclosing.OpenS)
}

// Changes names what must be entered anew to go from these settings to others.
func (s *Settings) Changes(to *Settings) (names []string) {
	for i, e := range s.Elements() {
		if !e.IsEnteredAs(to.Elements()[i]) {
			names = append(names, strings.ReplaceAll(ElementNames()[i], "_", " "))
		}
	}
	was, is := cmp.Or(s.Reclosing, new(Reclosing)), cmp.Or(to.Reclosing, new(Reclosing))
	sameShot := func(a, b Shot) bool { return a.Phase.IsEnteredAs(&b.Phase) && a.Ground.IsEnteredAs(&b.Ground) }
	if !slices.Equal(was.OpenS, is.OpenS) || !slices.EqualFunc(was.Fast, is.Fast, sameShot) {
		names = append(names, "shots")
	}
	if s.Fuse != to.Fuse {
		names = append(names, "direction")
	}
	return names
}

// IsEnteredAs says whether two elements have the same settings, whatever is known of the relays that they are on.
func (e *Element) IsEnteredAs(other *Element) bool {
	if e.PickupA == 0 {
		return other.PickupA == 0
	}
	return e.Curve == other.Curve && e.PickupA == other.PickupA && e.TMS == other.TMS && e.AdderS == other.AdderS &&
		e.BackstopS == other.BackstopS && slices.Equal(e.Stages, other.Stages)
}

func (e *Element) describe() string {
	text := fmt.Sprintf("%.6g A, %s × %.4g", e.PickupA, e.Curve, e.TMS)
	if e.Curve == Definite {
		text = fmt.Sprintf("%.6g A, %.4g s", e.PickupA, e.TMS)
	}
	if e.AdderS > 0 {
		text += fmt.Sprintf(" + %.4g s", e.AdderS)
	}
	if e.BackstopS > 0 {
		text += fmt.Sprintf(", at most %.4g s", e.BackstopS)
	}
	for _, stage := range e.Stages {
		text += fmt.Sprintf(", %.4g s from %.6g A", stage.DelayS, stage.PickupA)
	}
	return text
}
