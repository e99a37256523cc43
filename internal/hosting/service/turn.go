package service

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// turnsFile, in a node's data folder, has the newest plan that it has run. A machine's folder may be replaced by an older one, and this is not.
// Nodes may share a data folder, and change plan one by one.
func turnsFile(id node.ID) string { return "plans-" + id.String() + ".json" }

// sharedTurnsFile is read by a node that has yet to write its own.
const sharedTurnsFile = "plans.json"

// turns goes by deployment, since two may share a data folder too.
type turns struct {
	Version int             `json:"version"`
	Newest  map[string]turn `json:"newest"`
}

type turn struct {
	Turn int    `json:"turn"`
	Plan string `json:"plan"`
	// Inherited is the plan that an earlier release left. A backup from then does not name its deployment.
	Inherited string `json:"inherited,omitempty"`
	// Restored is when an API's deployment had last been restored.
	Restored time.Time `json:"restored,omitzero"`
}

// restoredAt is when an API's deployment was last restored, and zero for any other node. An API chooses no group, so it
// goes back with a restore. Nothing else could check the steps of a change that has to be taken again.
func restoredAt(c *nodeconfig.Config) time.Time {
	if c.Node.Role() != node.RoleOperator || len(c.Losses) == 0 {
		return time.Time{}
	}
	return c.Losses[len(c.Losses)-1].To
}

// readTurns returns what it can read of a node's list, and the file that it is in.
func readTurns(c *nodeconfig.Config) (known turns, path string, err error) {
	if c.Data == "" {
		return known, "", nil
	}
	path = filepath.Join(c.Data, turnsFile(c.Node))
	if err = files.ReadStoredJSON(path, &known); errors.Is(err, fs.ErrNotExist) {
		path = filepath.Join(c.Data, sharedTurnsFile)
		err = files.ReadStoredJSON(path, &known)
	}
	if files.Release(path); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return known, path, err
}

// admit refuses a plan that the node has been taken from. Its relays hold the newer one's groups, under the same numbers.
func (t turns) admit(c *nodeconfig.Config, path string) error {
	for deployment, newest := range t.Newest {
		ours := deployment == c.Deployment || (c.Deployment == "" || c.Upgraded) && c.Plan == newest.Inherited
		older := c.Turn < newest.Turn && c.Plan != newest.Plan
		if ours && older && !restoredAt(c).After(newest.Restored) {
			return fmt.Errorf("%s has since been given plan %s, as %s says, so its folder is an older one: copy the newest, or install afresh", c.Node, newest.Plan, path)
		}
	}
	return nil
}

// claimTurn fails an agent's start while its list is unread. Any other node goes on without.
func (n *Node) claimTurn() error {
	c := n.Config
	if c.Node.Role() == node.RoleAgent {
		return files.Patiently(func() error { return claimTurn(c) })
	}
	err := claimTurn(c)
	if !errors.Is(err, files.ErrUnread) {
		return err
	}
	n.NoteUnread(err, func() error { return claimTurn(c) })
	return nil
}

// claimTurn notes a node's plan, if that is admitted. A list that is damaged, or cannot be written, is no error.
func claimTurn(c *nodeconfig.Config) error {
	if c.Data == "" {
		return nil
	}
	known, path, err := readTurns(c)
	if errors.Is(err, files.ErrUnread) {
		return err
	}
	if err := cmp.Or(known.admit(c, path), files.KeepUnreadable(path, err)); err != nil {
		return err
	}
	if newest, has := known.Newest[c.Deployment]; c.Turn > newest.Turn || c.Upgraded && !has || restoredAt(c).After(newest.Restored) {
		if known.Version = nodeconfig.Version; known.Newest == nil {
			known.Newest = map[string]turn{}
		}
		if newest.Turn, newest.Plan, newest.Restored = c.Turn, c.Plan, restoredAt(c); c.Turn == 0 {
			newest.Inherited = c.Plan
		}
		known.Newest[c.Deployment] = newest
		err = errors.Join(err, os.MkdirAll(c.Data, 0o700), files.ReplaceJSON(filepath.Join(c.Data, turnsFile(c.Node)), known, files.Public))
	}
	if err != nil {
		slog.Error("the list of plans that this node has run cannot be read or kept", "node", c.Node, "error", err)
	}
	return nil
}
