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
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/pipe"
)

// talliesFD is inherited, after the first loop's pipe and the process's output.
const talliesFD = 3

// pipeFD is a loop's pipe to the launcher. Each has its own, as it would have its own connections to real devices.
func pipeFD(loop int) int {
	if loop == 0 {
		return 0
	}
	return talliesFD + loop
}

// ByZone names the environment variable that has host.Division.ByZone. The loops are made before any order is read.
const ByZone = "EPOCHRELAY_BY_ZONE"

// process is one loop of a process that holds agents, or the relays and sites of one substation.
type process struct {
	*service.Process
	*child
	launcher *pipe.Pipe
	briefed  bool
	log      *Log
	inbox    *inbox
	transit  transit
	members  map[node.ID]*member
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
	// refusal is why the brief could not be carried out.
	briefing sync.Once
	refusal  error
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
	c := newChild(loops)
	c.rival = rival
	for i, p := range c.loops {
		if p.launcher, err = pipe.Attach(p.Loop, pipeFD(i), p.hear, func() { p.Stop(nil) }); err != nil {
			return fmt.Errorf("only a run starts this command: %w", err)
		}
	}
	if err := loops.Run(); err != nil || c.brief == nil {
		return cmp.Or(err, errors.New("only a run starts this command"))
	}
	return nil
}

// hear takes in an order for one of the loop's nodes. The first on each pipe is the brief, which one loop carries out for all.
func (p *process) hear(o *Order) {
	if p.briefed {
		p.take(o)
		return
	}
	p.briefing.Do(func() { p.refusal = p.begin(o.Brief) })
	p.briefed = p.refusal == nil
	if !p.briefed {
		p.Stop(p.refusal)
	}
}

// tell sends the launcher news.
func (p *process) tell(news *News) { p.launcher.Send(news) }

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
