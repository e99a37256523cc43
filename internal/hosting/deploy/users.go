package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The deployment keeps the list of people, and each API's folder has a copy. Like a revocation, a change to it waits for no rollout.

// Users lists the people. One whose token has been revoked has none.
func (d *Deployment) Users() (users.List, error) {
	people, err := users.Load(filepath.Join(d.dir, users.FileName))
	if err != nil || len(people) == 0 {
		return people, err
	}
	revoked, err := d.revoked()
	for id, prints := range revoked {
		if isAPI(id) {
			people = people.Without(prints)
		}
	}
	return people, err
}

// shareUsers gives every API the list, or none if nobody is on it.
func (d *Deployment) shareUsers() error {
	people, err := d.Users()
	if err != nil {
		return err
	}
	write := people.Save
	if len(people) == 0 {
		write = os.RemoveAll
	}
	for _, folder := range d.apiFolders() {
		err = errors.Join(err, write(filepath.Join(folder, users.FileName)))
	}
	return err
}

// AddUser lists a new person.
func (d *Deployment) AddUser(u users.User) error {
	if err := u.Check(); err != nil {
		return err
	}
	return d.editUsers(func(people users.List) (users.List, error) {
		if i := people.Index(u.Name); i >= 0 {
			return nil, UserError{fmt.Errorf("%s is listed already: renew their token, or remove them first to change their rights", people[i].Name)}
		}
		return append(people, u), d.checkZones(u.Zones)
	})
}

// NeverListed reports whether a token was made for a person, by a command that ended before it had listed it.
func (d *Deployment) NeverListed(token, name string) bool {
	people, err := d.Users()
	revoked, revokedErr := d.revoked()
	hash := users.HashOf(token)
	listed := slices.ContainsFunc(people, func(u users.User) bool { return u.Token == hash })
	dropped := slices.ContainsFunc(d.APIs(), func(id node.ID) bool { return slices.Contains(revoked[id], hash.Print()) })
	return errors.Join(err, revokedErr) == nil && users.MadeFor(token, d.Deployment, name) && !listed && !dropped
}

// UserError is a request about people that cannot be met.
type UserError struct{ error }

func (d *Deployment) checkZones(patterns []string) error {
	p, err := plan.Load(filepath.Join(d.apiFolders()[0], plan.FileName))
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
func (d *Deployment) RemoveUser(name string) error {
	repeated := name != "" && strings.EqualFold(name, d.Removed)
	if people, err := d.Users(); err == nil && repeated && people.Index(name) < 0 {
		return nil
	}
	return d.editUser(name, func(people users.List, i int) users.List { return slices.Delete(people, i, i+1) })
}

// RenewUser gives a person another token.
func (d *Deployment) RenewUser(name string, token users.Hash) error {
	return d.editUser(name, func(people users.List, i int) users.List {
		people[i].Token = token
		return people
	})
}

// RevokeUsers leaves everyone listed, with no token.
func (d *Deployment) RevokeUsers() error {
	if people, err := d.Users(); err != nil || len(people) == 0 {
		return err
	}
	return d.changeUsers(func(people users.List) (users.List, error) {
		for i := range people {
			people[i].Token = users.Hash{}
		}
		return people, nil
	})
}

func (d *Deployment) editUser(name string, edit func(people users.List, i int) users.List) error {
	return d.editUsers(func(people users.List) (users.List, error) {
		i := people.Index(name)
		if i < 0 {
			return nil, UserError{fmt.Errorf("nobody named %q is listed", name)}
		}
		return edit(people, i), nil
	})
}

// editUsers is changeUsers for a deployment that must have an API.
func (d *Deployment) editUsers(edit func(users.List) (users.List, error)) error {
	if len(d.APIs()) == 0 {
		return UserError{errors.New("the deployment has no API")}
	}
	return d.changeUsers(edit)
}

// changeUsers revokes every token that an edit drops, so that no older folder brings it back.
func (d *Deployment) changeUsers(edit func(users.List) (users.List, error)) error {
	return d.change(func(draft *Deployment) error {
		before, err := draft.Users()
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
				draft.revokeToken(dropped, u.Token)
			}
		}
		return errors.Join(draft.revokeAtAPIs(dropped), after.Save(filepath.Join(draft.dir, users.FileName)), draft.shareUsers())
	})
}

func (d *Deployment) revokeAtAPIs(tokens keys.Revoked) error {
	all, err := d.revoked()
	if err != nil || len(tokens) == 0 {
		return err
	}
	all.Join(tokens)
	for _, id := range d.APIs() {
		err = errors.Join(err, d.tellRevoked(d.machineOf(id), &service.Config{Node: id}, all, nil))
	}
	return errors.Join(err, all.Save(filepath.Join(d.dir, revokedFile)))
}
