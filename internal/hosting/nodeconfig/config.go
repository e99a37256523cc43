// Package nodeconfig is the format of a machine's folder: each node's configuration, the list of APIs, and fences.
package nodeconfig

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// Version is the version of the configuration format.
const Version = 1

// StateFolder has a folder for what each of a machine's nodes keeps.
const StateFolder = "/var/lib/epochrelay"

// Socket is where the unit of a machine's process has it take orders.
const Socket = "/run/epochrelay/socket"

// Config is all that one node needs to know. It does not grow with the utility, and holds no
// secret but a device's password.
type Config struct {
	Version int     `json:"version"`
	Node    node.ID `json:"node"`
	Identity
	// Name is a relay's in the grid.
	Name string `json:"name,omitempty"`
	// Plan is the plan's digest, in hex.
	Plan string `json:"plan"`
	// Turn counts the deployment's changes of plan, up to the one that brought Plan.
	Turn int `json:"turn,omitempty"`
	// Moves counts the times that an agent or a relay's node has been given another machine or host.
	Moves uint64 `json:"moves,omitempty"`
	// Machine is the name of the one that the folder was made for.
	Machine string `json:"machine,omitempty"`
	// Listen is host:port.
	Listen string `json:"listen"`
	// DialsFrom names the node's machine, if that has no address and so dials out.
	DialsFrom string `json:"dials_from,omitempty"`
	// Metered says that its machine's link is paid for by the byte.
	Metered bool `json:"metered,omitempty"`
	// Key is the node's key file, and Data the folder for all that it keeps. Relative paths start at the folder
	// that holds the configuration.
	Key   string `json:"key"`
	Data  string `json:"data,omitempty"`
	Peers []Peer `json:"peers"`
	// Also is an agent's own second key, while its key is being changed, and Losses are the deployment's restores. It judges its record by both. An API has Losses too.
	Also   *keys.Public  `json:"also,omitempty"`
	Losses []record.Loss `json:"losses,omitempty"`
	// Endings say when the earlier keys of an agent's zone were revoked or retired.
	Endings []record.Ending `json:"endings,omitempty"`
	// APIs names the file that has the rest of its peers. It is empty once that has been read.
	APIs string `json:"apis,omitempty"`
	// Succession lists the agents of an agent's zone by index, in the order in which they should lead.
	Succession node.Succession `json:"succession,omitempty"`
	// Standbys lists the relays of an agent's zone that have a second node, by index. Paired is set at both nodes of such a relay.
	Standbys []int `json:"standbys,omitempty"`
	Paired   bool  `json:"paired,omitempty"`
	// Retired has the count of moves of each standby that has been removed from an agent's zone. The removal counts as one.
	Retired map[node.ID]uint64 `json:"retired,omitempty"`
	// RecordDays is how long an agent keeps its record of groups; 0 stands for record.DefaultDays.
	RecordDays int `json:"record_days,omitempty"`

	// One of these is set, by role. An operator has none.
	Zone  *plan.Zone  `json:"zone,omitempty"`
	Relay *relay.Spec `json:"relay,omitempty"`
	Site  *site.Spec  `json:"site,omitempty"`
	// Device is the real relay, inverter or switchgear that a deployed node governs.
	Device *gateway.Device `json:"device,omitempty"`
	// API is set for an operator.
	API *inventory.API `json:"api,omitempty"`
	// Machines is set for a deployed operator.
	Machines []Machine `json:"machines,omitempty"`
	// Roster is set for an operator whose plan does not number the nodes by itself.
	Roster *plan.Roster `json:"roster,omitempty"`

	// Dir is the folder that the configuration was read from.
	Dir string `json:"-"`
	// World is where the node runs. Only a test sets it.
	World host.World `json:"-"`
}

// Identity tells a deployment from every other. It outlasts new keys and new plans.
type Identity struct {
	// Deployment is empty in the files of earlier releases, and of the test bed.
	Deployment string `json:"deployment,omitempty"`
	// Upgraded says that an earlier release made the deployment, and so left disks that do not name it.
	Upgraded bool `json:"upgraded,omitempty"`
}

// Machine is one of the inventory's, as an API knows it.
type Machine struct {
	Name    string    `json:"name"`
	Centre  string    `json:"centre,omitempty"`
	Metered bool      `json:"metered,omitempty"`
	Nodes   []node.ID `json:"nodes"`
	// API is the address at which people reach the machine's API, if it has one.
	API string `json:"api,omitempty"`
}

// Peer is a node that this one talks to.
type Peer struct {
	keys.Public
	// Also is a second key that the peer may be using, while its key is being changed.
	Also *keys.Public `json:"also,omitempty"`
	// Address is host:port. A peer that dials out has none, and DialsFrom names its machine.
	Address   string `json:"address,omitempty"`
	DialsFrom string `json:"dials_from,omitempty"`
	// Moves is that of a relay's node. Only an agent is told.
	Moves uint64 `json:"moves,omitempty"`
	// Plan is the peer's digest, if that is not this node's. Only an operator has such peers.
	Plan string `json:"plan,omitempty"`
}

// Zones are those that the node works in. An operator has none.
func (c *Config) Zones() []int {
	switch {
	case c.Site != nil:
		return c.Site.Site.Zones
	case c.Node.Role() == node.RoleOperator:
		return nil
	}
	return []int{c.Node.Zone()}
}

