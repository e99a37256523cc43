package feeder

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
)

// plainEvery is how often a relay has no watchdog.
const plainEvery = 8

// equip gives a grid real devices, before it is planned. Relays whose gateway it does not
// give get a watchdog, but for every eighth. Batteries cannot be limited over SunSpec.
func equip(g *grid.Grid) {
	for i := range g.Relays {
		switch relay := &g.Relays[i]; {
		case relay.Gateway != "":
		case i%plainEvery == plainEvery-1:
			relay.Gateway = grid.Plain
		default:
			relay.Gateway = grid.Watchdog
		}
	}
	for i := range g.Sites {
		if g.Sites[i].Kind == grid.Battery {
			g.Sites[i].Control = string(plan.Nameplate)
		}
	}
}

// attach starts a member's emulator, if it has one, and lists it in the inventory.
func (y *yard) attach(m *member) (err error) {
	var device gateway.Device
	listen := func(serve func(io.ReadWriter) error) string {
		if m.port, err = emulate.Listen("127.0.0.1:0", serve); err != nil {
			return ""
		}
		return m.port.Address()
	}
	switch m.id.Role() {
	case node.RoleRelay:
		planned := &y.plan.Zones[m.id.Zone()].Relays[m.id.Index()]
		m.elements, m.top = y.world.addRelay(m.id, planned), planned.Default()
		m.relay = emulate.NewRelay(emulate.RelaySpec{Groups: m.top, Default: m.top, Watchdog: planned.Gateway == grid.Watchdog, Elements: m.elements})
		if m.id.Index()%2 == m.id.Zone()%2 {
			device = m.relay.Device(gateway.MMS, listen(m.relay.ServeMMS))
		} else {
			device = m.relay.Device(gateway.Modbus, listen(m.relay.ServeModbus))
		}
	case node.RoleSite:
		site := &y.plan.Sites[m.id.Index()]
		m.source = &source{world: y.world, id: m.id}
		y.world.enter(func() { y.world.Signal(equipment.Signal{Node: m.id, At: y.world.now, Kind: equipment.Started}) })
		if site.Transfer {
			return nil
		}
		changed := func(s emulate.InverterState) { y.world.enter(func() { m.source.limited(levelOf(site, s.Limit)) }) }
		m.inverter = emulate.NewInverter(emulate.InverterSpec{Changed: changed})
		changed(m.inverter.State())
		device = m.inverter.Device(listen(m.inverter.ServeModbus))
	default:
		return nil
	}
	name := m.id.String()
	y.inventory.Devices = append(y.inventory.Devices, inventory.Device{Node: name, Profile: name, Address: device.Address})
	y.inventory.Profiles[name] = device
	return err
}

// loopbackHost stands for a machine. Runs that share a computer will not draw the same one.
func loopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// newInventory has a machine for each of a zone's agents, and one for the gateways.
func newInventory(p *plan.Plan) *inventory.Inventory {
	inv := &inventory.Inventory{Version: 1, Profiles: map[string]gateway.Device{}}
	for _, zone := range p.Zones {
		for i := len(inv.Machines); i < zone.Agents; i++ {
			inv.Machines = append(inv.Machines, inventory.Machine{Name: fmt.Sprint("agents-", i), Host: loopbackHost(), Runs: []string{inventory.Agents}})
		}
	}
	inv.Machines = append(inv.Machines, inventory.Machine{Name: "field", Host: loopbackHost(), Runs: []string{inventory.Field}})
	return inv
}

func (y *yard) inventoryFile() string { return filepath.Join(y.scratch, "inventory.toml") }

// deploy does what the deploy command does, from the same kind of file.
func (y *yard) deploy() error {
	text, err := toml.Marshal(y.inventory)
	if err != nil {
		return err
	}
	file := y.inventoryFile()
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return err
	}
	inv, err := inventory.Read(file)
	if err != nil {
		return err
	}
	layout, err := deploy.Lay(y.plan, inv)
	if err == nil {
		y.deployment, err = layout.Write(filepath.Join(y.scratch, "deployment"))
	}
	return err
}
