package deploy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// iedMark in a profile's points stands for each device's IED name.
const iedMark = "{ied}"

// nameOf is a relay's or a site's name in the grid.
func nameOf(p *plan.Plan, id node.ID) string {
	if id.Role() == node.RoleRelay {
		return p.Zones[id.Zone()].Relays[id.Index()].Name
	}
	return p.Sites[id.Index()].Name
}

// devicesOf matches the inventory's devices to the plan. Every relay needs one.
func devicesOf(p *plan.Plan, inv *inventory.Inventory) (map[node.ID]*gateway.Device, error) {
	field := slices.DeleteFunc(service.Nodes(p), func(id node.ID) bool { return id.Role() == node.RoleAgent })
	named := map[string][]node.ID{}
	for _, id := range field {
		for _, name := range slices.Compact([]string{id.String(), nameOf(p, id)}) {
			named[name] = append(named[name], id)
		}
	}
	devices, owners := map[node.ID]*gateway.Device{}, map[string]string{}
	for i, entry := range inv.Devices {
		device, err := withProfile(entry, inv.Profiles)
		// Two gateways would fight over one relay, and leave another ungoverned.
		place := fmt.Sprint(device.Address, " ", max(1, device.Unit), " ", device.Select)
		switch ids := named[entry.Node]; {
		case err != nil:
		case len(ids) == 0:
			err = errors.New("the plan has no relay or site of that name")
		case len(ids) > 1:
			err = fmt.Errorf("that name is ambiguous; give one of %v", ids)
		case devices[ids[0]] != nil:
			err = errors.New("it is listed twice")
		case owners[place] != "":
			err = fmt.Errorf("%s is at the same address", owners[place])
		default:
			devices[ids[0]], owners[place] = &device, entry.Node
			err = checkDevice(p, ids[0], device)
		}
		if err != nil {
			return nil, fmt.Errorf("device %d (%s): %w", i+1, entry.Node, err)
		}
	}
	for _, id := range field {
		if id.Role() == node.RoleRelay && devices[id] == nil && !p.Zones[id.Zone()].Relays[id.Index()].IsFuse() {
			return nil, fmt.Errorf("relay %s (%s) has no [[device]]", nameOf(p, id), id)
		}
	}
	return devices, nil
}

func withProfile(entry inventory.Device, profiles map[string]gateway.Device) (gateway.Device, error) {
	device, known := profiles[entry.Profile]
	if !known {
		return device, fmt.Errorf("there is no [profile.%s]", entry.Profile)
	}
	device.Address, device.Pickup = entry.Address, slices.Clone(device.Pickup)
	if entry.Unit != 0 {
		device.Unit = entry.Unit
	}
	points := []*string{&device.Select, &device.Active, &device.Watchdog}
	for i := range device.Pickup {
		points = append(points, &device.Pickup[i])
	}
	for _, point := range points {
		if entry.IED == "" && strings.Contains(*point, iedMark) {
			return device, fmt.Errorf("its profile has %s, so it needs ied", iedMark)
		}
		*point = strings.ReplaceAll(*point, iedMark, entry.IED)
	}
	return device, nil
}

func checkDevice(p *plan.Plan, id node.ID, device gateway.Device) error {
	if id.Role() == node.RoleSite {
		if p.Sites[id.Index()].Transfer {
			return errors.New("a transfer takes no device")
		}
		return device.CheckSite(p.Sites[id.Index()].Control)
	}
	relay := &p.Zones[id.Zone()].Relays[id.Index()]
	if err := device.CheckRelay(len(relay.Ladder)); err != nil {
		return err
	}
	if len(relay.Ladder) > 1 && relay.Gateway == "" {
		return errors.New(`the plan leaves no time for a gateway's commands; plan the relay with gateway = "watchdog"`)
	}
	return nil
}
