package rival

import (
	"log/slog"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// Substation lists the agents of one number in all the zones that sites join to an agent's. The first one's process
// is the member of etcd, and stands for them all.
func Substation(agent node.ID) ([]node.ID, error) {
	agents := []node.ID{agent}
	for i := 0; i < len(agents); i++ {
		config, err := worker.Configuration(agents[i])
		if err != nil {
			return nil, err
		}
		for _, site := range config.Zone.Sites {
			for _, zone := range site.Zones {
				if other := node.Agent(zone, agent.Index()); !slices.Contains(agents, other) {
					agents = append(agents, other)
				}
			}
		}
	}
	slices.Sort(agents)
	return agents, nil
}

// StartField is a worker.Rival for relays and sites. It leaves an agent's process idle.
func StartField(id node.ID, take func(node.ID) (worker.Seat, error)) error {
	if id.Role() == node.RoleAgent {
		return nil
	}
	seat, err := take(id)
	switch {
	case err != nil:
		return err
	case seat.Config.Device != nil:
		return startGateway(seat)
	}
	return seat.StartField(modelled(seat))
}

// modelled returns a node whose device is the test bed's own.
func modelled(seat worker.Seat) world.Field {
	c := seat.Config
	if c.Relay != nil {
		n := NewRelay(seat.Now(), seat.Setup, *c.Relay, world.RelayDevice(seat.Command))
		return world.RelayField(n)
	}
	reporter := NewReporter(seat.Now(), seat.Setup, *c.Site)
	switch {
	case c.Site.Remote:
		return world.Field{Machine: reporter, Take: func(node.Time, world.Reply) {}}
	case c.Site.Site.Control == plan.Switched:
		return world.SwitchField(NewSwitch(reporter, world.SwitchDevice(seat.Command)))
	}
	return world.SiteField(NewSite(reporter, seat.Inverter(), world.SiteDevice(seat.Command)))
}

// startGateway starts a node that reaches its device through epochrelay's own drivers.
func startGateway(seat worker.Seat) error {
	c, host := seat.Config, gateway.Host{Now: seat.Now, Post: seat.Post, Log: slog.Default()}
	if c.Relay != nil {
		driver, err := gateway.NewRelayDriver(host, *c.Device)
		if err != nil {
			return err
		}
		n := NewRelay(seat.Now(), seat.Setup, *c.Relay, driver)
		go driver.Run(seat.Life, n)
		return seat.Start(n)
	}
	reporter := NewReporter(seat.Now(), seat.Setup, *c.Site)
	if c.Site.Site.Control == plan.Switched {
		driver, err := gateway.NewSwitchDriver(host, *c.Device)
		if err != nil {
			return err
		}
		n := NewSwitch(reporter, driver)
		go driver.Run(seat.Life, n)
		return seat.Start(n)
	}
	driver, err := gateway.NewSiteDriver(host, *c.Device, &c.Site.Site)
	if err != nil {
		return err
	}
	n := NewSite(reporter, c.Device.SiteSpec(), driver)
	go driver.Run(seat.Life, n)
	return seat.Start(n)
}
