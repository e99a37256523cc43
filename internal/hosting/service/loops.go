package service

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// zonesPerLoop weighs the time that an order for all of a loop's zones takes against the wake-ups that they share.
	// See journal/several-loops.md.
	zonesPerLoop = 16
	// relaysPerLoop are those of as many large feeders. A relay's node has no work for its zone as a whole.
	relaysPerLoop = 40 * zonesPerLoop
	mostLoops     = 32
)

// LoopsFor is how many loops a machine's nodes have work for, if it has the cores.
func LoopsFor(nodes []node.ID) int {
	count := map[node.Role]int{}
	for _, id := range nodes {
		count[id.Role()]++
	}
	return min(max(1, count[node.RoleAgent]/zonesPerLoop, count[node.RoleRelay]/relaysPerLoop), mostLoops)
}

// TakeCores returns how many loops the process should give some nodes. GOMAXPROCS and its cores both limit that.
func TakeCores(nodes []node.ID) (loops int) {
	loops = min(runtime.GOMAXPROCS(0), LoopsFor(nodes))
	if loops > 1 {
		runtime.SetDefaultGOMAXPROCS() // which goes by the process's affinity and its cgroup's quota
		loops = min(loops, runtime.GOMAXPROCS(0))
		TakeProcessors(loops)
	}
	return loops
}

// TakeProcessors gives Go's scheduler one for each loop, and some to spare if there are several. A loop at work does not yield,
// so in a burst the writer, and the poll that wakes other loops, would wait for 10 ms. The kernel shares the cores out more finely.
func TakeProcessors(loops int) {
	const mostSpare = 6
	runtime.GOMAXPROCS(loops + min(loops-1, mostSpare))
}

// Loops are those of one process of the operating system. They share its addresses and its writer, and nothing else.
type Loops []*Process

// NewLoops returns so many, with no nodes.
func NewLoops(count int) (loops Loops, err error) {
	team := make([]*host.Loop, count)
	for i := range team {
		p, err := NewProcess()
		if err != nil {
			loops.close()
			return nil, err
		}
		loops, team[i] = append(loops, p), p.Loop
	}
	host.Team(team...)
	return loops, nil
}

// Of returns the loop that a node runs on.
func (loops Loops) Of(id node.ID) *Process { return loops[host.LoopOf(id, len(loops))] }

// Run runs all until one stops, and returns why.
func (loops Loops) Run() error {
	var others errgroup.Group
	run := func(p *Process) error {
		defer func() {
			for _, other := range loops {
				other.Post(func() { other.Stop(nil) })
			}
		}()
		return p.Run()
	}
	for _, p := range loops[1:] {
		others.Go(func() error { return run(p) })
	}
	return cmp.Or(run(loops[0]), others.Wait())
}

func (loops Loops) close() {
	for _, p := range loops {
		p.Close()
	}
}
