package protection

import (
	"fmt"
	"strings"
)

// Describe gives a group in words, so that a reader can compare two.
func (s *Settings) Describe() string {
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
