package world

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

const (
	// retryEvery is how often the operator tries a node again.
	retryEvery = 50 * time.Millisecond
	// The operator's own failures are numbered from firstOwnFailure, apart from the scenario's.
	firstOwnFailure = 1 << 30
)

// stage is one step of a procedure. The next begins only when do has succeeded for every node,
// and rest has passed.
type stage struct {
	nodes []node.ID
	do    func(node.ID) bool
	rest  time.Duration
}

// operator carries out the scenario's procedures at one station, as the manual says.
type operator struct {
	*World
	*scenario.Operation
	stages []stage
	// keys are those that everyone has after the last stage.
	keys Keys
	// own numbers the failure that keeps each stopped node down, and withdrawn each that keeps a transfer apart.
	own, withdrawn map[node.ID]int
	made           int
	// awaitsNormal is set while a rollout waits to start.
	awaitsNormal bool
	// stopped is when each node was last seen to be stopped.
	stopped map[node.ID]time.Duration
}

func (w *World) operate(operation *scenario.Operation) {
	o := &w.operator
	*o = operator{World: w, Operation: operation, own: map[node.ID]int{}, withdrawn: map[node.ID]int{}, made: firstOwnFailure}
	o.stopped = map[node.ID]time.Duration{}
	for _, procedure := range operation.All() {
		switch procedure {
		case scenario.Rollout, scenario.AddSite:
			o.rollOut()
		case scenario.RotateKeys:
			o.rotateKeys()
		case scenario.ReplaceAgent:
			o.replaceAgents()
		case scenario.RestartAgents:
			o.restartAgents()
		}
	}
	w.chores.Add(w.zero+operation.At, o.proceed)
}

// Unfinished returns an error if the scenario's operation is not done. A rollout rightly does not start
// while a zone cannot find its mode, and the checker judges whether that waits for people.
func (w *World) Unfinished() error {
	unknown := slices.ContainsFunc(w.station.Zones, func(z *plan.Zone) bool { return w.standing[z.Index].logged.Unknown })
	if o := &w.operator; len(o.stages) > 0 && (!unknown || !o.awaitsNormal) {
		return fmt.Errorf("substation %d had %d steps of its %s left when the run ended", w.station.Index, len(o.stages), o.Kind)
	}
	return nil
}

func (o *operator) add(nodes []node.ID, do func(node.ID) bool, rest time.Duration) {
	here := Nodes(o.station)
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(id node.ID) bool { return !slices.Contains(here, id) })
	if len(nodes) > 0 {
		o.stages = append(o.stages, stage{nodes, do, rest})
	}
}

// proceed begins the first of the stages that are left. A node that is cut off is out of the
// operator's reach too.
func (o *operator) proceed() {
	if len(o.stages) == 0 {
		return
	}
	stage := o.stages[0]
	left := len(stage.nodes)
	for _, id := range stage.nodes {
		var attempt func()
		attempt = func() {
			if c := o.Conditions(id); c.In|c.Out != 0 || !stage.do(id) {
				o.chores.Add(o.now+retryEvery, attempt)
			} else if left--; left == 0 {
				o.stages = o.stages[1:]
				o.chores.Add(o.now+stage.rest, o.proceed)
			}
		}
		o.chores.Add(o.now+o.within(o.Pace), attempt)
	}
}

func (o *operator) inflict(kind scenario.Kind, id node.ID) {
	o.made++
	o.own[id] = o.made
	o.Inflict(timeline.Failure{Number: o.made, Event: &scenario.Event{Kind: kind, Target: scenario.Agent}, Node: id})
}

func (o *operator) stop(id node.ID) bool {
	o.inflict(scenario.Kill, id)
	o.stopped[id] = o.driver.Present()
	return true
}

func (o *operator) start(id node.ID) bool {
	o.Inflict(timeline.Failure{Number: o.own[id], End: true})
	delete(o.own, id)
	return true
}

func (o *operator) caughtUp(id node.ID) bool { return o.recovered[id] }

func (o *operator) replan(id node.ID) {
	o.setups[id] = Setup{Replanned: true, Keys: o.setups[id].Keys}
}

func (o *operator) rollOut() {
	route := planner.Route{Waves: slices.Clone(o.Waves), Withheld: o.Withheld, Zones: o.Zones}
	if !route.Concerns(o.station.Zones[0].Index) {
		return
	}
	switch o.Blunder {
	case scenario.WrongOrder:
		slices.Reverse(route.Waves)
	case scenario.NoWithdrawal:
		route.Withheld = nil
	default:
	}
	var withdrawn []node.ID
	modal := slices.ContainsFunc(o.station.Zones, func(z *plan.Zone) bool { return len(z.Modes) > 0 })
	if modal {
		o.add([]node.ID{Starter(o.station)}, o.toNormal, 0)
	}
	for _, step := range deploy.Steps(o.station.Plan, o.Next, route, nil) {
		switch step.Action {
		case deploy.StopAgents:
			if o.Blunder != scenario.AgentsRunning {
				o.add(step.Nodes, o.stop, ready.Quiet)
			}
		case deploy.LoadRelays:
			o.add(step.Nodes, o.change, 0)
		case deploy.Withdraw:
			withdrawn = step.Nodes
			o.add(withdrawn, o.withdraw, 0)
		case deploy.ChangeGrid:
			o.connect(slices.Concat(route.Waves...))
		case deploy.ChangeSites:
			o.add(slices.DeleteFunc(step.Nodes, func(id node.ID) bool { return id.Role() == node.RoleRelay }), o.change, 0)
			o.add(withdrawn, o.restore, 0)
		case deploy.StartAgents:
			if o.Blunder == scenario.AgentsRunning {
				o.add(step.Nodes, o.stop, 0)
			}
			o.add(step.Nodes, func(id node.ID) bool {
				o.replan(id)
				return o.start(id)
			}, 0)
		}
	}
	// New settings need new passes.
	o.add([]node.ID{Starter(o.station)}, func(id node.ID) bool {
		o.replan(id)
		if o.restart(o.station.Zones...); modal {
			o.resumeModes()
		}
		return true
	}, 0)
}

