package main

import (
	"fmt"
	"log/slog"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// emulate stands in for every relay that a gateway's configuration names.
func (d *deployment) emulate() error {
	log := slog.New(slog.NewJSONHandler(d.deviceLog, nil))
	d.devices = map[string]*emulate.Bench{}
	for _, file := range deployed.Configs(d.site(), "*", "r*") {
		c, err := nodeconfig.Load(file)
		if err != nil {
			return err
		}
		d.devices[c.Name] = emulate.NewBench(emulate.SpecFor(*c.Relay), log.With("relay", c.Name))
		if _, err := d.devices[c.Name].Serve(c.Device.Protocol, c.Device.Address, ""); err != nil {
			return err
		}
	}
	return nil
}

// hasFastTrip reports whether an order for fast trip can succeed in a zone.
func hasFastTrip(zone *plan.Zone) bool {
	number, takes := zone.Takes(plan.FastTrip)
	return takes && !achieved.Planned(zone, number).Defeated()
}

// ordered names the zones that are given orders.
func (d *deployment) ordered() (names []string) {
	for _, zone := range d.plan.Zones {
		if hasFastTrip(zone) {
			names = append(names, zone.Name)
		}
	}
	return names
}

// checkRelays asks the devices themselves whether an order's answer was true.
func (d *deployment) checkRelays(mode string) error { return d.checkRelaysOf(d.ordered(), mode) }

func (d *deployment) checkRelaysOf(feeders []string, mode string) error {
	logs, err := d.readLogs()
	if err != nil {
		return err
	}
	for _, feeder := range feeders {
		zone := d.plan.ZoneNamed(feeder)
		number, _ := zone.Takes(mode)
		for r := range zone.Relays {
			relay := &zone.Relays[r]
			want := relay.Default() // none is commissioned, so none has a lease
			if number > 0 {
				want = zone.Ends(number)[r]
			}
			if !relay.IsFuse() && logs.group(relay.Name) != want {
				return fmt.Errorf("%w: %s is not on group %d", errWrong, relay.Name, want)
			}
		}
	}
	return nil
}
