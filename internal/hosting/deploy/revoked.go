package deploy

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// revokedFile lists every key and token that was revoked or retired. It is apart from the keys, so that it outlives their being put back.
const revokedFile = "revoked"

// ErrRevoked says that the deployment holds a key that it has given up.
var ErrRevoked = errors.New("it is an older copy, so put the newest back, or replace those keys with epochrelay keys revoke")

func (d *Deployment) revokedFileOf(machine string, id node.ID) string {
	return filepath.Join(d.Folder(machine), keys.RevokedFileName(id))
}

// revoked reads the deployment's list, with whatever more its copy and the machines' folders know.
func (d *Deployment) revoked() (keys.Revoked, error) {
	all, err := keys.LoadRevoked(filepath.Join(d.dir, revokedFile))
	kept, keptErr := keys.LoadRevoked(filepath.Join(d.dir, keptRevoked))
	all.Join(kept)
	err = errors.Join(err, keptErr)
	for machine, nodes := range d.Machines {
		lists, failures := make([]keys.Revoked, len(nodes)), make([]error, len(nodes))
		_ = files.SideBySide(len(nodes), func(i int) error {
			lists[i], failures[i] = keys.LoadRevoked(d.revokedFileOf(machine, nodes[i]))
			return nil // a damaged list hides no other
		})
		for _, own := range lists {
			all.Join(own)
		}
		err = errors.Join(err, errors.Join(failures...))
	}
	return all, err
}

// giveUp deletes some nodes' keys in some states, and lists them as revoked.
func (d *Deployment) giveUp(nodes []node.ID, states ...string) error {
	ended := keys.Revoked{}
	for _, id := range nodes {
		for _, state := range states {
			if key, err := d.public(state, id); err == nil {
				ended.Add(key)
			}
			if err := os.RemoveAll(d.key(state, id)); err != nil {
				return err
			}
		}
	}
	return d.listRevoked(ended)
}

// listRevoked adds keys that end now to the list. One that was there already keeps its time, or its lack of one.
func (d *Deployment) listRevoked(ended keys.Revoked) error {
	all, err := d.revoked()
	if err != nil {
		return err
	}
	d.noteEndings(all, time.Time{})
	all.Join(ended)
	d.noteEndings(all, time.Now().UTC().Truncate(time.Second))
	if len(all) == 0 {
		return nil
	}
	return all.Save(filepath.Join(d.dir, revokedFile))
}

// noteEndings gives an ending to each of the agents' revoked keys that has none. The zero time says that nobody knows when that was.
func (d *Deployment) noteEndings(all keys.Revoked, at time.Time) {
	endings := map[int][]record.Ending{}
	maps.Copy(endings, d.Endings)
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if id.Role() != node.RoleAgent {
			continue
		}
		dated := endings[id.Zone()]
		undated := slices.DeleteFunc(slices.Clone(all[id]), func(p keys.Print) bool {
			return slices.ContainsFunc(dated, func(e record.Ending) bool { return slices.Contains(e.Keys, p) })
		})
		if len(undated) > 0 {
			endings[id.Zone()] = append(slices.Clip(dated), record.Ending{Keys: undated, At: at})
			d.Endings = endings
		}
	}
}

// revokeIssued lists every key that the machines' folders have for some nodes. The deployment may have lost those.
func (d *Deployment) revokeIssued(nodes []node.ID) error {
	configs, _, err := d.installed()
	if err != nil {
		return err
	}
	ended, chosen := keys.Revoked{}, map[node.ID]bool{}
	for _, id := range nodes {
		chosen[id] = true
	}
	if slices.ContainsFunc(nodes, isAPI) {
		d.Access().revokeTokens(ended)
	}
	for _, c := range configs {
		for _, peer := range c.Peers {
			if chosen[peer.ID] {
				ended.Add(peer.Public)
			}
			if chosen[peer.ID] && peer.Also != nil {
				ended.Add(*peer.Also)
			}
		}
	}
	return d.listRevoked(ended)
}

// tellRevoked adds to a node's list its own and its peers' revoked keys, and those of nodes that are gone.
func (d *Deployment) tellRevoked(machine string, c *nodeconfig.Config, all, gone keys.Revoked) error {
	own, err := keys.LoadRevoked(d.revokedFileOf(machine, c.Node))
	if err != nil {
		return err
	}
	own.Join(gone)
	own.Join(keys.Revoked{c.Node: all[c.Node]})
	for _, peer := range c.Peers {
		own.Join(keys.Revoked{peer.ID: all[peer.ID]})
	}
	if len(own) == 0 {
		return nil
	}
	return own.Save(d.revokedFileOf(machine, c.Node))
}

// refuseRevoked names every node of which the deployment is about to issue a revoked key.
func (d *Deployment) refuseRevoked(public keys.Directory, also map[node.ID]*keys.Public, all keys.Revoked) error {
	stale := slices.DeleteFunc(d.nodes(), func(id node.ID) bool { return !all.Has(public[id]) && (also[id] == nil || !all.Has(*also[id])) })
	if len(stale) > 0 {
		return fmt.Errorf("its folder %s has revoked or retired keys of %s: %w", inUse, Spaced(stale), ErrRevoked)
	}
	return nil
}

// Spaced lists nodes as a command takes them.
func Spaced(nodes []node.ID) string { return strings.Trim(fmt.Sprint(nodes), "[]") }
