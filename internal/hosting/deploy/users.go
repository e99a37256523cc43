package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The deployment keeps the list of people, and each API's folder has a copy. Like a revocation, a change to it waits for no rollout.

// Access is who may use a deployment's APIs: its people, and the tokens that are nobody's own. Its state is in their files.
type Access struct{ deployment *Deployment }

// Access returns the deployment's.
func (d *Deployment) Access() *Access { return &Access{d} }

// Users lists the people. One whose token has been revoked has none.
func (a *Access) Users() (users.List, error) {
	people, err := users.Load(filepath.Join(a.deployment.dir, users.FileName))
	if err != nil || len(people) == 0 {
		return people, err
	}
	revoked, err := a.deployment.revoked()
	for id, prints := range revoked {
		if isAPI(id) {
			people = people.Without(prints)
		}
	}
	return people, err
}

// shareUsers gives every API the list, or none if nobody is on it.
func (a *Access) shareUsers() error {
	people, err := a.Users()
	if err != nil {
		return err
	}
	write := people.Save
	if len(people) == 0 {
		write = os.RemoveAll
	}
	for _, folder := range a.deployment.apiFolders() {
		err = errors.Join(err, write(filepath.Join(folder, users.FileName)))
	}
	return err
}

// AddUser lists a new person.
func (a *Access) AddUser(u users.User) error {
	if err := u.Check(); err != nil {
		return err
	}
	return a.editUsers(func(people users.List) (users.List, error) {
		if i := people.Index(u.Name); i >= 0 {
			return nil, UserError{fmt.Errorf("%s is listed already: renew their token, or remove them first to change their rights", people[i].Name)}
		}
		return append(people, u), a.checkZones(u.Zones)
	})
}

// NeverListed reports whether a token was made for a person, by a command that ended before it had listed it.
func (a *Access) NeverListed(token, name string) bool {
	people, err := a.Users()
	revoked, revokedErr := a.deployment.revoked()
	hash := users.HashOf(token)
	listed := slices.ContainsFunc(people, func(u users.User) bool { return u.Token == hash })
	dropped := slices.ContainsFunc(a.deployment.APIs(), func(id node.ID) bool { return slices.Contains(revoked[id], hash.Print()) })
	return errors.Join(err, revokedErr) == nil && users.MadeFor(token, a.deployment.Deployment, name) && !listed && !dropped
}

// UserError is a request about people that cannot be met.
type UserError struct{ error }

func (a *Access) checkZones(patterns []string) error {
	p, err := plan.Load(filepath.Join(a.deployment.apiFolders()[0], plan.FileName))
	if err != nil {
		return err
	}
	idle := slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		return slices.ContainsFunc(p.Zones, func(z *plan.Zone) bool { return users.Matches(pattern, z.Name) })
	})
	if len(idle) > 0 {
		return UserError{fmt.Errorf("no feeder of the plan has a name like %q", idle)}
	}
	return nil
}

// RemoveUser takes a person off the list.
func (a *Access) RemoveUser(name string) error {
	repeated := name != "" && strings.EqualFold(name, a.deployment.Removed)
	if people, err := a.Users(); err == nil && repeated && people.Index(name) < 0 {
		return nil
	}
	return a.editUser(name, func(people users.List, i int) users.List { return slices.Delete(people, i, i+1) })
}

// RenewUser gives a person another token.
func (a *Access) RenewUser(name string, token users.Hash) error {
	return a.editUser(name, func(people users.List, i int) users.List {
		people[i].Token = token
		return people
	})
}

// RevokeUsers leaves everyone listed, with no token.
func (a *Access) RevokeUsers() error {
	if people, err := a.Users(); err != nil || len(people) == 0 {
		return err
	}
	return a.changeUsers(func(people users.List) (users.List, error) {
		for i := range people {
			people[i].Token = users.Hash{}
		}
		return people, nil
	})
}

func (a *Access) editUser(name string, edit func(people users.List, i int) users.List) error {
	return a.editUsers(func(people users.List) (users.List, error) {
		i := people.Index(name)
		if i < 0 {
			return nil, UserError{fmt.Errorf("nobody named %q is listed", name)}
		}
		return edit(people, i), nil
	})
}

// editUsers is changeUsers for a deployment that must have an API.
func (a *Access) editUsers(edit func(users.List) (users.List, error)) error {
	if len(a.deployment.APIs()) == 0 {
		return UserError{errors.New("the deployment has no API")}
	}
	return a.changeUsers(edit)
}

// changeUsers revokes every token that an edit drops, so that no older folder brings it back.
func (a *Access) changeUsers(edit func(users.List) (users.List, error)) error {
	return a.deployment.change(func(draft *Deployment) error {
		before, err := draft.Access().Users()
		if err != nil {
			return err
		}
		after, err := edit(slices.Clone(before))
		if err != nil {
			return err
		}
		dropped := keys.Revoked{}
		for _, u := range before {
			if after.Index(u.Name) < 0 {
				draft.Removed = u.Name
			}
			kept := slices.ContainsFunc(after, func(other users.User) bool { return other.Token == u.Token })
			if !kept && u.Token != (users.Hash{}) {
				draft.Access().revokeToken(dropped, u.Token)
			}
		}
		return errors.Join(draft.Access().revokeAtAPIs(dropped), after.Save(filepath.Join(draft.dir, users.FileName)), draft.Access().shareUsers())
	})
}

func (a *Access) revokeAtAPIs(tokens keys.Revoked) error {
	all, err := a.deployment.revoked()
	if err != nil || len(tokens) == 0 {
		return err
	}
	all.Join(tokens)
	for _, id := range a.deployment.APIs() {
		err = errors.Join(err, a.deployment.tellRevoked(a.deployment.machineOf(id), &nodeconfig.Config{Node: id}, all, nil))
	}
	return errors.Join(err, all.Save(filepath.Join(a.deployment.dir, revokedFile)))
}
