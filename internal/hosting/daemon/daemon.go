// Package daemon runs a deployed node from its configuration file: an agent, a relay's
// gateway, a site, or the API. Nothing here can inject a fault or swap in a wrong behaviour.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// Daemon is one node on a loop of its own.
type Daemon struct {
	// Node takes observers until Run, and posts from any goroutine.
	Node *service.Node
	// Site is set for a site that has no device. Operators give it its status; any other
	// caller must be inside Node.Post.
	Site *site.Site
	// API is set for an operator.
	API *api.Server

	process *service.Process
	log     *slog.Logger
	machine node.Machine
	// talk is the goroutine that a gateway or the API needs.
	talk func(context.Context)
}

// Open checks a configuration, reads its key and opens its socket. Run must follow.
func Open(c *service.Config, log *slog.Logger) (*Daemon, error) {
	process, err := service.NewProcess()
	if err != nil {
		return nil, err
	}
	d := &Daemon{process: process, log: log.With("node", c.Node.String()), talk: func(context.Context) {}}
	if d.Node, err = process.Open(c, nil); err != nil {
		process.Close()
		return nil, err
	}
	d.Node.Observe(func(event node.Event) { logEvent(d.log, event) })
	if err := d.build(c); err != nil {
		d.close()
		return nil, fmt.Errorf("%s: %w", c.Node, err)
	}
	return d, nil
}

func (d *Daemon) build(c *service.Config) error {
	n := d.Node
	host := gateway.Host{Now: n.Now, Wake: func() { n.Post(nil) }, Log: d.log}
	switch role := c.Node.Role(); {
	case role == node.RoleAgent:
		return nil
	case role == node.RoleRelay && c.Device != nil:
		relay, err := gateway.NewRelay(host, n.Setup, *c.Relay, *c.Device)
		d.machine, d.talk = relay, relay.Run
		return err
	case role == node.RoleSite && c.Device != nil:
		inverter, err := gateway.NewSite(host, n.Setup, *c.Site, *c.Device)
		d.machine, d.talk = inverter, inverter.Run
		return err
	case role == node.RoleSite:
		spec := *c.Site
		spec.Remote = true
		d.Site = site.New(n.Now(), n.Setup, spec)
		d.machine = d.Site
		return nil
	case role == node.RoleOperator:
		return d.buildAPI()
	}
	return errors.New("only an agent, the API, a site, or a relay with a device can be run")
}

func (d *Daemon) buildAPI() (err error) {
	if d.API, err = api.Open(d.Node, d.log); err != nil {
		return err
	}
	d.machine, d.talk = d.API.Desk, func(ctx context.Context) {
		err := d.API.Serve(ctx)
		d.process.Post(func() { d.process.Stop(err) })
	}
	return nil
}

// Run works until the context ends. It then stops as if it had been killed, because that is
// the one way of stopping that has to be safe anyway: devices are left to their own timers.
func (d *Daemon) Run(ctx context.Context) (err error) {
	defer d.close()
	if d.machine != nil {
		err = d.Node.Start(d.machine)
	} else {
		var agent *service.Agent
		if agent, err = d.Node.StartAgent(nil); agent != nil {
			defer func() { err = errors.Join(err, agent.Close()) }()
		}
	}
	if err != nil {
		return err
	}
	d.log.Info("started", "listen", d.Node.Config.Listen, "plan", d.Node.Config.Plan)
	var talking sync.WaitGroup
	defer talking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	talking.Go(func() { d.talk(ctx) })
	context.AfterFunc(ctx, func() { d.process.Post(func() { d.process.Stop(nil) }) })
	return d.process.Run()
}

func (d *Daemon) close() {
	d.Node.Close()
	d.process.Close()
}

// Reload takes keys and peers' addresses from a configuration file, and logs the outcome.
// Any goroutine may call it.
func (d *Daemon) Reload(path string) {
	c, err := service.Load(path)
	d.Node.Post(func(node.Time) {
		adopt := func() {}
		if err == nil && d.API != nil {
			adopt, err = d.API.Prepare(c)
		}
		if err == nil {
			err = d.Node.Reload(c)
		}
		if err != nil {
			d.log.Error("not reloaded", "error", err)
			return
		}
		adopt()
		d.log.Info("reloaded")
		if old := d.Node.Config; c.Listen != old.Listen || c.API != nil && c.API.Listen != old.API.Listen || !reflect.DeepEqual(c.Device, old.Device) {
			d.log.Warn("its own address or its device has changed, which takes a restart")
		}
	})
}
