package users

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/roles"
)

// Member returns a person with the rights of all their groups.
func Member(s *roles.SignOn, name string, groups []string) (*User, error) {
	zones := map[Role][]string{}
	for _, group := range s.Groups {
		if slices.Contains(groups, group.Name) {
			zones[group.Role] = append(zones[group.Role], group.Zones...)
		}
	}
	if len(zones) == 0 {
		return nil, fmt.Errorf("none of the %d groups of %s has a role here", len(groups), name)
	}
	u := &User{Name: name, Role: Reader}
	switch {
	case len(zones[Supervisor]) > 0:
		u.Role, u.Zones, u.alsoOperates = Supervisor, zones[Supervisor], zones[Operator]
	case len(zones[Operator]) > 0:
		u.Role, u.Zones = Operator, zones[Operator]
	}
	return u, u.Check()
}

// AsSupervisor leaves out the zones in which they are only an operator.
func (u *User) AsSupervisor() *User {
	narrowed := *u
	narrowed.alsoOperates = nil
	return &narrowed
}
