// Package inventory reads the file that lists a utility's machines, and places nodes on them.
package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/roles"
)

const (
	version = 1
	// The default ports lie below those that systems hand out to clients.
	defaultFirstPort, defaultLastPort = 7000, 16383
)

// What a machine can take of the nodes that no machine names.
const (
	Agents = "agents"
	// Field is relays and sites.
	Field = "field"
)

// Processes says what gets a process, and with it a port. It is empty if the file leaves it out, which placing takes for PerNode.
type Processes string

// The layouts of a machine.
const (
	PerMachine Processes = "machine"
	PerNode    Processes = "node"
)

// Inventory is a checked inventory file. Each machine has every setting filled in.
type Inventory struct {
	// Version is that of the format, which is 1.
	Version int `toml:"version" json:"version"`
	// Sockets holds the defaults for all machines.
	Sockets
	// Processes is "machine" for a process and a port for each machine, or "node" for each node.
	// By default a new deployment gets "machine", and an existing one keeps what it has.
	Processes Processes `toml:"processes,omitempty" json:"-"`
	// RecordDays is how many days of record the agents keep. A reload takes it.
	// Without it, each keeps the number that it has, which is 550 at first.
	RecordDays int `toml:"record_days,omitempty" json:"-"`
	// Machines lists the computers.
	Machines []Machine `toml:"machine" json:"machines"`
	// Profiles has a table for each kind of device, under a name of your choice.
	Profiles map[string]gateway.Device `toml:"profile" json:"-"`
	// Devices lists the relays, inverters and switchgear.
	Devices []Device `toml:"device" json:"-"`
	// Registers lists CSV files with more devices.
	Registers []Register `toml:"register,omitempty" json:"-"`
	// APIs lists where the API is served. All of them work at once, and a deployment may have none.
	APIs []*API `toml:"api,omitempty" json:"-"`
	// SignOn lets people use the APIs with their company's accounts.
	SignOn *roles.SignOn `toml:"sign_on,omitempty" json:"-"`
}

// Device is one real relay, inverter or switchgear.
type Device struct {
	// Node is the grid's name for the relay, site, transfer or island, or else the name of its node.
	Node string `toml:"node"`
	// Profile names its kind.
	Profile string `toml:"profile"`
	// Address is its host and port, with a colon between.
	Address string `toml:"address"`
	// Unit replaces the profile's Modbus unit ID.
	Unit *int `toml:"unit,omitempty"`
	// IED replaces each {ied} in the profile's points.
	IED string `toml:"ied,omitempty"`
	// Source is its file and line, if it comes from a register.
	Source string `toml:"-"`
}

// Sockets says where a machine's nodes listen.
type Sockets struct {
	// Listen is the IP address to bind. The default is that of `host`, or 0.0.0.0 for a machine that dials out.
	// Give such a machine "::" if the agents have IPv6 addresses.
	Listen string `toml:"listen" json:"listen,omitempty"`
	// FirstPort and LastPort bound the UDP ports, by default 7000 to 16383. The first is kept for an API.
	// The other nodes share the second, or take one each if they have a process each.
	FirstPort int `toml:"first_port" json:"first_port"`
	LastPort  int `toml:"last_port" json:"last_port"`
}

// Machine is one computer.
type Machine struct {
	// Name is what the machine and its folder are called, in letters, digits and `. - _`. The default is Host.
	Name string `toml:"name" json:"name"`
	// Host is the name or IP address at which the others reach it. A machine with none dials out.
	Host string `toml:"host" json:"host"`
	Sockets
	// Centre names what it may be lost with, such as its building. Without one it fails alone.
	Centre string `toml:"centre,omitempty" json:"centre,omitempty"`
	// Standby names the machine that takes over its relays if it fails. Each of them gets a second node there, such as `r12.7b`.
	Standby string `toml:"standby,omitempty" json:"-"`
	// Metered says that its link is paid for by the byte.
	Metered bool `toml:"metered,omitempty" json:"-"`
	// Nodes are names or patterns, such as "a3.0" or "r3.*", of nodes that belong here.
	Nodes []string `toml:"nodes" json:"nodes,omitempty"`
	// Runs says what it takes of the other nodes: "agents", or "field" for relays and sites.
	// The default is both kinds, or neither if it has Nodes.
	Runs []string `toml:"runs" json:"runs,omitempty"`
}

// Read reads and checks an inventory file.
func Read(file string) (*Inventory, error) {
	text, err := files.ReadText(file)
	if err != nil {
		return nil, err
	}
	inv, err := decode(file, text)
	if err != nil {
		return nil, err
	}
	if err := inv.complete(); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return inv, inv.readRegisters(file)
}

