package live

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file adds and removes a site and a relay at each of two substations, by what amend prints.

const amendmentScenario = "duration = '1s'\ngrid = {feeders = 6, relays = 30, sites = 18, seed = 7, groups = %d}\n"

// Each is in the middle of the grid's list, so that every later one has another place in the new plan.
const addedSite, addedRelay, removedSite, removedRelay = "F1.solar2", "F1.R3", "F3.wind2", "F5.R2"

const nextInventory = "next-inventory.toml"

// amendment is what comes and goes in the zones of one substation.
type amendment struct {
	come, gone []string
	concerned  []int
}

// amendments are made in turn. The short audit makes only the first.
var amendments = []amendment{
	{[]string{addedSite, addedRelay}, []string{removedSite}, []int{0, 1, 2}},
	{nil, []string{removedRelay}, []int{3, 4, 5}},
}

// without takes the tables that have one of these names out of a grid or an inventory.
func without(text []byte, names ...string) []byte {
	for _, name := range names {
		text = regexp.MustCompile(`(?m)^\[\[\w+\]\]\n\w+ = .`+regexp.QuoteMeta(name)+`.\n(\w.*\n)*`).ReplaceAll(text, nil)
	}
	return text
}

type amender struct {
	*operator
	amendment
	// grid and inventory are the files as they stand.
	grid, inventory []byte
	next            *spec.Plan
	clients         sync.WaitGroup
}

// amend is what Run plays for Amendments.
func (c *cluster) amend(ctx context.Context) error {
	a := &amender{operator: c.newOperator(ctx)}
	defer a.clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	disconnect := a.startClients(ctx)
	a.recover(ctx, c.targets("agents")...)
	a.awaitLease(ctx)
	// A hold and the record must stay with a relay whose place in the plan changes.
	for _, zone := range []int{0, 4} {
		c.request(diary.Entry{Op: "hold", Node: fmt.Sprintf("r%d.2", zone), Path: "PUT /relays/" + c.plan.Zones[zone].Relays[2].Name + "/hold"}, "")
	}
	a.addNewcomer()
	sleep(ctx, 2*time.Second) // the site that goes has reported by then
	disconnect()
	for i, next := range amendments[:len(amendments)-bit(c.Short)] {
		a.amendment = next
		others, relays := a.others(), slices.DeleteFunc(slices.Clone(a.relays), func(r *relay) bool { return !a.elsewhere(r.name) })
		if i > 0 {
			a.awaitTrials(ctx, relays)
		}
		resume := a.quieten(ctx, relays)
		if steps := a.begin(ctx); a.err == nil {
			a.takeSteps(ctx, steps, a.follow)
		}
		if resume(); a.err != nil {
			return a.err
		}
		a.outcome("others left alone", bit(!maps.Equal(others, a.others())), 0, "changes in the files of the other substation")
		a.plan = a.next
		a.try(a.meanwhile(ctx, time.Second, failure{how: "kill", whom: "leaders"}, failure{how: "kill", whom: "relays"}))
		a.inspect(ctx)
	}
	if a.err == nil && !c.Short && sleep(ctx, spec.Patience) {
		c.note(diary.Entry{Kind: diary.Settled})
		sleep(ctx, spec.Fallback)
		c.note(diary.Entry{Kind: diary.Whole, Op: string(Amendments)})
	}
	return errors.Join(a.err, ctx.Err())
}

// awaitTrials waits out what the last failures still owe. A gateway that has restarted lets one lease run out, and sends no pulse until then.
// Each move puts that off, so the sites keep still meanwhile. Between the spells they change, or a relay might have no lease.
func (a *amender) awaitTrials(ctx context.Context, relays []*relay) {
	before := map[*relay]int{}
	a.do(func() {
		for _, r := range relays {
			if r.planned.Timeout > 0 && r.leases > 0 {
				before[r] = r.pulses
			}
		}
	})
	a.try(await(ctx, "a pulse at each relay that takes leases", func() bool {
		sleep(ctx, time.Second)
		a.keepStill(ctx, spec.Fallback)
		a.do(func() { maps.DeleteFunc(before, func(r *relay, pulses int) bool { return r.pulses > pulses }) })
		return len(before) == 0
	}))
}

