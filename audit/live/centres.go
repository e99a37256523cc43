package live

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has two control centres, each with an API, and the clients that watch through both.

const centresScenario = `duration = "1s"
grid = {profile = "mixed", feeders = 2, relays = 16, sites = 4, seed = 3, fire_risk = 1, islands = 0, ties = false}
`

// Two relays dial out. The second's link is metered only in the whole audit, since that makes some waits a minute long.
const behindNAT, metered = "r0.1", "r1.4"

const centresInventory = `version = 1
processes = %[2]q
first_port = 20000
last_port = 20200
machine = [
  {name = "one", host = "%[1]s1", runs = ["agents"], centre = "east"},
  {name = "two", host = "%[1]s2", runs = ["agents"], centre = "west"},
  {name = "witness", host = "%[1]s3", runs = ["agents"]},
  {name = "field", host = "%[1]s4", nodes = ["s*"]},
  {name = "yard", host = "%[1]s16", runs = ["field"]},
  {name = "pole", listen = "%[1]s17", nodes = [%[3]q]},
  {name = "ridge", listen = "%[1]s18", nodes = [%[4]q], metered = %[5]t},
]
api = [
  {machine = "one", listen = "%[1]s1:6470", certificate = "api.crt", key = "api.key"},
  {machine = "two", listen = "%[1]s2:6470", certificate = "api.crt", key = "api.key"},
]
`

// centres has the machine of each API.
var centres = []string{"one", "two"}

// room is the people of both centres.
type room struct {
	*operator
	// stopOutstation ends the process of scada.
	stopOutstation func()
}

// fireDay is what Run plays for Centres.
func (c *cluster) fireDay(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	r := &room{operator: c.newOperator(ctx), stopOutstation: func() {}}
	defer func() { r.stopOutstation() }()
	for _, node := range c.targets("everything") {
		c.note(diary.Entry{Kind: diary.Placed, Node: node, Says: c.machineOf(node), Value: bit(node == metered && !c.Short)})
	}
	watch := func(ctx context.Context) {
		for via := range centres {
			watchers.Go(func() { r.watchOrders(ctx, via) })
			watchers.Go(func() { r.watchMachines(ctx, via) })
		}
		watchers.Go(func() { r.trespasser(ctx) })
		watchers.Go(func() { r.master(ctx) })
	}
	return r.perform(ctx, r.hire, watch, r.loseEachCentre, r.storm, r.cancelUnderAHold, r.ifWhole(r.timetable, r.cross, r.passOn), r.workControls,
		r.lapses, r.dismiss, r.restoreBackup, r.checkSettings, r.ifWhole(r.changeInFastTrip))
}

func (r *room) watchOrders(ctx context.Context, via int) {
	for round := 0; sleep(ctx, 200*time.Millisecond); round++ {
		r.request(diary.Entry{Op: diary.Orders, Via: via, Path: "GET /orders"}, "")
		r.request(diary.Entry{Op: "zone", Via: via, Path: "GET /zones/" + r.plan.Zones[round%2].Name}, "")
		if round%8 == 0 {
			r.request(r.history(via, max(0, time.Since(r.start)-90*time.Second), 0), "")
		}
	}
}

func (r *room) watchMachines(ctx context.Context, via int) {
	choices := []string{"one", "two", "witness", "one", "two", "witness", "yard", "one two", "two witness"}
	for d := r.dice("machines", via); sleep(ctx, 300*time.Millisecond); {
		names := choices[d.IntN(len(choices))]
		r.request(diary.Entry{Op: diary.CanStop, Via: via, Says: names, Path: "GET /can-stop?machine=" + strings.ReplaceAll(names, " ", "&machine=")}, "")
		r.request(diary.Entry{Op: diary.Machines, Via: via, Path: "GET /machines"}, "")
	}
}

// history asks for every feeder's from some time on. What has been told up to another must be told again.
func (r *room) history(via int, from, told time.Duration) diary.Entry {
	return diary.Entry{Op: diary.History, Via: via, Value: int(told.Milliseconds()), Path: "GET /history?from=" + r.start.Add(from).UTC().Format(time.RFC3339Nano)}
}

// isolate parts some nodes from the rest, but not from each other or from their clients.
func (r *room) isolate(nodes ...string) (heal func()) {
	wires := r.network.choose(func(w *wire) bool { return slices.Contains(nodes, w.from) != slices.Contains(nodes, w.to) })
	for _, w := range wires {
		w.down.Store(true)
	}
	r.noteEach(diary.Entry{Kind: diary.Fail, Op: "cut"}, nodes)
	return func() {
		r.noteEach(diary.Entry{Kind: diary.Heal, Op: "cut"}, nodes)
		for _, w := range wires {
			w.down.Store(false)
		}
	}
}

// loseEachCentre wants one command, with both addresses, to put every feeder in fast trip while a centre is dead.
func (r *room) loseEachCentre(ctx context.Context) {
	for lost, machine := range centres[:2-bit(r.Short)] {
		r.try(r.awaitAgents(ctx))
		copied := time.Since(r.start) - spec.Patience
		r.unplug(r.nodes(machine)...)
		id := fmt.Sprint("without-", machine)
		r.byCommand(ctx, standCall(0, "bo", id, r.fast(0, 1)), r.ctl("mode", fastTrip, "--all", "--id", id, "--reason", id, "--token-file", r.tokenFile("bo"))...)
		for _, z := range r.plan.Zones {
			r.expectMode(ctx, "centre lost", z, z.Mode(fastTrip))
		}
		sleep(ctx, r.scale(2*spec.Patience))
		r.obtain(ctx, r.history(1-lost, 0, copied))
		r.cancel(ctx, 1-lost, "bo", id)
		r.boot(r.nodes(machine)...)
	}
}

// lapses takes single relays out of a fast trip, in each way that the feeder could go on being shown as protected.
func (r *room) lapses(ctx context.Context) {
	z, near, far := r.plan.Zones[0], r.relayOf(behindNAT), r.relayOf(metered)
	for _, w := range r.network.choose(func(w *wire) bool { return w.from == behindNAT }) {
		r.try(r.network.translate(w))
	}
	r.send(standCall(0, "bo", "lapses", r.fast(0, 1)))
	r.expectMode(ctx, "NAT followed", z, z.Mode(fastTrip))
	r.stand(ctx, 0, "bo", "lapses", r.fast(0, 1))
	visit := func(at *relay, unheard time.Duration) {
		heal := func() {}
		if unheard > 0 {
			heal = r.isolate(at.name)
		}
		at.visit(ctx, len(at.planned.Ladder), time.Second)
		sleep(ctx, r.scale(max(unheard, spec.Fallback+time.Second)))
		heal()
		r.awaitPerson(ctx, at)
		r.takeBack(ctx, at)
		sleep(ctx, r.scale(3*time.Second))
	}
	if visit(near, 0); !r.Short {
		visit(near, spec.Patience)
		visit(far, 0)
		var meanwhile sync.WaitGroup
		var err error
		meanwhile.Go(func() { // one relay of each protocol loses its power
			for i := 0; err == nil && i < 6 && sleep(ctx, 6*time.Second); i++ {
				err = r.relays[i].restart(ctx, time.Second)
			}
		})
		visit(far, spec.Metered+3*time.Second)
		meanwhile.Wait()
		r.try(err)
	}
	r.cancel(ctx, 1, "bo", "lapses")
}
