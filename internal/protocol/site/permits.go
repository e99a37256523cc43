package site

// Holds returns the permits that a switch has from the zone in this place of its list. A simulation
// compares them with where the relays stand.
func (s Switch) Holds(zone int) (home, away bool) {
	return s.zones[zone].permits.Home, s.zones[zone].permits.Away
}
