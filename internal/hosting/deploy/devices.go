package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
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
	field := slices.DeleteFunc(nodeconfig.Nodes(p), func(id node.ID) bool { return id.Role() == node.RoleAgent || nameOf(p, id) == "" })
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
		place := device.Place()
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
			return nil, fmt.Errorf("%s (%s): %w", cmp.Or(entry.Source, fmt.Sprint("device ", i+1)), entry.Node, err)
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
	if device.Address != "" && device.Address != entry.Address {
		return device, fmt.Errorf("profile %s has an address of its own; give it only in [[device]]", entry.Profile)
	}
	device.Address, device.Unit = entry.Address, cmp.Or(entry.Unit, device.Unit)
	marked := false
	device = device.MapPoints(func(point string) string {
		marked = marked || strings.Contains(point, iedMark)
		return strings.ReplaceAll(point, iedMark, entry.IED)
	})
	switch {
	case marked && entry.IED == "":
		return device, fmt.Errorf("its profile has %s, so it needs ied", iedMark)
	case !marked && entry.IED != "":
		return device, fmt.Errorf("ied: its profile has no %s to replace", iedMark)
	}
	return device, nil
}

func checkDevice(p *plan.Plan, id node.ID, device gateway.Device) error {
	if id.Role() == node.RoleSite {
		site := &p.Sites[id.Index()]
		switch {
		case site.Control == plan.Switched:
			return device.CheckSwitch()
		case site.Transfer:
			return errors.New("a transfer takes no device unless one of its feeders has modes")
		}
		return device.CheckSite(site.Control)
	}
	zone := p.Zones[id.Zone()]
	return cmp.Or(device.CheckZone(zone), device.CheckRelay(&zone.Relays[id.Index()]))
}
