package live

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file gives each relay a node in both control centres, and loses the server that serves as a fast trip goes by.
// The diary names that server, and not its nodes, so no check excuses a relay.

const standbysScenario = `duration = "1s"
grid = {profile = "mixed", feeders = 2, relays = 12, sites = 4, seed = 3, fire_risk = 1, islands = 0, ties = false, gateway = "plain", write_bound = "400ms"}
`

const standbysInventory = `version = 1
processes = %[2]q
first_port = 20000
last_port = 20200
machine = [
  {name = "one", host = "%[1]s1", runs = ["agents"], centre = "east"},
  {name = "two", host = "%[1]s2", runs = ["agents"], centre = "west"},
  {name = "witness", host = "%[1]s3", runs = ["agents"]},
  {name = "field", host = "%[1]s4", nodes = ["s*"]},
  {name = "east-yard", host = "%[1]s16", runs = ["field"], centre = "east", standby = "west-yard"},
  {name = "west-yard", host = "%[1]s17", runs = [], centre = "west"},
]
api = [
  {machine = "one", listen = "%[1]s1:6470", certificate = "api.crt", key = "api.key"},
  {machine = "two", listen = "%[1]s2:6470", certificate = "api.crt", key = "api.key"},
]
[profile.recloser]
protocol = "dnp3"
select = "analog-output:0"
active = "counter:0"
pickup = ["binary:0"]
local = "binary:1"
direct = true
integrity_s = 50
`

const takesOver = "standby takes over"

// attachRecloser has a relay take half of W to switch, and a select last for the other half.
// Every other one keeps only its newest connection. The rest stay open to a server that wakes.
func (c *cluster) attachRecloser(r *relay) string {
	r.fault, r.quiet = slow, true
	port := dnp3Port{points: r, scan: 5 * time.Millisecond, selectLasts: r.planned.WriteBound - r.slowness}
	if len(c.relays)%2 == 0 {
		return c.connect(&r.device, r.planned.Name, "recloser", nil, port.serve)
	}
	var mu sync.Mutex
	var last net.Conn
	return c.connect(&r.device, r.planned.Name, "recloser", nil, func(conn net.Conn) {
		mu.Lock()
		if last != nil {
			_ = last.Close()
		}
		last = conn
		mu.Unlock()
		port.serve(conn)
	})
}

// takeovers is what Run plays for Standbys.
func (c *cluster) takeovers(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	r := &room{operator: c.newOperator(ctx), stopOutstation: func() {}}
	defer func() { r.stopOutstation() }()
	begin := func(ctx context.Context) {
		r.boot(r.targets("everything")...)
		for via := range centres {
			watchers.Go(func() { r.watchOrders(ctx, via) })
		}
		r.server(ctx)
		for _, node := range r.nodes("east-yard", "west-yard") {
			r.try(os.MkdirAll(r.path("disks", node), 0o700)) // one that has never served may have none
			r.try(await(ctx, "a copy of "+node, func() bool { return mirror(r.path("disks", node), r.path("old-disks", node)) == nil }))
		}
	}
	return r.perform(ctx, r.hire, begin, r.wakeToOldGrants, r.ifWhole(
		r.loseServer("mute"), r.loseServer("deafen"), r.loseServer("pause"), r.loseServer("roll back"), r.loseServer("wipe"), r.choiceOutlasts, r.loseServerAndLog))
}

// server waits until every relay is read through the same machine, and names it.
func (r *room) server(ctx context.Context) (machine string) {
	r.try(await(ctx, "one server to read every relay", func() bool {
		var machines []string
		for _, relay := range r.relays {
			answer := r.request(diary.Entry{Op: "relay", Path: "GET /relays/" + relay.planned.Name}, "")
			if answer == nil || answer.Stale {
				return r.err != nil
			}
			machine, machines = answer.Machine, append(machines, answer.Machine)
		}
		return len(slices.Compact(machines)) == 1
	}))
	return machine
}

// strike has some failures befall a server, and returns what ends them. They end one at a time.
func (r *room) strike(ctx context.Context, machine string, failures ...string) (heal func()) {
	nodes := r.nodes(machine)
	for _, how := range failures {
		for _, node := range nodes {
			r.try(r.begin(how, node))
		}
		r.note(diary.Entry{Kind: diary.Fail, Op: how, Node: machine})
	}
	return func() {
		for _, how := range failures {
			r.note(diary.Entry{Kind: diary.Heal, Op: how, Node: machine})
			for _, node := range nodes {
				if how == "pause" { // which ends no cut
					r.try(r.processes[node].cmd.Process.Signal(syscall.SIGCONT))
				} else {
					r.try(r.end(how, node))
				}
			}
			sleep(ctx, 2*time.Second) // in which it would make a stale write
		}
	}
}