func (inv *Inventory) complete() error {
	if inv.Version != version {
		return fmt.Errorf("version must be %d", version)
	}
	if inv.RecordDays < 0 {
		return errors.New("record_days is negative")
	}
	if !slices.Contains([]Processes{"", PerMachine, PerNode}, inv.Processes) {
		return fmt.Errorf("processes is %q; it may be %q or %q", inv.Processes, PerMachine, PerNode)
	}
	if len(inv.Machines) == 0 {
		return errors.New("there is no [[machine]]")
	}
	for i := range inv.Machines {
		m := &inv.Machines[i]
		m.Name, m.Listen = cmp.Or(m.Name, m.Host), cmp.Or(m.Listen, inv.Listen)
		m.FirstPort, m.LastPort = cmp.Or(m.FirstPort, inv.FirstPort, defaultFirstPort), cmp.Or(m.LastPort, inv.LastPort, defaultLastPort)
		if m.Runs == nil && len(m.Nodes) == 0 {
			m.Runs = m.mayRun()
		}
		if err := m.validate(inv.Machines[:i]); err != nil {
			return fmt.Errorf("machine %d (%s): %w", i+1, m.Name, err)
		}
	}
	return cmp.Or(inv.checkStandbys(), inv.completeAPIs())
}

// DialsOut reports whether the machine has no address at which others can reach it, as behind NAT.
func (m *Machine) DialsOut() bool { return m.Host == "" }

// DialsFrom is the machine's name if it dials out, and is otherwise empty.
//
// After you rename a machine that dials out, or give or take away its `host`, its nodes are silent until it and its peers have
// their new folders. With a process for each node, restart them after that, and after a change of `metered`.
//
//reference:deployment Cellular links
func (m *Machine) DialsFrom() string {
	if m.DialsOut() {
		return m.Name
	}
	return ""
}

func (m *Machine) mayRun() []string {
	if m.DialsOut() {
		return []string{Field}
	}
	return []string{Agents, Field}
}

// isPlain reports whether a name can be a folder's, or a host's.
func isPlain(name string) bool {
	const nameLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	return name != "" && len(name) <= 200 && strings.Trim(name, nameLetters) == "" && name[0] != '.' && name[0] != '-'
}

func (m *Machine) validate(earlier []Machine) error {
	isIP := func(text string) bool { _, err := netip.ParseAddr(text); return err == nil }
	linkLocal := func(text string) bool { ip, _ := netip.ParseAddr(text); return ip.Is6() && ip.IsLinkLocalUnicast() }
	switch {
	case linkLocal(m.Host) || linkLocal(m.Listen):
		return errors.New("a link-local IPv6 address needs an interface, which differs between machines; give a routed address")
	case m.Name == "":
		return errors.New("it needs a host, or only a name if it dials out")
	case m.DialsOut() && slices.Contains(m.Runs, Agents):
		return errors.New("it needs a host, since it runs agents")
	case !m.DialsOut() && !isPlain(m.Host) && !isIP(m.Host):
		return errors.New("host must be a host name or an IP address, with no port")
	case !isPlain(m.Name):
		return errors.New("name may hold only letters, digits, '.', '-' and '_', and must not start with '.' or '-'")
	case m.Listen != "" && !isIP(m.Listen):
		return errors.New("listen must be an IP address, with no port")
	case m.FirstPort < 1 || m.LastPort <= m.FirstPort || m.LastPort > lastPort:
		return fmt.Errorf("first_port %d and last_port %d must rise, within 1 to 65535", m.FirstPort, m.LastPort)
	}
	for _, kind := range m.Runs {
		if kind != Agents && kind != Field {
			return fmt.Errorf("runs has %q; it may hold %q and %q", kind, Agents, Field)
		}
	}
	for _, pattern := range m.Nodes {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("nodes has %q: %w", pattern, err)
		}
	}
	for i := range earlier {
		switch other := &earlier[i]; {
		case other.Name == m.Name:
			return errors.New("an earlier machine has that name")
		case other.Centre != m.Centre && strings.EqualFold(strings.TrimSpace(other.Centre), strings.TrimSpace(m.Centre)):
			return fmt.Errorf("centre is %q, and that of %s is %q: spell them alike, or name them apart", m.Centre, other.Name, other.Centre)
		case !m.DialsOut() && other.Host == m.Host && other.FirstPort <= m.LastPort && m.FirstPort <= other.LastPort:
			return fmt.Errorf("it shares its host and ports with %s", other.Name)
		}
	}
	return nil
}

// Find returns the index of the machine with a name.
func (inv *Inventory) Find(name string) (int, error) {
	if i := slices.IndexFunc(inv.Machines, func(m Machine) bool { return m.Name == name }); i >= 0 {
		return i, nil
	}
	return 0, fmt.Errorf("the inventory has no machine %q; its first is %q", name, inv.Machines[0].Name)
}
