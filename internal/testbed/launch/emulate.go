package launch

import (
	"net/netip"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// Protocols lists those by which a relay can be reached.
func Protocols() []gateway.Protocol {
	return []gateway.Protocol{gateway.MMS, gateway.Modbus, gateway.DNP3}
}

// polled covers an inverter's poll, and its time to obey.
const polled = 150 * time.Millisecond

// front is a device's network port.
type front struct {
	port
	// report is nil for a device that is polled.
	report  func()
	dropped bool
}

type port interface {
	Device() gateway.Device
	Drop(time.Duration)
	Close()
}

// emulate puts a protocol in front of each of the station's devices, if the run asks for that.
// SunSpec cannot limit a battery or a machine, so those keep their modelled devices.
//
// With `--devices`, nodes reach emulators through the deployed code: relays and switchgear by the protocols listed, in turn,
// and solar and wind inverters by SunSpec. Without it, a node's commands reach the same device by a pipe.
//
//reference:testbed Real processes
func (s *station) emulate() error {
	protocols, t := s.launcher.Devices, s.launcher.Timeline
	if len(protocols) == 0 || s.starter == nil {
		return nil
	}
	for id, m := range s.members {
		if id.Role() != node.RoleRelay {
			continue
		}
		access := func(use func(*model.Relay)) { s.call(func() { s.world.Use(id, use) }) }
		relay, err := emulate.ServeRelay(protocols[(id.Zone()+id.Index())%len(protocols)], s.deviceAddress(id), access)
		if err != nil {
			return err
		}
		m.front = &front{port: relay, report: relay.Report}
	}
	for i, index := range s.Part.Sites {
		site, id := &s.Sites[i], node.Site(s.Sites[i].Index)
		if own := &s.Part.Grid.Sites[index]; own.Kind == grid.Battery || own.Rotating() || t.Remote(site) {
			continue
		}
		inverter, err := emulate.ServeInverter(s.deviceAddress(id), site, func(use func(*model.Inverter)) { s.call(func() { s.world.UseInverter(id, use) }) })
		if err != nil {
			return err
		}
		s.members[id].front = &front{port: inverter}
	}
	for i := range s.Sites {
		site, id, next := &s.Sites[i], node.Site(s.Sites[i].Index), t.Scenario.Operation.Next
		if site.Control != plan.Switched || s.members[id] == nil || next != nil && next.Sites[site.Index].Control != plan.Switched {
			continue
		}
		access := func(use func(*model.Switch)) { s.call(func() { s.world.UseSwitch(id, use) }) }
		gear, err := emulate.ServeSwitch(protocols[site.Index%len(protocols)], s.deviceAddress(id), access)
		if err != nil {
			return err
		}
		s.members[id].front = &front{port: gear, report: gear.Report}
	}
	s.world.DeviceName = func(id node.ID) string { return s.members[id].front.Device().Identity() }
	return nil
}

// deviceAddress is on loopback, at the TCP port that has the number of the node's UDP port. A pass names
// its device's address, so that must be the same after the machine has lost power.
func (s *station) deviceAddress(id node.ID) string {
	own := netip.MustParseAddrPort(s.launcher.Machine.Listen(id))
	if !own.Addr().IsLoopback() {
		own = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), own.Port())
	}
	return own.String()
}

func (f *front) changed(connected bool) {
	switch {
	case !connected:
		f.Drop(forEver)
	case f.dropped:
		f.Drop(0)
	}
	if f.dropped = !connected; f.report != nil {
		f.report()
	}
}
