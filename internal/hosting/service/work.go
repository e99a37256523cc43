package service

import (
	"context"
	"errors"
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// Work is what runs on a node. Making it may wait for the disk, and must not use the loop.
type Work struct {
	Machine node.Machine
	// Agent is set if the machine is an agent's.
	Agent *Agent
	// Started, if set, is called on the loop just before the machine's first step.
	Started func()
	// Talk, if set, runs on a goroutine of its own for as long as the machine does.
	Talk func(context.Context)
	// Prepare, if set, checks a reloaded configuration off the loop, and returns what takes it up.
	Prepare func(*nodeconfig.Config) (adopt func(), err error)
	// Revoke, if set, gives up whatever has been revoked. It is called off the loop at each reload, even a refused one.
	Revoke func()
	// Files, if set, lists those that it needs to start, besides every node's.
	Files func(*nodeconfig.Config) []string
}

// DataError is a failure to start that lies in an agent's data folder, and not in its configuration.
type DataError struct{ error }

func (e *DataError) Unwrap() error { return e.error }

// NewWork returns the machine of an agent, or that of a relay or a site with the driver of its real device.
func (n *Node) NewWork(log *slog.Logger) (Work, error) {
	c := n.Config
	switch role := c.Node.Role(); {
	case role == node.RoleAgent:
		work, err := n.AgentWork(ownHardware{host.OrLinux(c.World)})
		if err != nil {
			return Work{}, &DataError{err}
		}
		return work, nil
	case role == node.RoleRelay && c.Device != nil:
		return n.relayWork(log)
	case role == node.RoleSite && c.Device != nil && c.Site.Site.Control == plan.Switched:
		driver, err := gateway.NewSwitchDriver(n.deviceHost(log), *c.Device)
		if err != nil {
			return Work{}, err
		}
		machine := site.StartSwitch(n.Now(), n.Setup, *c.Site, c.Device.WriteBound(), driver)
		follow := n.followFence(machine, log)
		return Work{Machine: machine, Talk: func(ctx context.Context) {
			n.Go(func() { follow(ctx) })
			driver.Run(ctx, machine)
		}}, nil
	case role == node.RoleSite && c.Device != nil:
		driver, err := gateway.NewSiteDriver(n.deviceHost(log), *c.Device, &c.Site.Site)
		if err != nil {
			return Work{}, err
		}
		if why := c.Device.Unlimited(); why != "" && c.Site.Site.Control == plan.Permit {
			log.Info("the inverter is only read, and counts at nameplate", "because", why)
		}
		machine := site.Start(n.Now(), n.Setup, *c.Site, c.Device.SiteSpec(), driver)
		return Work{Machine: machine, Talk: func(ctx context.Context) { driver.Run(ctx, machine) }}, nil
	case role == node.RoleSite:
		// Operators give it its status.
		spec := *c.Site
		spec.Remote = true
		work := Work{Machine: site.New(n.Now(), n.Setup, spec)}
		if spec.Site.Transfer {
			note := n.noteFences(log)
			work.Talk = func(ctx context.Context) {
				n.Go(func() { note(ctx) }) // a disk that hangs must not keep the node from stopping
			}
		}
		return work, nil
	}
	return Work{}, errors.New("only an agent, a site, or a relay with a device can be run")
}
