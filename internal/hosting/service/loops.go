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
	// Moving largePerLoop feeders of largeFeeder relays or more takes a loop as long as a wave does. More would wait for each other.
	largeFeeder, largePerLoop = 24, 2
	mostLoops                 = 32
)

// Divide gives a machine's nodes as many loops as they have work for, if it has the cores.
func Divide(nodes []node.ID) host.Division {
	count, relays, large := map[node.Role]int{}, map[int]int{}, 0
	for _, id := range nodes {
		count[id.Role()]++
		if id.Role() == node.RoleRelay {
			relays[id.Zone()]++
		}
	}
	for _, size := range relays {
		if size >= largeFeeder {
			large++
		}
	}
	shared := max(1, count[node.RoleAgent]/zonesPerLoop, count[node.RoleRelay]/relaysPerLoop)
	if isSubstation := len(relays) <= zonesPerLoop; isSubstation && large/largePerLoop > shared {
		return host.Division{Loops: (len(relays) + largePerLoop - 1) / largePerLoop, ByZone: true}
	}
	return host.Division{Loops: min(shared, mostLoops)}
}

// TakeCores is Divide for this process. GOMAXPROCS and its cores both limit the loops.
func TakeCores(nodes []node.ID) host.Division {
	d := Divide(nodes)
	d.Loops = min(runtime.GOMAXPROCS(0), d.Loops)
	if d.Loops > 1 {
		runtime.SetDefaultGOMAXPROCS() // which goes by the process's affinity and its cgroup's quota
		d.Loops = min(d.Loops, runtime.GOMAXPROCS(0))
		TakeProcessors(d.Loops)
	}
	return d
}

// TakeProcessors gives Go's scheduler one for each loop, and some to spare if there are several. A loop at work does not yield,
// so in a burst the writer, and the poll that wakes other loops, would wait for 10 ms. The kernel shares the cores out more finely.
func TakeProcessors(loops int) {
	const mostSpare = 6
	runtime.GOMAXPROCS(loops + min(loops-1, mostSpare))
}

// Loops are those of one process of the operating system. They share its addresses, its writer and its rush, and nothing else.
type Loops []*Process

// NewLoops returns those of a division, with no nodes.
func NewLoops(d host.Division) (loops Loops, err error) {
	team := make([]*host.Loop, d.Loops)
	for i := range team {
		p, err := NewProcess()
		if err != nil {
			loops.close()
			return nil, err
		}
		loops, team[i] = append(loops, p), p.Loop
		p.rush = loops[0].rush
	}
	host.Team(d.ByZone, team...)
	return loops, nil
}

// Of returns the loop that a node runs on.
func (loops Loops) Of(id node.ID) *Process { return loops[loops[0].Division().LoopOf(id)] }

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