// keepsModes reports whether a zone may be in any of its ordered modes, or on the way to one, while the plan is changed.
func (o *operator) keepsModes(index int) bool {
	zone := o.station.Plan.Zones[index]
	lost := func(m plan.Mode) bool { return m.Kind == plan.Ordered && !slices.Contains(o.Kept[zone.Name], m.Name) }
	return len(o.Kept[zone.Name]) > 0 && !slices.ContainsFunc(zone.Modes, lost) &&
		slices.EqualFunc(zone.Modes, o.Next.Zones[index].Modes, func(a, b plan.Mode) bool { return reflect.DeepEqual(a.Moves, b.Moves) })
}

// connect puts the new site on the grid. The relays that keep their settings have their gateways
// restarted first, since the checker takes up the next table only once all have.
func (o *operator) connect(loaded []planner.Place) {
	o.add(slices.DeleteFunc(o.station.Nodes(), func(id node.ID) bool {
		return id.Role() != node.RoleRelay || slices.Contains(loaded, planner.Place{Zone: id.Zone(), Relay: id.Index()})
	}), o.change, 0)
	for i := range o.station.Sites {
		if site := &o.station.Sites[i]; o.station.Adds(site) {
			o.add([]node.ID{node.Site(site.Index)}, func(id node.ID) bool {
				o.Drill(func(g *truegrid.Grid) { g.Connect(o.now, id) })
				return true
			}, 0)
		}
	}
}

// change stops a relay's or a site's node, and at a later try starts it on the next plan. A relay
// gets its new groups in between, with the default active, once it is not picked up.
func (o *operator) change(id node.ID) bool {
	if o.own[id] == 0 {
		return !o.stop(id)
	}
	r, busy := o.relays[id], false
	if r != nil {
		r.use(func() { busy = !r.Idle() })
	}
	if busy || o.now <= o.stopped[id] {
		return false
	}
	o.replan(id)
	if o.note(history.Replanned, id); r != nil {
		r.use(func() {
			spec := o.relaySpec(id)
			if o.keepsModes(id.Zone()) { // its settings are the same, and nobody selects another default
				spec.Start = max(spec.Start, r.Read().Group)
			}
			r.Load(spec)
		})
	}
	return o.start(id)
}

// withdraw gives a transfer's node the next plan once it is back to normal. Its zones then refuse
// all that it sends, which the history shows as a partition.
func (o *operator) withdraw(id node.ID) bool {
	if !o.grid.Withhold(id, true) || !o.change(id) {
		return false
	}
	o.made++
	o.withdrawn[id] = o.made
	o.noteRefusal(history.Inject, id)
	return true
}

func (o *operator) restore(id node.ID) bool {
	o.grid.Withhold(id, false)
	o.noteRefusal(history.Heal, id)
	return true
}

func (o *operator) noteRefusal(kind history.Kind, id node.ID) {
	failure := &history.Failure{Kind: string(scenario.Partition), Nodes: []node.ID{id}}
	o.Add(&history.Record{At: o.now, Kind: kind, ID: o.withdrawn[id], Failure: failure})
}

// rekey has every node take a new set of keys. A dead one finds them when it starts.
func (o *operator) rekey(keys Keys) {
	o.keys = keys
	o.add(Nodes(o.station), func(id node.ID) bool {
		if o.State(id).Paused {
			return false
		}
		o.setups[id] = Setup{Replanned: o.setups[id].Replanned, Keys: keys}
		o.order(Order{Node: id, Verb: Rekey})
		return true
	}, 0)
}

func (o *operator) rotateKeys() {
	same, next := o.keys.next(Nodes(o.station)), o.keys.next(Nodes(o.station))
	for id := range same {
		same[id]--
	}
	if o.Blunder != scenario.NoOverlap {
		o.rekey(Keys{InUse: same, Also: next})
		o.rekey(Keys{InUse: next, Also: same})
	}
	o.rekey(Keys{InUse: next})
}

// replaceAgents replaces a machine that has one agent of each zone.
func (o *operator) replaceAgents() {
	var agents []node.ID
	for _, zone := range o.station.Zones {
		agents = append(agents, node.Agent(zone.Index, o.random.IntN(zone.Agents)))
	}
	o.add(agents, func(id node.ID) bool {
		// As with any lost disk, the zone must be left a majority of sound ones.
		dies := o.CanLoseDisk(id)
		if dies {
			o.inflict(scenario.Wipe, id)
		}
		return dies
	}, 0)
	o.rekey(Keys{InUse: o.keys.next(agents)})
	o.add(agents, o.start, 0)
	o.add(agents, o.caughtUp, 0)
}

func (o *operator) restartAgents() {
	for i := 0; ; i++ {
		var agents []node.ID
		for _, zone := range o.station.Zones {
			if i < zone.Agents {
				agents = append(agents, node.Agent(zone.Index, i))
			}
		}
		if agents == nil {
			return
		}
		o.add(agents, func(id node.ID) bool { return o.stop(id) && o.start(id) }, 0)
		o.add(agents, o.caughtUp, 0)
	}
}

// Turn counts a node's changes of plan.
func (s Setup) Turn() int {
	if s.Replanned {
		return 1
	}
	return 0
}
