// Package protection models overcurrent relays, reclosers and fuses: their curves, settings and timing.
package protection

import (
	"fmt"
	"math"
	"slices"
)

// Settings is one setting group. Forward is away from the substation in the normal topology.
type Settings struct {
	// Phase and Ground are the elements that look away from the substation, and ReversePhase and ReverseGround those that look towards
	// it.
	Phase         Element `json:"phase,omitzero"          toml:"phase,omitempty"`
	Ground        Element `json:"ground,omitzero"         toml:"ground,omitempty"`
	ReversePhase  Element `json:"reverse_phase,omitzero"  toml:"reverse_phase,omitempty"`
	ReverseGround Element `json:"reverse_ground,omitzero" toml:"reverse_ground,omitempty"`
	// Fuse marks any device with no sense of direction: its forward elements see current either way.
	Fuse bool `json:"fuse,omitempty" toml:"fuse,omitempty"`
	// Reclosing is what it does after a trip. Without it, it locks out at the first.
	Reclosing *Reclosing `json:"reclosing,omitempty" toml:"reclosing,omitempty"`
}

// ElementNames are the keys of a group's elements, in the order of Elements.
func ElementNames() [4]string { return [4]string{"phase", "ground", "reverse_phase", "reverse_ground"} }

// Elements gives the group's own elements, without those of its fast shots.
func (s *Settings) Elements() [4]*Element {
	return [4]*Element{&s.Phase, &s.Ground, &s.ReversePhase, &s.ReverseGround}
}

// Trips says whether the group has any element.
func (s *Settings) Trips() bool {
	return s.Phase.PickupA+s.Ground.PickupA+s.ReversePhase.PickupA+s.ReverseGround.PickupA > 0
}

// Time is the earliest operate time of the group's own elements at steady currents, or +Inf.
func (s *Settings) Time(c Currents) float64 {
	seconds := math.Inf(1)
	amps := s.seen(c)
	for i, element := range s.Elements() {
		seconds = min(seconds, element.Time(amps[i]))
	}
	return seconds
}

// Multiple is the most that any of the group's own elements sees, as a multiple of its pickup.
func (s *Settings) Multiple(c Currents) (most float64) {
	amps := s.seen(c)
	for i, element := range s.Elements() {
		if element.PickupA > 0 {
			most = max(most, amps[i]/element.PickupA)
		}
	}
	return most
}

// seen gives the current for each of the elements.
func (s *Settings) seen(c Currents) [4]float64 {
	if s.Fuse {
		return [4]float64{max(c.Phase, c.ReversePhase), max(c.Ground, c.ReverseGround)}
	}
	return [4]float64{c.Phase, c.Ground, c.ReversePhase, c.ReverseGround}
}

// Map returns a copy in which each element that is on, in any shot, has been changed.
func (s *Settings) Map(change func(Element) Element) Settings {
	mapped := *s
	apply := func(e *Element) {
		if e.PickupA != 0 {
			*e = change(*e)
		}
	}
	for _, e := range mapped.Elements() {
		apply(e)
	}
	if s.Reclosing != nil {
		mapped.Reclosing = &Reclosing{OpenS: s.Reclosing.OpenS, Fast: slices.Clone(s.Reclosing.Fast)}
		for i := range mapped.Reclosing.Fast {
			apply(&mapped.Reclosing.Fast[i].Phase)
			apply(&mapped.Reclosing.Fast[i].Ground)
		}
	}
	return mapped
}

// Validate names the first setting that no relay could take.
func (s *Settings) Validate() error {
	for i, element := range s.Elements() {
		if err := element.validate(); err != nil {
			return fmt.Errorf("%s: %w", ElementNames()[i], err)
		}
	}
	if s.Reclosing != nil {
		if err := s.Reclosing.validate(); err != nil {
			return fmt.Errorf("reclosing: %w", err)
		}
	}
	return nil
}
