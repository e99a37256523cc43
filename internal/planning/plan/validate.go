package plan

import (
	"errors"
	"fmt"
	"slices"
)

// Validate checks every index, and the timing rules that the protocol relies on. It proves
// nothing about the grid. Zones that were not loaded are skipped.
func (p *Plan) Validate() error {
	for i := range p.Sites {
		if err := p.validateSite(i); err != nil {
			return fmt.Errorf("site %q: %w", p.Sites[i].Name, err)
		}
	}
	for i, z := range p.Zones {
		if z == nil {
			continue
		}
		if err := p.validateZone(i); err != nil {
			return fmt.Errorf("zone %q: %w", z.Name, err)
		}
	}
	return nil
}

func within(index, length int) bool { return index >= 0 && index < length }

func (p *Plan) validateSite(index int) error {
	s := &p.Sites[index]
	switch {
	case s.Index != index:
		return fmt.Errorf("has index %d in place %d", s.Index, index)
	case s.Control != Permit && s.Control != Nameplate && s.Control != Report:
		return fmt.Errorf("unknown control %q", s.Control)
	case !within(len(s.Bands)-1, 255) || !slices.IsSorted(s.Bands) || s.Bands[len(s.Bands)-1] != FullOutput:
		return fmt.Errorf("bands %v do not rise to %d", s.Bands, FullOutput)
	}
	for _, zone := range s.Zones {
		if !within(zone, len(p.Zones)) {
			return fmt.Errorf("reports to zone %d, which does not exist", zone)
		}
		if z := p.Zones[zone]; z != nil && !slices.ContainsFunc(z.Sites, func(o Site) bool { return o.Index == index }) {
			return fmt.Errorf("reports to zone %q, which does not list it", z.Name)
		}
	}
	return nil
}

func (p *Plan) validateZone(index int) error {
	z := p.Zones[index]
	if z.Index != index || z.Agents < 1 {
		return fmt.Errorf("has index %d in place %d, and %d agents", z.Index, index, z.Agents)
	}
	for _, s := range z.Sites {
		if !within(s.Index, len(p.Sites)) || !slices.Equal(s.Bands, p.Sites[s.Index].Bands) ||
			!slices.Contains(p.Sites[s.Index].Zones, index) {
			return fmt.Errorf("site %q differs from the plan's", s.Name)
		}
	}
	for i := range z.Bounds {
		if err := z.validateBound(&z.Bounds[i]); err != nil {
			return fmt.Errorf("bound %q: %w", z.Bounds[i].Name, err)
		}
	}
	for i := range z.Relays {
		if err := z.validateRelay(&z.Relays[i]); err != nil {
			return fmt.Errorf("relay %q: %w", z.Relays[i].Name, err)
		}
	}
	for i := range z.Pairs {
		if err := p.validatePair(z, &z.Pairs[i]); err != nil {
			return fmt.Errorf("pair %d: %w", i, err)
		}
	}
	return nil
}

func (z *Zone) validateBound(b *Bound) error {
	if b.Transfer != nil && (!within(*b.Transfer, len(z.Sites)) || !z.Sites[*b.Transfer].Transfer) {
		return fmt.Errorf("site %d is no transfer", *b.Transfer)
	}
	for _, term := range b.Terms {
		if !within(term.Site, len(z.Sites)) || len(term.Amps) != len(z.Sites[term.Site].Bands) {
			return fmt.Errorf("term does not fit site %d", term.Site)
		}
		if !slices.IsSorted(term.Amps) || term.Amps[0] < 0 {
			return fmt.Errorf("amps of site %d fall as its cap rises", term.Site)
		}
	}
	return nil
}

func (z *Zone) validateConditions(byGroup []Conditions, groups int) error {
	if len(byGroup) != groups {
		return fmt.Errorf("%d lists of conditions for %d groups", len(byGroup), groups)
	}
	for _, conditions := range byGroup {
		for _, c := range conditions {
			if c.Bound != Never && !within(int(c.Bound), len(z.Bounds)) {
				return fmt.Errorf("no bound %d", c.Bound)
			}
		}
	}
	if len(byGroup[groups-1]) > 0 {
		return errors.New("the default has conditions")
	}
	return nil
}

func (z *Zone) validateRelay(r *Relay) error {
	switch {
	case !within(len(r.Ladder)-1, 255):
		return fmt.Errorf("has %d groups", len(r.Ladder))
	case len(r.Ladder) > 1 && (r.Hold < LeastHold || r.Hold > LongestHold || r.Hold+r.Stagger > LongestLease):
		return fmt.Errorf("hold %v and stagger %v are outside the limits", r.Hold, r.Stagger)
	}
	return z.validateConditions(r.Valid, len(r.Ladder))
}

func (p *Plan) validatePair(z *Zone, pair *Pair) error {
	if !within(pair.PrimaryZone, len(p.Zones)) || !within(pair.Backup, len(z.Relays)) {
		return errors.New("no such zone or backup")
	}
	backup := &z.Relays[pair.Backup]
	for _, row := range pair.Compatible {
		if err := z.validateConditions(row, len(backup.Ladder)); err != nil {
			return err
		}
	}
	other := p.Zones[pair.PrimaryZone]
	if pair.Ordered && other != z {
		return errors.New("is ordered across zones")
	}
	if other == nil {
		return nil
	}
	if !within(pair.Primary, len(other.Relays)) || len(pair.Compatible) != len(other.Relays[pair.Primary].Ladder) {
		return errors.New("the table does not fit the primary")
	}
	// Holds rise along ordered pairs, which also rules out a cycle.
	if primary := &other.Relays[pair.Primary]; pair.Ordered && primary.Hold < backup.Hold+backup.Stagger+HoldSlack {
		return fmt.Errorf("%q could fall back before its backup %q", primary.Name, backup.Name)
	}
	return nil
}