// midChange gives an order, and strikes the server that serves once a relay has moved for it.
func (r *room) midChange(ctx context.Context, id string, failures ...string) (heal func()) {
	machine, moved := r.server(ctx), make(chan struct{})
	first := sync.OnceFunc(func() { close(moved) })
	r.do(func() {
		for _, relay := range r.relays {
			relay.moved = first
		}
	})
	var giving sync.WaitGroup
	defer giving.Wait()
	giving.Go(func() { r.send(standCall(0, "bo", id, r.fast(0, 1))) })
	select {
	case <-moved:
	case <-time.After(spec.Patience):
		r.try(errors.New("no relay has moved for " + id))
	}
	sleep(ctx, r.script.below(20*time.Millisecond))
	return r.strike(ctx, machine, failures...)
}

// seeThrough wants an order met and then undone, while a server is lost.
func (r *room) seeThrough(ctx context.Context, id string) {
	for _, z := range r.plan.Zones {
		r.expectMode(ctx, takesOver, z, z.Mode(fastTrip))
	}
	r.stand(ctx, 1, "bo", id, r.fast(0, 1))
	r.cancel(ctx, 1, "bo", id)
	for _, z := range r.plan.Zones {
		r.expectMode(ctx, takesOver, z, z.Mode(spec.Normal))
	}
}

// loseServer returns a chapter in which the server comes back only after its order has been cancelled.
func (r *room) loseServer(failures ...string) func(context.Context) {
	return func(ctx context.Context) {
		id := fmt.Sprint("order-", r.calls.Load())
		heal := r.midChange(ctx, id, failures...)
		r.seeThrough(ctx, id)
		heal()
	}
}

// wakeToOldGrants freezes the server just before an order, and cuts it off once that one's grants are in its sockets.
func (r *room) wakeToOldGrants(ctx context.Context) {
	const id = "slept-through"
	machine := r.server(ctx)
	r.insist(ctx, spec.Normal) // a node that has just answered is granted its move at once
	wake := r.strike(ctx, machine, "pause")
	var giving sync.WaitGroup
	giving.Go(func() { r.send(standCall(0, "bo", id, r.fast(0, 1))) })
	sleep(ctx, 200*time.Millisecond)
	mend := r.strike(ctx, machine, "cut")
	giving.Wait()
	r.seeThrough(ctx, id)
	wake()
	mend()
}

// choiceOutlasts has a person take a relay out of fast trip. Its standby must leave it there, though a new leader has not seen that either.
func (r *room) choiceOutlasts(ctx context.Context) {
	const id = "visited"
	z, at := r.plan.Zones[0], r.relays[0]
	r.stand(ctx, 0, "bo", id, r.fast(0, 1))
	at.visit(ctx, len(at.planned.Ladder), time.Second)
	r.awaitPerson(ctx, at)
	lost := r.server(ctx)
	heal := r.strike(ctx, lost, "kill")
	r.try(r.inflict(ctx, failure{"kill", "leaders", 0}))
	r.expect(ctx, takesOver, func() bool { return r.server(ctx) != lost }, "the relays of %s are read elsewhere", lost)
	sleep(ctx, 2*time.Second)
	r.takeBack(ctx, at)
	r.expectMode(ctx, takesOver, z, z.Mode(fastTrip))
	r.seeThrough(ctx, id)
	heal()
}

// loseServerAndLog empties every agent's disk while the server is frozen with its rights.
func (r *room) loseServerAndLog(ctx context.Context) {
	r.try(r.awaitAgents(ctx))
	heal := r.midChange(ctx, "lost", "pause", "cut")
	r.wipeAll()
	r.beginAgain(ctx, fastTrip) // its relays are in no one mode
	for _, z := range r.plan.Zones {
		r.expectMode(ctx, takesOver, z, z.Mode(fastTrip))
	}
	r.cancel(ctx, 0, "bo", "lost")
	r.insist(ctx, spec.Normal)
	heal()
}
