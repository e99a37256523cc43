package switching

import "github.com/epochrelay/epochrelay/internal/planning/plan"

// Releasing calls try for each neighbour of relay r, as if r were known to be on g. It is for
// grants that r itself delivers once it is there; try reports whether it has made one.
func (z *Zone) Releasing(r int, g plan.Group, try func(neighbour int) bool) {
	relay := &z.relays[r]
	may := relay.may
	relay.may = span{g, g}
	if g < relay.on {
		for _, backup := range relay.backups {
			relay.reliedOn = try(backup.relay) || relay.reliedOn
		}
	} else {
		for _, primary := range relay.primaries {
			try(primary.relay)
		}
	}
	relay.may = may
}
