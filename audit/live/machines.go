package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file is the clients and the relays of a deployment on other machines. It starts no node, and makes no failure.

// Fleet is a mixed utility, and the hosts that it runs on.
type Fleet struct {
	Feeders, Seed int
	// Devices is the audit's own host, and FirstPort the first of its ports, of which each relay has one.
	API, Devices  string
	FirstPort     int
	Agents, Field []string
	// Serve gives each machine one process.
	Serve bool
}

const fleetFile = "fleet.json"

// Prepare plans and deploys, into a new folder.
func (f *Fleet) Prepare(program, dir string) error {
	c := &cluster{Audit: Audit{Program: program, Dir: dir, Part: Machines}, world: &world{start: time.Now()}, fleet: f}
	text, err := json.Marshal(f)
	if err = errors.Join(err, os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	for _, step := range []func() error{c.makePlan, c.deploy, c.writeCertificates} {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(c.path(fleetFile), text, 0o644), os.RemoveAll(c.path("generated")), os.RemoveAll(c.path("deployed", "keys")))
}

func (f *Fleet) scenario() string {
	return fmt.Sprintf("duration = '1s'\ngrid = {profile = 'mixed', feeders = %d, relays = %d, sites = %d, seed = %d}\n", f.Feeders, 40*f.Feeders, 65*f.Feeders/6, f.Seed)
}

func (f *Fleet) inventory() string {
	machines := []string{fmt.Sprintf("{name = 'one', host = %q, runs = []}", f.API)}
	for runs, hosts := range map[string][]string{"agents": f.Agents, "field": f.Field} {
		for _, host := range hosts {
			machines = append(machines, fmt.Sprintf("{host = %q, runs = [%q]}", host, runs))
		}
	}
	slices.Sort(machines[1:])
	listen := "listen = '0.0.0.0'\n"
	if net.ParseIP(f.API).IsLoopback() {
		listen = ""
	}
	processes := "node"
	if f.Serve {
		processes = "machine"
	}
	return fmt.Sprintf("version = 1\nprocesses = %q\n%smachine = [\n%s,\n]\napi = {listen = %q, certificate = 'api.crt', key = 'api.key'}\n",
		processes, listen, strings.Join(machines, ",\n"), bound(f.API, apiPort))
}

// Attend puts a prepared deployment into service, and then gives orders for a time, in which machines may lose
// their power. It tells its operator when to start the gateways.
func Attend(ctx context.Context, program, dir string, seed uint64, length time.Duration, out io.Writer) error {
	c := newCluster(Audit{Program: program, Dir: dir, Part: Machines, Seed: seed})
	text, err := os.ReadFile(c.path(fleetFile))
	if err == nil {
		err = json.Unmarshal(text, &c.fleet)
	}
	if err == nil {
		c.plan, err = spec.ReadPlan(c.path(diary.PlanFile))
	}
	if err != nil {
		return err
	}
	return c.record(func() error {
		o := &operator{cluster: c, keys: spec.Keys{}}
		if o.enlist(ctx); o.err != nil {
			return o.err
		}
		fmt.Fprintln(out, "Start the relays' gateways.")
		if o.withdrawAll(ctx); o.err != nil {
			return o.err
		}
		fmt.Fprintf(out, "Machines may fail for the next %v.\n", length)
		o.alternate(ctx, length)
		return errors.Join(o.err, ctx.Err())
	})
}

// enlist needs every node to run but the relays' gateways.
func (o *operator) enlist(ctx context.Context) {
	for node, config := range o.configs() {
		o.processes[node] = newProcess(config)
		if strings.HasPrefix(node, "r") && strings.HasSuffix(node, ".0") {
			o.try(readSigners(config, o.keys))
		}
	}
	o.note(diary.Entry{Kind: diary.Keys, Keys: o.keys})
	o.attach()
	if o.try(errors.Join(o.stampRelays(), o.serve(), o.readTokens(), o.trustCertificates())); o.err != nil {
		return
	}
	o.try(o.giveBegin(ctx, spec.Normal, false))
	o.breakOne()
	// The command is run for one machine at a time, to bound the number of processes.
	for _, machine := range o.machines() {
		if o.err == nil {
			o.try(o.commission(ctx, slices.DeleteFunc(o.toCommission(), func(r *relay) bool { return o.machineOf(r.name) != machine })))
		}
	}
}

// stampRelays has each relay show that it holds the plan's settings.
func (o *operator) stampRelays() error {
	groups, err := spec.ReadGroups(o.path("plan", "groups.csv"))
	if err != nil {
		return err
	}
	o.do(func() {
		for _, r := range o.relays {
			r.stamp = groups.Stamp(r.planned.Name)
		}
	})
	return nil
}

// withdrawAll tells the node of each switch that it is in its normal position. The answers wait for the gateways.
func (o *operator) withdrawAll(ctx context.Context) {
	var all errgroup.Group
	for _, s := range o.plan.Sites {
		if s.Transfer || s.Island {
			all.Go(func() error {
				for o.request(switchCall(s, spec.Home, ""), "") == nil && sleep(ctx, time.Second) {
					continue
				}
				return ctx.Err()
			})
		}
	}
	o.try(all.Wait())
}

// alternate orders fast trip and normal in turn. Meanwhile a few fire-risk feeders have all the clients of the other parts.
func (o *operator) alternate(ctx context.Context, length time.Duration) {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watched := slices.DeleteFunc(slices.Clone(o.plan.Zones), func(z *spec.Zone) bool { return z.Mode(fastTrip) == nil })
	watched = watched[:min(len(watched), 3)]
	clients.Go(func() { o.weather(ctx) })
	clients.Go(func() { o.noteStalls(ctx) })
	for _, z := range watched {
		clients.Go(func() { o.reader(ctx, z) })
		clients.Go(func() { o.historian(ctx, z) })
		clients.Go(func() { o.holder(ctx, fmt.Sprint("z", z.Index), "/zones/"+z.Name, 6*time.Second) })
	}
	for _, site := range o.plan.Sites {
		if !site.Transfer && !site.Island && slices.ContainsFunc(watched, func(z *spec.Zone) bool { return slices.Contains(site.Zones, z.Index) }) {
			clients.Go(func() { o.plant(ctx, site) })
		}
	}
	round := func() {
		for _, name := range []string{fastTrip, spec.Normal} {
			// Half of the orders follow the last at once, so that a failure is likely to meet a change.
			sleep(ctx, o.script.belowOrNone(2*time.Second))
			o.insist(ctx, name)
		}
	}
	for end := time.Now().Add(length); o.err == nil && ctx.Err() == nil && time.Now().Before(end); {
		round()
	}
	if o.err != nil || !sleep(ctx, spec.Patience) {
		return
	}
	o.note(diary.Entry{Kind: diary.Settled})
	round()
	for _, z := range o.plan.Zones {
		o.request(diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}, "")
	}
	o.note(diary.Entry{Kind: diary.Whole, Op: string(Machines)})
}