// startClients returns a function that disconnects the site that is to go.
func (a *amender) startClients(ctx context.Context) (disconnect func()) {
	a.clients.Go(func() { a.weather(ctx) })
	a.clients.Go(func() { a.noteStalls(ctx) })
	for _, z := range a.plan.Zones {
		a.clients.Go(func() { a.reader(ctx, z) })
		a.clients.Go(func() { a.historian(ctx, z) })
	}
	for _, site := range a.plan.Sites {
		if site.Name != removedSite {
			a.speakFor(ctx, site, &a.clients)
			continue
		}
		life, cancel := context.WithCancel(ctx)
		var owner sync.WaitGroup
		a.speakFor(life, site, &owner)
		disconnect = func() {
			cancel()
			owner.Wait()
			call := diary.Entry{Op: "status", Node: fmt.Sprint("s", site.Index), Value: diary.Off, Path: "PUT /sites/" + site.Name + "/status"}
			a.note(diary.Entry{Kind: diary.Cap, Node: call.Node, Value: diary.Off})
			a.try(await(ctx, "the last status of "+site.Name, func() bool { return a.request(call, `{"connected":false}`) != nil }))
		}
	}
	return disconnect
}

// elsewhere reports whether a node belongs to the other substation.
func (a *amender) elsewhere(node string) bool {
	var number int
	_, _ = fmt.Sscanf(node[1:], "%d", &number) // each name has one
	if node[0] == 's' {
		return number < len(a.plan.Sites) && slices.ContainsFunc(a.plan.Sites[number].Zones, func(zone int) bool { return !slices.Contains(a.concerned, zone) })
	}
	return node[0] != 'o' && !slices.Contains(a.concerned, number)
}

// others gives the files of those nodes.
func (a *amender) others() map[string]string {
	files := a.contents()
	maps.DeleteFunc(files, func(path, _ string) bool {
		node := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		return a.processes[node] == nil || !a.elsewhere(node)
	})
	return files
}

// addNewcomer gives the relay that is to come a device, in the field and in the inventory.
func (a *amender) addNewcomer() {
	grid, err := os.ReadFile(a.path("generated", "grid.toml"))
	inventory, readErr := os.ReadFile(a.path("inventory.toml"))
	relays := append(slices.Clone(a.plan.Zones[0].Relays), spec.Relay{Name: addedRelay, Ladder: make([]spec.Settings, 1)})
	a.grid, a.inventory = grid, append(inventory, a.attachRelay(&spec.Zone{Relays: relays}, len(relays)-1, true)...)
	a.try(errors.Join(err, readErr, a.relay(addedRelay).port.Start()))
}

func (a *amender) relay(name string) *relay {
	return a.relays[slices.IndexFunc(a.relays, func(r *relay) bool { return r.planned.Name == name })]
}

// begin returns what the command printed.
func (a *amender) begin(ctx context.Context) string {
	a.grid, a.inventory = without(a.grid, a.gone...), without(a.inventory, a.gone...)
	err := errors.Join(os.WriteFile(a.path("next.toml"), a.grid, 0o644), os.WriteFile(a.path(nextInventory), a.inventory, 0o644))
	a.try(err)
	said := a.give(ctx, "amend", a.path("site"), "--grid", a.path("next.toml"), "--inventory", a.path(nextInventory), "--every-group", "--scheme", "leases", "--out", a.path("next"))
	if a.next, err = spec.ReadPlan(a.path(nextPlan)); err != nil || a.err != nil {
		a.try(err)
		return ""
	}
	a.next.Renumber(a.plan)
	listed := func(name, what string, due bool) {
		a.outcome("amend lists", bit(strings.Contains(said, "  "+name+"\t"+what)), bit(due), "lines that say that %s %s", name, what)
	}
	for _, name := range slices.Concat(a.come, a.gone) {
		listed(name, "is new", slices.Contains(a.come, name))
		listed(name, "goes", slices.Contains(a.gone, name))
	}
	for zone, z := range a.plan.Zones {
		for i, was := range z.Relays {
			if is := a.next.Zones[zone].Relays[i]; is.Name != "" {
				listed(was.Name, "has new settings", !was.SetLike(&is))
			}
		}
	}
	return said
}

