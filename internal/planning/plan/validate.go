package plan

import (
	"errors"
	"fmt"
	"reflect"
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
	case s.Control != Permit && s.Control != Nameplate && s.Control != Report && (s.Control != Switched || !s.Transfer):
		return fmt.Errorf("unknown control %q", s.Control)
	case !within(len(s.Bands)-1, 255) || !slices.IsSorted(s.Bands) || s.Bands[len(s.Bands)-1] != FullOutput:
		return fmt.Errorf("bands %v do not rise to %d", s.Bands, FullOutput)
	}
	if s.Control == Switched && !slices.IsSorted(s.Zones) {
		return errors.New("its zones are not in the order in which they are asked")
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
		if !within(s.Index, len(p.Sites)) || !reflect.DeepEqual(s, p.Sites[s.Index]) || !slices.Contains(s.Zones, index) {
			return fmt.Errorf("site %q differs from the plan's", s.Name)
		}
		if s.Transfer && s.Control != Switched && s.Refused == "" && len(z.Modes) > 0 {
			return fmt.Errorf("transfer %q could close by itself in a mode that does not cover it", s.Name)
		}
	}
	for i := range z.Modes {
		if err := z.validateMode(i); err != nil {
			return fmt.Errorf("mode %q: %w", z.Modes[i].Name, err)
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
	for g := 1; g < groups; g++ {
		if !byGroup[g-1].imply(byGroup[g]) {
			return fmt.Errorf("the table is not monotone: it can allow group %d and not group %d", g, g+1)
		}
	}
	return nil
}

func (z *Zone) validateRelay(r *Relay) error {
	switch {
	case !within(len(r.Ladder)-1, 255-len(r.Others)):
		return fmt.Errorf("has %d groups", len(r.Ladder))
	case min(r.Lease, r.Stagger, r.SwitchTime, r.Dwell, r.Timeout, r.WriteBound, r.Boot) < 0 || r.DailySwitches < 0:
		return errors.New("has a negative time or budget")
	case r.Band != nil && !(r.Ladder[0].IsFuse() && r.Band.WaitS > 0):
		return errors.New("has a band, which needs a fuse and a wait above 0")
	case len(r.Ladder) > 1 && (r.Lease < ShortestLease(r.WriteBound) || r.Lease > LongestLease || r.Stagger > LongestFallback-r.Lease):
		return fmt.Errorf("a lease of %v and a stagger of %v are outside the limits", r.Lease, r.Stagger)
	case r.Leased() && (r.WriteBound == 0 || r.WriteBound > r.Timeout/2 || r.Timeout > r.Lease-r.WriteBound-leastWindow):
		return fmt.Errorf("a timeout of %v and a write bound of %v do not fit a lease of %v", r.Timeout, r.WriteBound, r.Lease)
	}
	for g := range r.Groups() {
		if err := r.Settings(g + 1).Validate(); err != nil {
			return fmt.Errorf("group %d: %w", g+1, err)
		}
	}
	return z.validateConditions(r.Valid, len(r.Ladder))
}

func (p *Plan) validatePair(z *Zone, pair *Pair) error {
	if !within(pair.PrimaryZone, len(p.Zones)) || !within(pair.Backup, len(z.Relays)) {
		return errors.New("no such zone or backup")
	}
	backup := &z.Relays[pair.Backup]
	for g, row := range pair.Compatible {
		if err := z.validateConditions(row, len(backup.Ladder)); err != nil {
			return err
		}
		if g > 0 && !slices.EqualFunc(row, pair.Compatible[g-1], Conditions.imply) {
			return fmt.Errorf("the table is not monotone: it can allow the primary's group %d and not its group %d", g+1, g)
		}
		if !pair.Ordered && !slices.EqualFunc(backup.Valid, row, Conditions.imply) {
			return fmt.Errorf("is not ordered, yet a valid group of %q may not suit the primary's group %d", backup.Name, g+1)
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
	if pair.Ordered {
		return validateOrder(&other.Relays[pair.Primary], backup)
	}
	return nil
}

// validateOrder requires leases to lengthen along ordered pairs, which also rules out a cycle.
func validateOrder(primary, backup *Relay) error {
	lasts := primary.Lease
	if primary.Leased() {
		lasts = primary.Timeout
	}
	switch {
	case lasts < backup.Lease+backup.Stagger+LeaseSlack:
		return fmt.Errorf("%q could fall back before its backup %q", primary.Name, backup.Name)
	case primary.Timeout > outlasted(primary.Boot):
		return fmt.Errorf("%q could restart on its default before its backup %q has fallen back", primary.Name, backup.Name)
	}
	return nil
}
