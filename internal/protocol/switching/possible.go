package switching

import "github.com/epochrelay/epochrelay/internal/planning/plan"

// Possible lists the groups that a relay may be on. The caller must not change it.
func (c *Change) Possible(r int) []plan.Group {
	p := &c.relays[r]
	return p.path[p.least : p.most+1]
}
