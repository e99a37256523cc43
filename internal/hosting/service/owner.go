package service

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (a *Agent) owner() durable.Owner {
	a.node.keys.Lock()
	defer a.node.keys.Unlock()
	return a.ownerByKeys()
}

// relabel follows a reload, which can bring an identity. The loop does not wait for one that is under way.
func (a *Agent) relabel() {
	if a.node.keys.TryLock() {
		defer a.node.keys.Unlock()
		a.machine.Relabel(a.ownerByKeys().Label)
	}
}

func (a *Agent) ownerByKeys() durable.Owner {
	owner := ownerOf(a.node.Config, a.node.keys.deployment)
	owner.Key, owner.Moves = KeyLabel(a.node.keys.public), a.node.keys.moves
	return owner
}

func ownerOf(c *nodeconfig.Config, deployment string) durable.Owner {
	return durable.Owner{Label: durable.Label{Deployment: deployment, Feeder: c.Zone.Name}, Upgraded: c.Upgraded}
}

// KeyLabel is how an agent's stored state names its key.
func KeyLabel(key keys.Public) string { return string(key.Exchange[:]) }

// claim makes the data folder this agent's, and returns the stored blob unless that was a stranger's.
func (a *Agent) claim(stored []byte) ([]byte, error) {
	c := a.node.Config
	known, err := a.readMembers()
	hasRecord, recordErr := files.Exists(filepath.Join(c.Data, record.Folder))
	hasForeign, foreignErr := a.store.HasForeign()
	if err := cmp.Or(err, recordErr, foreignErr); err != nil {
		return nil, err
	}
	// The state's own label decides. Without one, the list of members says whose the folder is.
	label, used := known.Label, len(known.Names) > 0 || hasRecord
	if len(stored) > 0 {
		own, err := durable.LabelOf(stored)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Data, err)
		}
		if used = true; own != (durable.Label{}) || !a.owner().Disowns(label) {
			label = own
		}
	}
	if used && a.owner().Disowns(label) {
		a.foreign.Store(true)
		a.strangersRecord.Store(true)
		a.owe(func() error { return a.setAside(stored, label, record.Folder, record.MembersFile) })
		return nil, nil
	}
	a.unproven.Store(len(stored) > 0 && label.Deployment == "")
	a.owe(a.keepRecords)
	a.foreign.Store(hasForeign)
	return stored, claimNumbers(c, known)
}

// readMembers takes a list that is damaged for one that is missing, and raises the alarm.
func (a *Agent) readMembers() (known record.Members, err error) {
	c := a.node.Config
	err = files.Patiently(func() (err error) {
		known, err = record.ReadMembers(c.Data)
		return err
	})
	if err == nil || errors.Is(err, files.ErrUnread) {
		return known, err
	}
	slog.Error("the list of members is damaged, so it is written anew", "node", c.Node, "error", err)
	path := filepath.Join(c.Data, record.MembersFile)
	if !a.store.Damaged() { // what a slot held is worth more
		content, _ := os.ReadFile(path)
		a.store.KeepDamaged(content)
	}
	return record.Members{}, files.KeepUnreadable(path, err)
}

// owe does work that must come before any write. If it fails the agent still starts, and each write tries it again.
func (a *Agent) owe(work func() error) {
	a.owed = work
	if err := a.settle(); err != nil {
		slog.Error("the data folder cannot be used yet", "node", a.node.Config.Node, "error", err)
	}
}

func (a *Agent) settle() (err error) {
	if a.owed != nil {
		err = a.owed()
	}
	if err == nil {
		a.owed = nil
	}
	return err
}

func (a *Agent) setAside(stored []byte, whose durable.Label, names ...string) error {
	c := a.node.Config
	if err := a.store.SetAside(stored, names...); err != nil {
		return fmt.Errorf("%s is another deployment's or feeder's, and cannot be set aside: %w", c.Data, err)
	}
	if err := a.keepRecords(); err != nil {
		return err
	}
	slog.Error("the data folder is another deployment's or feeder's, so its content is set aside", "node", c.Node, "folder", c.Data,
		"deployment", whose.Deployment, "feeder", whose.Feeder)
	a.foreign.Store(true)
	a.strangersRecord.Store(false)
	return claimNumbers(c, record.Members{})
}

// keepRecords takes every record out of the folder that the alarm has people remove. Earlier releases left them there.
func (a *Agent) keepRecords() error {
	data := a.node.Config.Data
	if err := a.store.Rescue(record.Folder, record.EarlierFolder); err != nil {
		return fmt.Errorf("%s: an earlier deployment's record cannot be moved to %s: %w", data, record.EarlierFolder, err)
	}
	a.keepsEarlier.Store(record.KeepsEarlier(data))
	return nil
}

// watchOwner sets aside a state with no label, if the other agents show that it is a stranger's.
func (a *Agent) watchOwner(stored []byte) {
	a.node.Observe(func(event node.Event) {
		switch event.(type) {
		case node.Recovered:
			a.unproven.Store(false)
			a.node.Go(a.adoptLeftovers)
		case node.Disowned:
			// The list of members is this agent's own by now, and says nothing of that record.
			a.beforeWriting("the stored state cannot be set aside", func() error { return a.setAside(stored, durable.Label{}, record.Folder) })
		}
	})
}
