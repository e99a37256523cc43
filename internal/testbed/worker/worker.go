// Package worker is the inside of the processes that the launcher starts. Each takes its orders from a
// socket that it inherits, so failures and controls can be reached neither from a command line nor
// from the network.
package worker

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/pipe"
)

// The descriptors that a process inherits, besides its output.
const (
	launcherFD = 0
	talliesFD  = 3
)

// process holds agents, or the relays and sites of one substation.
type process struct {
	*service.Process
	launcher *pipe.Pipe
	brief    *Brief
	rival    Rival
	log      *Log
	tallies  *Tallies
	runner   *service.Runner
	inbox    *inbox
	transit  transit
	members  map[node.ID]*member
	// queued has an entry for each node that is starting, stopping or reloading, with the orders that wait for that.
	queued map[node.ID][]*Order
	// record is kept here so that an event costs no allocation.
	record history.Record
}

func newProcess(base *service.Process) *process {
	p := &process{Process: base, inbox: inboxOf(base.Loop), runner: service.NewRunner(base), members: map[node.ID]*member{}, queued: map[node.ID][]*Order{}}
	p.transit.open(p)
	return p
}

// Main is the whole life of a process. It ends when the launcher does.
func Main() error { return MainOf(nil) }

// MainOf is Main with a rival's nodes, if there is one.
func MainOf(rival Rival) error {
	base, err := service.NewProcess()
	if err != nil {
		return err
	}
	p := newProcess(base)
	p.rival = rival
	if p.launcher, err = pipe.Attach(p.Loop, launcherFD, p.take, func() { p.Stop(nil) }); err != nil {
		return fmt.Errorf("only a run starts this command: %w", err)
	}
	if err := p.Run(); err != nil || p.brief == nil {
		return cmp.Or(err, errors.New("only a run starts this command"))
	}
	return nil
}

func (p *process) begin(o *Order) (err error) {
	if p.brief = o.Brief; p.brief == nil {
		return errors.New("the first order has no brief")
	}
	if p.brief.Writes != "" {
		p.ShareWrites(p.brief.Writes) // until the process is killed
	}
	if p.log, err = CreateLog(p.Loop, p.brief.Log); err == nil {
		p.tallies, err = mapTallies(talliesFD)
	}
	return err
}
