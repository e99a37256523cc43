// Package roles says what people may do, and which of a provider's groups have each role. An inventory can name these without the lists of people.
package roles

import (
	"fmt"
	"slices"
)

// Role is what a person may do in their zones. Everyone may read all zones.
type Role string

// The roles. A supervisor may also begin zones, and undo or waive what others have ordered.
const (
	Reader     Role = "reader"
	Operator   Role = "operator"
	Supervisor Role = "supervisor"
)

// Check refuses a role that is unknown, or that does not suit the zones which somebody has with it.
func Check(name string, role Role, zones []string) error {
	switch {
	case !slices.Contains([]Role{Reader, Operator, Supervisor}, role):
		return fmt.Errorf("the role of %s is %q, and must be %s, %s or %s", name, role, Reader, Operator, Supervisor)
	case role == Reader && len(zones) > 0:
		return fmt.Errorf("%s is a reader, who sees every zone and orders none, so give no zones", name)
	case role != Reader && len(zones) == 0:
		return fmt.Errorf("%s needs zones to give orders in; * is all of them", name)
	}
	return nil
}
