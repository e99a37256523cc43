package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const (
	// retryEvery is how often the operator tries a node again.
	retryEvery = 50 * time.Millisecond
	// The operator's own upsets are numbered from firstOwnUpset, apart from the scenario's.
	firstOwnUpset = 1 << 30
)

// stage is one step of a procedure. The next begins only when do has succeeded for every node,
// and rest has passed.
type stage struct {
	nodes []node.ID
	do    func(*process) bool
	rest  time.Duration
}

// operator carries out the scenario's procedure at one station, as the manual says.
type operator struct {
	*station
	*scenario.Operation
	stages []stage
	chores timeline.Agenda[func()]
	// stopped numbers the upset that keeps each stopped agent down, or each withdrawn transfer apart.
	stopped map[node.ID]int
	made    int
}

func (s *station) newOperator() *operator {
	o := &operator{station: s, Operation: &s.run.timeline.Scenario.Operation, stopped: map[node.ID]int{}, made: firstOwnUpset}
	switch o.Kind {
	case scenario.Rollout:
		o.rollOut()
	case scenario.RotateKeys:
		o.rotateKeys()
	case scenario.ReplaceAgent:
		o.replaceAgents()
	case scenario.RestartAgents:
		o.restartAgents()
	}
	return o
}

func (o *operator) add(nodes []node.ID, do func(*process) bool, rest time.Duration) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(id node.ID) bool { return o.processes[id] == nil })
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
			if p := o.processes[id]; p.impairment.In|p.impairment.Out != 0 || !stage.do(p) {
				o.chores.Add(o.now+retryEvery, attempt)
			} else if left--; left == 0 {
				o.stages = o.stages[1:]
				o.chores.Add(o.now+stage.rest, o.proceed)
			}
		}
		o.chores.Add(o.now+o.within(o.Pace), attempt)
	}
}

func (o *operator) unfinished() error {
	if len(o.stages) > 0 {
		return fmt.Errorf("substation %d had %d steps of its %s left when the run ended", o.Index, len(o.stages), o.Kind)
	}
	return nil
}

func (o *operator) inflict(kind scenario.Kind, p *process) {
	o.made++
	o.stopped[p.id] = o.made
	o.direct(timeline.Upset{Number: o.made, Event: &scenario.Event{Kind: kind, Target: scenario.Agent}, Node: p.id})
}

func (o *operator) stop(p *process) bool {
	o.inflict(scenario.Kill, p)
	return true
}

func (o *operator) start(p *process) bool {
	o.direct(timeline.Upset{Number: o.stopped[p.id], End: true})
	return true
}

func recovered(p *process) bool { return p.machine != nil && p.recovered }

func (o *operator) rollOut() {
	route := planner.Route{Waves: slices.Clone(o.Waves), Withheld: o.Withheld}
	switch o.Blunder {
	case scenario.WrongOrder:
		slices.Reverse(route.Waves)
	case scenario.NoWithdrawal:
		route.Withheld = nil
	default:
	}
	var withdrawn []node.ID
	for _, step := range deploy.Steps(o.Plan, o.station.Next, route) {
		switch step.Action {
		case deploy.StopAgents:
			if o.Blunder != scenario.AgentsRunning {
				o.add(step.Nodes, o.stop, deploy.Quiet)
			}
		case deploy.LoadRelays:
			o.add(step.Nodes, o.loadRelay, 0)
		case deploy.Withdraw:
			withdrawn = step.Nodes
			o.add(withdrawn, o.withdraw, 0)
		case deploy.ChangeSites:
			o.add(step.Nodes, o.changeSite, 0)
			o.add(withdrawn, o.restore, 0)
		case deploy.StartAgents:
			if o.Blunder == scenario.AgentsRunning {
				o.add(step.Nodes, o.stop, 0)
			}
			o.add(step.Nodes, func(p *process) bool {
				p.replanned = true
				return o.start(p)
			}, 0)
		}
	}
}

// loadRelay gives a relay its new groups, with the default active. It is blind for its switch time.
func (o *operator) loadRelay(p *process) bool {
	if p.machine == nil || p.paused {
		return false
	}
	if p.device.Advance(o.now); p.device.State(0).Busy {
		return false
	}
	p.kill()
	o.note(history.Replanned, p.id)
	o.note(history.Start, p.id)
	p.replanned = true
	p.boot(true)
	return true
}

// changeSite replaces a site's node. The plant runs on, at the level in force.
func (o *operator) changeSite(p *process) bool {
	if p.machine == nil || p.paused {
		return false
	}
	p.step()
	o.note(history.Replanned, p.id)
	p.replanned = true
	p.boot(true)
	return true
}

// withdraw gives a transfer's node the next plan once it is back to normal. Its zones then refuse
// all that it sends, which the history shows as a partition.
func (o *operator) withdraw(p *process) bool {
	if !o.grid.Withhold(p.id, true) || !o.changeSite(p) {
		return false
	}
	o.made++
	o.stopped[p.id] = o.made
	o.noteRefusal(history.Inject, p)
	return true
}

func (o *operator) restore(p *process) bool {
	o.grid.Withhold(p.id, false)
	o.noteRefusal(history.Heal, p)
	return true
}

func (o *operator) noteRefusal(kind history.Kind, p *process) {
	failure := &history.Failure{Kind: string(scenario.Partition), Nodes: []node.ID{p.id}}
	o.Add(&history.Record{At: o.now, Kind: kind, ID: o.stopped[p.id], Failure: failure})
}

// reload has nodes take a new set of keys. A dead one finds them when it starts.
func (o *operator) reload(nodes []node.ID, folder keyFolder) {
	o.add(nodes, func(p *process) bool {
		if !p.paused {
			p.keys.keyFolder = folder
			p.keys.generation++
		}
		return !p.paused
	}, 0)
}

func (o *operator) rotateKeys() {
	all := o.Nodes()
	if o.Blunder != scenario.NoOverlap {
		o.reload(all, keyFolder{changing: all, overlap: true})
		o.reload(all, keyFolder{changing: all, overlap: true, switched: true})
	}
	o.reload(all, keyFolder{changing: all, switched: true})
}

// replaceAgents replaces a machine that has one agent of each zone.
func (o *operator) replaceAgents() {
	var agents []node.ID
	for _, zone := range o.Part.Feeders {
		agents = append(agents, node.Agent(zone, o.random.IntN(o.Plan.Zones[zone].Agents)))
	}
	o.add(agents, func(p *process) bool {
		// As with any lost disk, the zone must be left a majority of sound ones.
		dies := o.director.CanLoseDisk(p.id)
		if dies {
			o.inflict(scenario.Wipe, p)
		}
		return dies
	}, 0)
	o.reload(o.Nodes(), keyFolder{changing: agents, switched: true})
	o.add(agents, o.start, 0)
	o.add(agents, recovered, 0)
}

func (o *operator) restartAgents() {
	for i := 0; ; i++ {
		var agents []node.ID
		for _, zone := range o.Part.Feeders {
			if i < o.Plan.Zones[zone].Agents {
				agents = append(agents, node.Agent(zone, i))
			}
		}
		if agents == nil {
			return
		}
		o.add(agents, func(p *process) bool { return o.stop(p) && o.start(p) }, 0)
		o.add(agents, recovered, 0)
	}
}
