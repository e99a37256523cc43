package launch

import (
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// longestGathering is how long a process waits for the rest of its members' orders. Each station gives its own, on its own loop.
const longestGathering = 100 * time.Millisecond

// whole turns the orders of a failure that strikes all of a process's nodes into one signal. It belongs to the owner's loop.
//
// A `kill` or a `pause` of a `server` or a `substation` is SIGKILL or SIGSTOP for the process that serves its nodes.
//
//reference:testbed Failures on real processes
type whole struct {
	// out has the members that are dead or paused.
	out map[node.ID]bool
	// withheld has the orders that the child has not been given, since a signal is to stand for them.
	withheld map[node.ID]world.Verb
	// stopped is set between SIGSTOP and SIGCONT.
	stopped bool
	timer   *host.Timer
}

// gather takes in an order for one of several members, and reports whether the child is not to be given it.
func (p *process) gather(id node.ID, verb world.Verb, ofWhole bool) (taken bool) {
	w := &p.whole
	if w.out == nil {
		w.out, w.withheld, w.timer = map[node.ID]bool{}, map[node.ID]world.Verb{}, p.owner.NewTimer(p.passOnWithheld)
	}
	switch verb {
	case world.Kill, world.Pause:
		w.out[id] = true
		delete(w.withheld, id)
		if ofWhole {
			w.withheld[id] = verb
			w.timer.Set(host.Now() + longestGathering)
		}
		p.signalIfAllOut()
		return ofWhole
	case world.Resume:
		delete(w.out, id)
		p.thaw()
		taken = w.withheld[id] == world.Pause
		delete(w.withheld, id)
	case world.Start:
		delete(w.out, id)
		p.passOn(id)
	default:
	}
	return taken
}

func (p *process) signalIfAllOut() {
	w := &p.whole
	verbs := slices.Compact(slices.Collect(maps.Values(w.withheld)))
	if len(w.out) < len(p.members) || len(verbs) != 1 || (verbs[0] == world.Pause && w.stopped) {
		return
	}
	for id, verb := range w.withheld {
		p.owner.log.Note(verb, id)
	}
	w.stopped = verbs[0] == world.Pause
	if !w.stopped {
		clear(w.withheld)
	}
	p.signal(verbs[0])
}

// thaw lets the whole process run on. Members that are to stay paused are then paused inside it.
func (p *process) thaw() {
	w := &p.whole
	if !w.stopped {
		return
	}
	for id := range w.withheld {
		p.owner.log.Note(world.Resume, id)
	}
	w.stopped = false
	w.timer.Set(host.Now() + longestGathering)
	p.signal(world.Resume)
}

func (p *process) passOnWithheld() {
	if !p.whole.stopped {
		for id := range p.whole.withheld {
			p.passOn(id)
		}
	}
}

// passOn gives the child an order for which no signal has come.
func (p *process) passOn(id node.ID) {
	if verb, withheld := p.whole.withheld[id]; withheld && p.alive() {
		p.send(&worker.Order{Node: id, Verb: verb})
	}
	delete(p.whole.withheld, id)
}

var signals = map[world.Verb]syscall.Signal{world.Kill: syscall.SIGKILL, world.Pause: syscall.SIGSTOP, world.Resume: syscall.SIGCONT}

// signal kills, pauses or resumes the child.
func (p *process) signal(verb world.Verb) {
	if p.alive() {
		p.dying = verb == world.Kill
		p.owner.check(os.NewSyscallError("kill", syscall.Kill(p.pid, signals[verb])))
	}
}
