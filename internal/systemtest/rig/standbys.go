package rig

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Unleased is WithModes with no leases, so that its relays may have standbys.
var Unleased = sync.OnceValues(func() (*grid.Grid, *plan.Plan) {
	g, _ := WithModes()
	g = Without(g, "", "")
	for r := range g.Relays {
		g.Relays[r].Gateway = "plain"
	}
	p, err := planner.Plan(g, planner.Options{})
	if err != nil {
		panic(err)
	}
	return g, p
})

// WithStandbys runs DNP3 relays whose nodes are on the machine yard, for which the machine spare stands by.
func WithStandbys(t *testing.T, w host.World, change ...func(*inventory.Inventory)) *Amender {
	a := &Amender{Scratch: t.TempDir()}
	a.Cluster = DeployedOn(t, w, Unleased, func(_ *plan.Plan, inv *inventory.Inventory) {
		a.Inv = inv
		yard, _ := inv.Find("yard")
		spare := inventory.Machine{Name: "spare", Host: strings.TrimSuffix(inv.Machines[0].Host, "1") + "20", Sockets: inv.Machines[yard].Sockets, Runs: []string{}}
		inv.Machines[yard].Standby, inv.Machines = spare.Name, append(inv.Machines, spare)
		inv.Profiles[inv.Devices[0].Profile] = gateway.Device{
			Protocol: gateway.DNP3, Direct: true, Select: "analog-output:0", Active: "counter:0", Stamp: "analog:2", Pickup: []string{"binary:0"}, Local: "binary:1",
		}
		for i := range inv.Devices {
			inv.Devices[i].Address = fmt.Sprint(inv.Machines[0].Host, ":", 20000+i)
		}
		for _, edit := range change {
			edit(inv)
		}
	})
	for id, relay := range a.Relays {
		i := slices.IndexFunc(a.Inv.Devices, func(d inventory.Device) bool { return d.Node == id.String() })
		_, err := relay.ServeIn(w, gateway.DNP3, a.Inv.Devices[i].Address, "")
		require.NoError(t, err)
	}
	a.Run()
	a.Dir = filepath.Dir(filepath.Dir(a.Folder))
	return a
}

// Machine is how the API says that one stands.
func (c *Cluster) Machine(name string) census.Machine {
	all := Decoded[fleet.Machines](c, "GET", "/v1/machines", "").Machines
	return all[slices.IndexFunc(all, func(m census.Machine) bool { return m.Name == name })]
}

// HandOver has the standbys serve, with the first nodes running again beside them.
func (c *Cluster) HandOver() {
	c.Await("the standbys", func() bool { return c.Machine("spare").StandingBy == len(c.Relays) })
	c.StopMachine("yard")
	c.Await("the takeover", func() bool { return c.Machine("spare").StandingBy == 0 })
	for _, id := range c.Deployment.Machines["yard"] {
		c.Start(id)
	}
	c.Await("the first nodes", func() bool { return c.Machine("yard").StandingBy == len(c.Relays) })
}
