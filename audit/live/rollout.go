package live

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file changes the plan, by docs/rollout.md and by what each step prints.

const nextPlan = "next/plan.jsonl.gz"

// faults gives the true currents by which mixed pairs are judged. Each seed has its own load.
const faults = `duration = "120s"
grid = {file = "grid.toml", plan = "plan/plan.jsonl.gz"}
event = [{kind = "short_circuit", rate = 1}, {kind = "churn", rate = 1}, {kind = "switching", rate = 0.1}]
`

// revise plans for more load, and for fewer groups, so that the defaults' numbers change.
func (o *operator) revise(ctx context.Context) {
	grid, err := os.ReadFile(o.path("grid.toml"))
	next := strings.NewReplacer("max_load = 1.0", "max_load = 1.3", fmt.Sprint("groups = ", o.groups()), fmt.Sprint("groups = ", 2*o.groups()/3)).Replace(string(grid))
	o.try(errors.Join(err, os.WriteFile(o.path("next.toml"), []byte(next), 0o644)))
	o.give(ctx, "plan", o.path("next.toml"), "--every-group", "--scheme", "leases", "--out", o.path("next"), "--after", o.path(diary.PlanFile), "--after-grid", o.path("grid.toml"))
}

// study gives the checker the next plan, and faults under every transfer that has not been withdrawn.
func (o *operator) study(ctx context.Context, next *spec.Plan, concerned []int) {
	change := diary.Change{Plan: next, Zones: next.Zones, Concerned: concerned, Currents: spec.Grading{}}
	o.try(os.WriteFile(o.path("faults.toml"), []byte(faults), 0o644))
	for seed := range 1 + 5*bit(!o.Short) {
		dir := o.path(fmt.Sprint("faults-", seed))
		o.give(ctx, "sim", o.path("faults.toml"), "--seed", strconv.Itoa(seed), "--out", dir)
		o.try(replay.Observe(dir, change.Currents, o.withdrawn))
	}
	body, err := json.Marshal(change)
	o.try(err)
	o.note(diary.Entry{Kind: diary.Rollout, Body: body})
}

// load gives a relay its groups from a plan's groups.csv, once it is not picked up.
func (o *operator) load(ctx context.Context, node, dir string, p *spec.Plan) {
	var zone, index int
	_, err := fmt.Sscanf(node, "r%d.%d", &zone, &index)
	groups, readErr := spec.ReadGroups(o.path(dir, "groups.csv"))
	if o.try(errors.Join(err, readErr)); o.err != nil {
		return
	}
	r, planned := o.relayOf(node), &p.Zones[zone].Relays[index]
	ladder, _ := json.Marshal(groups.Of(planned.Name)) // numbers and names
	o.try(await(ctx, "a dropout", func() (done bool) {
		o.do(func() {
			if done = !r.picked; done {
				r.stamp = groups.Stamp(planned.Name)
				o.write(diary.Entry{Kind: diary.Load, Node: node, Body: ladder, Value: r.stamp})
				r.load(planned)
			}
		})
		return done
	}))
}

func (o *operator) relayOf(node string) *relay {
	return o.relays[slices.IndexFunc(o.relays, func(r *relay) bool { return r.name == node })]
}

// loadWave leaves running the gateways that read a stamp. It loads their relays last, and first sees that no word stands in for that.
func (o *operator) loadWave(ctx context.Context, nodes []string, next *spec.Plan, pause time.Duration) {
	var watched []*relay
	for _, node := range nodes {
		if r := o.relayOf(node); r.showsStamp {
			watched = append(watched, r)
			continue
		}
		o.halt(ctx, node)
		o.load(ctx, node, "next", next)
		sleep(ctx, pause)
	}
	groups, err := spec.ReadGroups(o.path("next", "groups.csv"))
	if o.try(err); o.err != nil {
		return
	}
	for _, r := range watched {
		if groups.Stamp(r.planned.Name) != r.stamp {
			o.ran(ctx, outcome{"stamps", 2, r.planned.Name}, o.nextStep...)
		}
		o.load(ctx, r.name, "next", next)
		sleep(ctx, pause)
	}
}

func (o *operator) changePlan(ctx context.Context) error {
	site := o.path("site")
	o.revise(ctx)
	next, err := spec.ReadPlan(o.path(nextPlan))
	if err != nil {
		return err
	}
	// Holds must outlast the change, whichever way the default's number moves.
	for zone, z := range next.Zones {
		for i, r := range z.Relays {
			if i == 0 && zone == 0 || len(r.Ladder) > len(o.plan.Zones[zone].Relays[i].Ladder) {
				o.request(diary.Entry{Op: "hold", Node: fmt.Sprintf("r%d.%d", zone, i), Path: "PUT /relays/" + r.Name + "/hold"}, "")
			}
		}
	}
	begin := func(from, to string) []string {
		return []string{"rollout", "begin", site, "--from", o.path(from), "--to", o.path(to), "--grid", o.path("grid.toml"), "--inventory", o.path("inventory.toml")}
	}
	o.refused(ctx, "is not the plan", begin(nextPlan, diary.PlanFile)...)
	o.takeSteps(ctx, o.give(ctx, begin(diary.PlanFile, nextPlan)...), func(ctx context.Context, action string, nodes []string) {
		if action != "start-agents" {
			o.refused(ctx, "middle of a rollout", begin(diary.PlanFile, nextPlan)...)
		}
		o.follow(ctx, action, nodes, next)
	})
	return ctx.Err()
}

