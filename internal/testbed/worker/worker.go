// Package worker is the inside of the processes that the launcher starts. Each takes its orders from a
// socket that it inherits, so failures and controls can be reached neither from a command line nor
// from the network.
package worker

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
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

// ByZone names the environment variable that has host.Division.ByZone. The loops are made before any order is read.
const ByZone = "EPOCHRELAY_BY_ZONE"

// process is one loop of a process that holds agents, or the relays and sites of one substation.
type process struct {
	*service.Process
	*child
	log     *Log
	inbox   *inbox
	transit transit
	members map[node.ID]*member
	// queued has an entry for each node that is starting, stopping or reloading, with the orders that wait for that.
	queued map[node.ID][]*Order
	// record is kept here so that an event costs no allocation.
	record history.Record
	// completed has each zone's last certificate that a relay has put together.
	completed map[int]node.Certificate
}

// child is what a process's loops share. It does not change once it has been briefed.
type child struct {
	loops []*process
	// launcher belongs to the first loop.
	launcher *pipe.Pipe
	brief    *Brief
	rival    Rival
	tallies  *Tallies
	runner   *service.Runner
}

func newChild(loops service.Loops) *child {
	c := &child{runner: service.NewRunner(loops...)}
	for _, base := range loops {
		p := &process{Process: base, child: c, inbox: inboxOf(base.Loop), members: map[node.ID]*member{}, queued: map[node.ID][]*Order{}}
		p.completed = map[int]node.Certificate{}
		p.transit.open(p)
		c.loops = append(c.loops, p)
	}
	return c
}

// Main is the whole life of a process. It ends when the launcher does.
func Main() error { return MainOf(nil) }

// MainOf is Main with a rival's nodes, if there is one.
func MainOf(rival Rival) error {
	loops, err := service.NewLoops(host.Division{Loops: min(runtime.GOMAXPROCS(0), host.MostLoops), ByZone: os.Getenv(ByZone) == "true"})
	if err != nil {
		return err
	}
	service.TakeProcessors(len(loops))
	c, first := newChild(loops), loops[0]
	c.rival = rival
	if c.launcher, err = pipe.Attach(first.Loop, launcherFD, c.deal, func() { first.Stop(nil) }); err != nil {
		return fmt.Errorf("only a run starts this command: %w", err)
	}
	if err := loops.Run(); err != nil || c.brief == nil {
		return cmp.Or(err, errors.New("only a run starts this command"))
	}
	return nil
}

// deal gives an order to its node's loop.
func (c *child) deal(o *Order) {
	first, p := c.loops[0], c.loops[c.loops[0].Division().LoopOf(o.Node)]
	switch {
	case c.brief == nil:
		if err := c.begin(o.Brief); err != nil {
			first.Stop(err)
		}
	case p == first:
		p.take(o)
	default:
		p.Post(func() { p.take(o) })
	}
}

// tell sends the launcher news, which must not change afterwards.
func (p *process) tell(news *News) {
	if first := p.loops[0]; p == first {
		p.launcher.Send(news)
	} else {
		first.Post(func() { p.launcher.Send(news) })
	}
}

func (c *child) begin(brief *Brief) (err error) {
	if brief == nil || len(brief.Logs) != len(c.loops) {
		return errors.New("the first order has no brief for each loop")
	}
	var loops service.Loops
	for i, p := range c.loops {
		loops = append(loops, p.Process)
		if p.log, err = CreateLog(p.Loop, brief.Logs[i]); err != nil {
			return err
		}
	}
	if brief.Writes != "" {
		loops.ShareWrites(brief.Writes) // until the process is killed
	}
	if brief.Served {
		service.RunTogether()
	}
	c.brief = brief
	c.tallies, err = mapTallies(talliesFD)
	return err
}
