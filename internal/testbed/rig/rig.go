// Package rig is the inside of the processes that the launcher starts: those that hold nodes, and
// those that simulate the grid. Each takes its orders from a socket that it inherits, so faults and
// controls can be reached neither from a command line nor from the network.
package rig

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/cable"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// The descriptors that a process inherits, besides its output.
const (
	launcherFD = 0
	talliesFD  = 3
)

// Order goes from the launcher to a process. The first has a Brief; paths start at the work folder,
// which is the process's own.
type Order struct {
	Brief *Brief `json:"brief,omitempty"`

	Node node.ID       `json:"node,omitzero"`
	Verb timeline.Verb `json:"verb,omitzero"`
	// Slot is the node's tally. It comes with Start, and Impairment with Start and Impair.
	Slot       int                  `json:"slot,omitzero"`
	Impairment equipment.Impairment `json:"impairment,omitzero"`

	// Zero tells a grid process when the scenario begins.
	Zero  time.Duration `json:"zero,omitzero"`
	Drill *Drill        `json:"drill,omitempty"`
}

// Brief is what a process is for.
type Brief struct {
	// Log is empty if no history is kept.
	Log string `json:"log"`
	// Socket is where the simulated grid listens. Agents have none.
	Socket  string       `json:"socket,omitzero"`
	Control node.Control `json:"control,omitzero"`
	// Packed says that the process has several nodes, and so itself records their starts and stops.
	Packed bool `json:"packed,omitzero"`
	// Grid is the file of a grid process's GridBrief.
	Grid string `json:"grid,omitzero"`
}

// News goes from a process to the launcher.
type News struct {
	// An agent was Elected in this term, or has Recovered.
	Node      node.ID `json:"node,omitzero"`
	Elected   uint64  `json:"elected,omitzero"`
	Recovered bool    `json:"recovered,omitzero"`
	// Listening says that a grid process is ready for its nodes.
	Listening bool `json:"listening,omitzero"`
	// Drill says what a drill did in the zone of Node.
	Drill string `json:"drill,omitzero"`
}

// process is what both kinds of process have.
type process struct {
	*service.Process
	launcher *cable.Cable
	brief    *Brief
	log      *Log
	obey     func(*Order) error
}

// Main is the whole life of a process. It ends when the launcher does.
func Main() error {
	base, err := service.NewProcess()
	if err != nil {
		return err
	}
	p := &process{Process: base}
	p.obey = p.begin
	take := func(o *Order) { p.check(p.obey(o)) }
	if p.launcher, err = cable.Attach(p.Loop, launcherFD, take, func() { p.Stop(nil) }); err != nil {
		return fmt.Errorf("only a run starts this command: %w", err)
	}
	if err := p.Run(); err != nil || p.brief == nil {
		return cmp.Or(err, errors.New("only a run starts this command"))
	}
	return nil
}

func (p *process) check(err error) {
	if err != nil {
		p.Stop(err)
	}
}

func (p *process) begin(o *Order) (err error) {
	if p.brief = o.Brief; p.brief == nil {
		return errors.New("the first order has no brief")
	}
	if p.log, err = CreateLog(p.Loop, p.brief.Log); err != nil {
		return err
	}
	if p.brief.Grid != "" {
		return p.becomeGrid()
	}
	return p.becomeNodes()
}
