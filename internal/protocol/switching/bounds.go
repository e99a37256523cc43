package switching

import "github.com/epochrelay/epochrelay/internal/planning/plan"

// May returns the lowest and the highest group that a relay may be on before its deadline.
func May(z *Zone, r int) (low, high plan.Group) { return z.relays[r].may.low, z.relays[r].may.high }
