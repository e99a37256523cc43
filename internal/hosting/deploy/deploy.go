// Package deploy turns a plan and an inventory into a folder for each machine, and changes
// the keys in those folders.
package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Where a machine keeps its folder, and its agents their state.
const (
	configFolder = "/etc/epochrelay"
	stateFolder  = "/var/lib/epochrelay"
)

const (
	machinesFolder = "machines"
	manifestFile   = "deployment.json"
	version        = 1
)

// Deployment is the folder that holds every machine's folder and every node's key.
type Deployment struct {
	Version int `json:"version"`
	// Plan is the plan's digest.
	Plan string `json:"plan"`
	// Machines lists the nodes of each machine that has any.
	Machines map[string][]node.ID `json:"machines"`
	// Rollout is set while the plan is being changed.
	Rollout *Rollout `json:"rollout,omitempty"`

	dir string
}

// Open reads a deployment.
func Open(dir string) (*Deployment, error) {
	file := filepath.Join(dir, manifestFile)
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s holds no deployment: %w", dir, err)
	}
	d := &Deployment{dir: dir}
	if err := json.Unmarshal(text, d); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if d.Version != version {
		return nil, fmt.Errorf("%s: version is %d, and this build reads %d", file, d.Version, version)
	}
	return d, nil
}

// Folder is a machine's folder.
func (d *Deployment) Folder(machine string) string {
	return filepath.Join(d.dir, machinesFolder, machine)
}

// ConfigFile is the configuration of one of a machine's nodes.
func (d *Deployment) ConfigFile(machine string, id node.ID) string {
	return filepath.Join(d.Folder(machine), service.FileName(id))
}

// Layout is every node's machine and configuration, as yet without keys.
type Layout struct {
	digest   string
	machines map[string][]*service.Config
	api      *apiLayout
}

// Lay places a plan's nodes on an inventory's machines. Its errors are the inventory's.
func Lay(p *plan.Plan, inv *inventory.Inventory) (*Layout, error) {
	devices, err := devicesOf(p, inv)
	if err != nil {
		return nil, err
	}
	// A site goes with its first zone. One that moves no zone's currents needs no node.
	byZone := make([][]node.ID, len(p.Zones))
	for _, id := range service.Nodes(p) {
		if id.Role() != node.RoleSite {
			byZone[id.Zone()] = append(byZone[id.Zone()], id)
		} else if zones := p.Sites[id.Index()].Zones; len(zones) > 0 {
			byZone[zones[0]] = append(byZone[zones[0]], id)
		}
	}
	placement, err := inv.Place(byZone)
	if err != nil {
		return nil, err
	}
	peer := func(id node.ID) (peer service.Peer) {
		peer.ID, peer.Address = id, inv.Machines[placement[id].Machine].Address(placement[id].Port)
		return peer
	}
	layout := &Layout{digest: p.Digest, machines: map[string][]*service.Config{}}
	for _, id := range slices.Concat(byZone...) {
		if id.Role() == node.RoleRelay && devices[id] == nil {
			continue // a fuse
		}
		machine := &inv.Machines[placement[id].Machine]
		c := service.Configure(p, id, machine.ListenAddress(placement[id].Port), peer)
		if c.Device = devices[id]; c.Data != "" {
			// Apart from the machine's folder, so that copying a new one cannot remove it.
			c.Data = path.Join(stateFolder, c.Data)
		}
		c.Peers = slices.DeleteFunc(c.Peers, func(p service.Peer) bool { return p.ID.Role() == node.RoleRelay && devices[p.ID] == nil })
		layout.machines[machine.Name] = append(layout.machines[machine.Name], c)
	}
	layout.addAPI(p, inv, peer)
	return layout, nil
}

// ErrOccupied says that a folder holds something other than a deployment.
var ErrOccupied = errors.New("it is not empty, and holds no deployment")

// ErrOtherPlan keeps two plans' settings from meeting on one feeder with no proof.
var ErrOtherPlan = errors.New("it holds another plan: change that with epochrelay rollout, or deploy into a new folder and install afresh")

// Write makes a deployment, or brings one up to date. Nodes keep the keys that they have.
func (l *Layout) Write(dir string) (*Deployment, error) {
	if l.api != nil && l.api.grid == nil {
		return nil, ErrNoGrid
	}
	before, err := Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		if entries, _ := os.ReadDir(dir); len(entries) > 0 {
			return nil, fmt.Errorf("%s: %w", dir, ErrOccupied)
		}
		before, err = &Deployment{}, os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	if err := before.Idle(); err != nil {
		return nil, err
	}
	if before.Plan != "" && before.Plan != l.digest {
		return nil, fmt.Errorf("%s: %w", dir, ErrOtherPlan)
	}
	d := &Deployment{Version: version, Plan: l.digest, Machines: map[string][]node.ID{}, dir: dir}
	for machine, configs := range l.machines {
		for _, c := range configs {
			d.Machines[machine] = append(d.Machines[machine], c.Node)
		}
	}
	// The manifest names what is on disk at every step, so an interrupted run can be repeated.
	if err := d.evict(before); err != nil {
		return nil, err
	}
	if err := files.ReplaceJSON(filepath.Join(dir, manifestFile), d, files.Public); err != nil {
		return nil, err
	}
	for machine, nodes := range d.Machines {
		if err := writeUnits(d.Folder(machine), nodes); err != nil {
			return nil, err
		}
	}
	if err := l.api.furnish(d); err != nil {
		return nil, err
	}
	return d, d.issue(l.machines)
}

// evict removes the files of nodes that have left their machines.
func (d *Deployment) evict(before *Deployment) error {
	for machine, nodes := range before.Machines {
		var gone []string
		for _, id := range nodes {
			if !slices.Contains(d.Machines[machine], id) {
				gone = append(gone, d.ConfigFile(machine, id), keyFile(d.Folder(machine), id))
				if id.Role() == node.RoleOperator {
					for _, name := range api.Files() {
						gone = append(gone, filepath.Join(d.Folder(machine), name))
					}
				}
			}
		}
		if d.Machines[machine] == nil {
			gone = append(gone, filepath.Join(d.Folder(machine), unitsFolder))
		}
		for _, file := range gone {
			if err := os.RemoveAll(file); err != nil {
				return err
			}
		}
		_ = os.Remove(d.Folder(machine)) // only if nothing is left in it
	}
	return nil
}