// Nodes lists a plan's agents and relays, zone by zone, and then its sites.
func Nodes(p *plan.Plan) []node.ID {
	var nodes []node.ID
	for _, zone := range p.Zones {
		nodes = append(append(nodes, node.Agents(zone)...), node.Relays(zone)...)
	}
	for i := range p.Sites {
		nodes = append(nodes, node.Site(i))
	}
	return nodes
}

// Configure returns the configuration of one of a plan's nodes, with its key and data beside it.
// The plan needs only the zones that the node deals with. An operator's peers are all agents
// and sites; Admit adds it to theirs.
func Configure(p *plan.Plan, id node.ID, listen string, peer func(node.ID) Peer) *Config {
	c := &Config{Version: Version, Node: id, Plan: p.Digest, Listen: listen, Key: keys.FileName(id)}
	var peers []node.ID
	switch id.Role() {
	case node.RoleAgent:
		c.Zone, c.Data = p.Zones[id.Zone()], id.String()
		peers = append(node.Agents(c.Zone), node.Relays(c.Zone)...)
		for i := range c.Zone.Sites {
			peers = append(peers, node.Site(c.Zone.Sites[i].Index))
		}
	case node.RoleRelay:
		c.Name = p.Zones[id.Zone()].Relays[id.Index()].Name
		c.Relay = new(relay.SpecOf(p.Zones[id.Zone()], id.Index()))
		peers = node.Agents(p.Zones[id.Zone()])
	case node.RoleSite:
		c.Site = new(site.SpecOf(p, id.Index()))
		for _, zone := range c.Site.Site.Zones {
			peers = append(peers, node.Agents(p.Zones[zone])...)
		}
	case node.RoleOperator:
		for _, zone := range p.Zones {
			peers = append(peers, node.Agents(zone)...)
		}
		for i := range p.Sites {
			if len(p.Sites[i].Zones) > 0 {
				peers = append(peers, node.Site(i))
			}
		}
	}
	for _, other := range peers {
		if other != id {
			c.Peers = append(c.Peers, peer(other))
		}
	}
	return c
}

// Admit lets an operator talk to the node, if it is an agent or a site.
func (c *Config) Admit(operator Peer) {
	if role := c.Node.Role(); role == node.RoleAgent || role == node.RoleSite {
		c.Peers = append(c.Peers, operator)
	}
}

// FileName is the name of a node's configuration file.
func FileName(id node.ID) string { return id.String() + ".json" }

// Save writes the configuration.
func (c *Config) Save(path string) error { return files.ReplaceJSON(path, c, c.Mode()) }

// Mode is that of a file which holds the configuration.
func (c *Config) Mode() fs.FileMode {
	if c.Device != nil && c.Device.Password != "" {
		return files.Secret
	}
	return files.Public
}

// Load reads a configuration, and makes its paths usable from the current folder.
func Load(path string) (*Config, error) {
	c := &Config{Dir: filepath.Dir(path)}
	// Another version may have other keys, so its number is the error to give.
	if err := files.ReadJSON(path, c); err != nil && (c.Version == 0 || c.Version == Version) {
		return nil, err
	}
	if err := cmp.Or(c.validate(), c.JoinAPIs(c.Dir)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c.Key, c.Data = c.Path(c.Key), c.Path(c.Data)
	return c, nil
}

// KeepIn sets Data to the folder that was given, or else the configuration's, or else the usual one.
func (c *Config) KeepIn(given string) {
	c.Data = cmp.Or(given, c.Data, filepath.Join(StateFolder, c.Node.String()))
}

// Path makes a path in the configuration usable from the current folder.
func (c *Config) Path(file string) string {
	if file == "" || filepath.IsAbs(file) {
		return file
	}
	return filepath.Join(c.Dir, file)
}

func (c *Config) validate() error {
	switch role := c.Node.Role(); {
	case c.Version != Version:
		return fmt.Errorf("version is %d, and this build reads %d", c.Version, Version)
	case c.RecordDays < 0:
		return errors.New("record_days is negative")
	case c.Node == 0 || c.Key == "" || c.Listen == "":
		return errors.New("node, key and listen are all needed")
	case role == node.RoleAgent && (c.Zone == nil || c.Data == "" || c.Zone.Index != c.Node.Zone() || c.Node.Index() >= c.Zone.Agents):
		return fmt.Errorf("%s needs data, and a zone of which it is an agent", c.Node)
	case role == node.RoleAgent && !c.Succession.Fits(c.Zone.Agents):
		return fmt.Errorf("%s: succession must list each number from 0 to %d once", c.Node, c.Zone.Agents-1)
	case role == node.RoleRelay && (c.Relay == nil || c.Relay.Agents < 1 || c.Relay.Default == plan.Inactive):
		return fmt.Errorf("%s needs relay, with its agents and default", c.Node)
	case role == node.RoleOperator && c.API == nil:
		return fmt.Errorf("%s needs api", c.Node)
	case role == node.RoleSite && (c.Site == nil || c.Site.Site.Index != c.Node.Index() || len(c.Site.Agents) != len(c.Site.Site.Zones)):
		return fmt.Errorf("%s needs its own site, with a count of agents for each zone", c.Node)
	}
	return c.validateStandbys()
}
