package site

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Holds returns the permits that a switch has from the zone in this place of its list. A simulation
// compares them with where the relays stand.
func Holds(s Switch, zone int) (home, away bool) {
	return s.zones[zone].permits.Home, s.zones[zone].permits.Away
}

// Halted reports whether a switch has no request, and needs an order to close at home. A simulation's operator gives that.
func Halted(s *Site) bool { return s.gear.State == node.Halted }

// UnderHold reports whether a switch knows of a hold that stands.
func UnderHold(s *Site) bool { return !s.all(func(p permits) bool { return !p.Held }) }