// follow does what a step asks.
func (a *amender) follow(ctx context.Context, action string, nodes []string) {
	a.outcome("others left alone", bit(slices.ContainsFunc(nodes, a.elsewhere)), 0, "nodes of the other substation among %v", nodes)
	switch action {
	case "withdraw":
		a.withdraw(ctx, nodes)
	case "stop-agents":
		for _, node := range nodes {
			a.halt(ctx, node)
		}
		a.study(ctx, a.next, a.concerned)
	case "load-relays":
		a.loadWave(ctx, nodes, a.next, 0)
		a.awaitEpochs(ctx, "the other substation's agents have stopped", slices.DeleteFunc(slices.Clone(a.plan.Zones), func(z *spec.Zone) bool { return slices.Contains(a.concerned, z.Index) }))
	case "change-grid":
		a.changeGrid(ctx, nodes)
	case "change-sites":
		a.restart(ctx, append(nodes, a.targets("api")...)...)
		for _, site := range a.next.Sites[len(a.plan.Sites):] {
			a.speakFor(ctx, site, &a.clients)
		}
	case "start-agents":
		a.boot(nodes...)
		a.recover(ctx, nodes...)
		sleep(ctx, a.scale(spec.Fallback)) // in which no relay may be leased on a pass for other settings
		a.recommission(ctx, slices.DeleteFunc(a.toCommission(), func(r *relay) bool { return a.elsewhere(r.name) || r.bypassed }))
		a.note(diary.Entry{Kind: diary.Finished})
	default:
		a.try(fmt.Errorf("the step %q is not in the documents", action))
	}
}

func (a *amender) changeGrid(ctx context.Context, nodes []string) {
	for _, node := range nodes {
		if a.processes[node] != nil && !a.installed(node) {
			a.halt(ctx, node)
			a.forget(node)
		}
	}
	a.do(func() {
		if slices.Contains(a.gone, removedRelay) {
			a.relay(removedRelay).bypassed = true
			a.write(diary.Entry{Kind: diary.Power, Node: a.relay(removedRelay).name})
		}
		a.write(diary.Entry{Kind: diary.Amended})
	})
	if r := a.relay(addedRelay); r.bypassed {
		a.load(ctx, r.name, "next", a.next)
		a.do(func() { r.bypassed = false })
	}
}

// inspect wants what has come to be in service, what has gone to be unknown, and the nodes to keep their numbers.
func (a *amender) inspect(ctx context.Context) {
	site := a.plan.Sites[len(a.plan.Sites)-1]
	a.expect(ctx, "service resumes", func() bool {
		answer := a.request(diary.Entry{Op: "site", Path: "GET /sites/" + site.Name}, "")
		return answer != nil && answer.Saved
	}, "a status of %s is saved", site.Name)
	a.expect(ctx, "service resumes", func() bool {
		answer := a.request(diary.Entry{Op: "relay", Path: "GET /relays/" + addedRelay}, "")
		return answer != nil && answer.Group == a.relay(addedRelay).active()
	}, "%s is shown on its group", addedRelay)
	before := a.contents()
	a.give(ctx, "deploy", a.path(nextPlan), "--grid", a.path("next.toml"), "--inventory", a.path(nextInventory), "--out", a.path("site"))
	a.outcome("amendment finished", bit(!maps.Equal(before, a.contents())), 0, "files that change when the amended plan is deployed again")
	for _, name := range a.gone {
		a.ran(ctx, outcome{"amendment finished", 2, name}, a.ctl("hold", map[bool]string{true: "relay", false: "site"}[name == removedRelay], name)...)
	}
}