// takeSteps takes those that a command has listed, and has each followed once the machines have their folders.
func (o *operator) takeSteps(ctx context.Context, list string, follow func(ctx context.Context, action string, nodes []string)) {
	site := o.path("site")
	steps := regexp.MustCompile(`(?m)^(\d+)\. ([a-z-]+),`).FindAllStringSubmatch(list, -1)
	take := func(number, wait string) []string {
		return []string{"rollout", "step", site, number, "--api", o.apis(), "--ca", o.apiFile("api.crt"), "--wait", wait, "--loaded", "r*"} // only some relays show a stamp
	}
	o.refused(ctx, "step 1 is next", take("2", "0s")...)
	o.awaitLease(ctx)
	for i, step := range steps {
		if step[2] == "withdraw" { // the ties are withdrawn first, and nobody asks for one until its node has restarted
			o.transferring.Lock()
		}
		said := o.give(ctx, take(step[1], "30s")...)
		if i+1 < len(steps) {
			o.nextStep = take(steps[i+1][1], "0s")
			// A step can be given again, and status repeats it.
			o.give(ctx, take(step[1], "30s")...)
			said = o.give(ctx, "rollout", "status", site)
			o.refused(ctx, "middle of a rollout", "keys", "announce", site, "*")
			o.refused(ctx, "middle of a rollout", o.deployment("site")...)
		}
		var nodes []string
		for _, line := range regexp.MustCompile(`(?m)^  (\S+)\t`).FindAllStringSubmatch(said, -1) {
			nodes = append(nodes, line[1])
		}
		if step[2] == "stop-agents" && o.Part == Centres { // whose APIs know of the change, for its waiver
			o.refused(ctx, "copy its folder", o.nextStep...)
		} else if step[2] == "stop-agents" {
			o.refused(ctx, "still runs", o.nextStep...)
		}
		o.script.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		if o.ship(o.machines()...); o.err == nil {
			follow(ctx, step[2], nodes)
		}
		if step[2] == "withdraw" {
			o.transferring.Unlock()
		}
	}
	o.awaitLease(ctx)
}

// follow does what a step asks.
func (o *operator) follow(ctx context.Context, action string, nodes []string, next *spec.Plan) {
	switch action {
	case "withdraw":
		o.withdraw(ctx, nodes)
	case "stop-agents":
		for _, node := range o.targets("agents") {
			o.halt(ctx, node)
		}
		o.study(ctx, next, nil) // the next step waits for leases and promises to end
	case "load-relays":
		for _, site := range next.Sites {
			if slices.Contains(o.withdrawn, fmt.Sprint("s", site.Index)) {
				o.request(diary.Entry{Op: diary.Withdrawn, Path: "PUT /transfers/" + site.Name + "?wait=100ms"}, "")
			}
		}
		o.loadWave(ctx, nodes, next, o.scale(100*time.Millisecond))
		// No reboot may bring back an agent, or a loaded relay's gateway that reads no stamp.
		for _, machine := range o.machines() {
			// A restart of the API has the next step wait again for promises to end, so the whole audit makes only one.
			o.unplug(slices.DeleteFunc(o.nodes(machine), func(node string) bool { return node[0] == 'o' && (o.Short || o.waves > 0) })...)
			o.boot(o.nodes(machine)...)
		}
		o.waves++
		for _, node := range append(nodes, o.targets("agents")...) {
			stays := node[0] == 'r' && o.relayOf(node).showsStamp
			o.outcome("rollout withdraws", bit(o.runs(node)), bit(stays), "processes of %s after a reboot", node)
		}
		sleep(ctx, o.scale(1500*time.Millisecond))
	case "change-sites":
		for _, r := range o.relays {
			if o.runs(r.name) {
				nodes = append(nodes, r.name)
			}
		}
		o.restart(ctx, append(nodes, o.targets("api")...)...)
		o.boot(o.targets("everything")...)
	case "start-agents":
		o.boot(o.targets("everything")...)
		o.recover(ctx, o.targets("agents")...)
		o.recommission(ctx, o.toCommission())
		o.try(o.meanwhile(ctx, time.Second, failure{how: "kill", whom: "leaders"}))
	default:
		o.try(fmt.Errorf("the step %q is not in the documents", action))
	}
}

// withdraw leaves the ties' clients to go on asking afterwards.
func (o *operator) withdraw(ctx context.Context, nodes []string) {
	o.restart(ctx, nodes...)
	o.withdrawn = nodes
}

func (o *operator) restart(ctx context.Context, nodes ...string) {
	for _, node := range nodes {
		o.halt(ctx, node)
		o.boot(node)
	}
}

// recommission is due for each relay whose settings have changed, and does no harm to the rest.
func (o *operator) recommission(ctx context.Context, relays []*relay) {
	var nodes []string
	for _, r := range relays {
		o.halt(ctx, r.name)
		nodes = append(nodes, r.name)
	}
	if sleep(ctx, o.scale(spec.Fallback)); o.err == nil {
		o.try(o.commission(ctx, relays))
	}
	o.boot(nodes...)
}
