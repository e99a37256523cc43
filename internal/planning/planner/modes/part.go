package modes

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

var (
	errShared    = errors.New("it shares a tree of relays with another feeder, whose mode could differ")
	errOneFeeder = errors.New("it moves load within one feeder, which the normal groups would have to cover")
)

// part is a part of the grid with its normal plan. Relays go by their places in Part.Relays.
type part struct {
	// unwanted is set once no mode will be planned.
	unwanted *atomic.Bool
	*study.Study
	ladders []study.Ladder
	normal  []*Group
	// parent is the next relay towards the source in the normal topology, grid.None for a head, or onTie.
	parent []int
	// trunk marks the relays of the main line, and those on ties.
	trunk []bool
	// moves says whether a relay may have other modes' defaults.
	moves []bool
	// homes gives each feeder's chain in the normal topology, and aways each transfer's, by whether laterals may stop tripping.
	homes map[int]func() (*bounds.Chain, error)
	aways map[int]map[bool]func() (*bounds.Chain, error)
	// restsIn says whether a relay may stop tripping: in a fast trip, or in any other mode.
	restsIn func(relay int, fastTrip bool) bool
	// normalFails is set if the ladders have failed their own proof.
	normalFails bool
}

const onTie = grid.None - 1

func newPart(s *study.Study, ladders []study.Ladder) (*part, error) {
	count := len(s.Part.Relays)
	p := &part{
		Study: s, ladders: ladders, parent: slices.Repeat([]int{onTie}, count), trunk: slices.Repeat([]bool{true}, count),
		moves: make([]bool, count), homes: map[int]func() (*bounds.Chain, error){}, aways: map[int]map[bool]func() (*bounds.Chain, error){},
		unwanted: new(atomic.Bool),
	}
	for _, ladder := range ladders {
		p.normal = append(p.normal, &Group{Settings: *ladder.Default(), Number: len(ladder)})
	}
	p.restsIn = func(r int, fastTrip bool) bool {
		return p.moves[r] && p.parent[r] != grid.None && (fastTrip || !p.isFirstLateral(r))
	}
	g := s.Part.Grid
	for _, feeder := range s.Part.Feeders {
		p.homes[feeder] = sync.OnceValues(func() (*bounds.Chain, error) {
			// A fast trip reaches past a fuse as it does past a relay at rest.
			rests := p.mayRest(g.Feeders[feeder].FireRisk)
			passed := func(index int) bool { return rests(index) || study.Melts(&g.Relays[index]) }
			scope := bounds.Scope{Transfer: study.Normal, Feeders: []int{feeder}, MayRest: passed}
			if g.Feeders[feeder].FireRisk {
				scope.Closely, scope.Cold = true, true
			}
			return p.chain(scope)
		})
	}
	for _, transfer := range s.Part.Transfers {
		p.aways[transfer] = map[bool]func() (*bounds.Chain, error){}
		for _, laterals := range [...]bool{false, true} {
			p.aways[transfer][laterals] = sync.OnceValues(func() (*bounds.Chain, error) { return p.awayChain(transfer, laterals) })
		}
	}
	return p, p.traceTrunks()
}

// traceTrunks follows each head through its reclosers, and the relays on the same wire as itself.
func (p *part) traceTrunks() error {
	tree, err := p.Part.Tree()
	if err != nil {
		return err
	}
	g := p.Part.Grid
	for _, section := range tree.Sections {
		if section.Depth == 0 {
			continue
		}
		r, parent := grid.Local(p.Part.Relays, section.Relay), grid.Local(p.Part.Relays, tree.Sections[section.Parent].Relay)
		if p.parent[r] = parent; parent != grid.None {
			relay, wire := p.relay(r), g.Lines[p.relay(parent).Line].Conductor
			p.trunk[r] = p.trunk[parent] && relay.Fixed == nil && (len(relay.OpenS) > 0 || g.Lines[relay.Line].Conductor == wire)
		}
	}
	return nil
}

func (p *part) relay(r int) *grid.Relay { return &p.Part.Grid.Relays[p.Part.Relays[r]] }

func (p *part) isFirstLateral(r int) bool { return !p.trunk[r] && p.trunk[p.parent[r]] }

func (p *part) isSpur(r int) bool { return !p.trunk[r] && !p.trunk[p.parent[r]] }

func (p *part) movable(r int) bool { return p.moves[r] }

// changes says whether a relay ever changes group, and so may be blind for a moment that margins must allow for.
func (p *part) changes(r int) bool {
	return (p.moves[r] || len(p.ladders[r]) > 1) && !exposes(p.relay(r))
}

func (p *part) mayRest(fastTrip bool) func(index int) bool {
	return func(index int) bool { return p.restsIn(grid.Local(p.Part.Relays, index), fastTrip) }
}

// chain refuses feeders whose relays pair with those of others.
func (p *part) chain(scope bounds.Scope) (*bounds.Chain, error) {
	scope.Unwanted = p.unwanted
	chain, err := bounds.NewChain(p.Part, scope)
	if err == nil && slices.ContainsFunc(chain.Posts, func(post *bounds.Post) bool { return !slices.Contains(scope.Feeders, chain.Relay(post.Unit).Feeder) }) {
		err = errShared
	}
	return chain, err
}

// home returns a feeder in the normal topology.
func (p *part) home(feeder int, kind plan.Kind, haste haste) (*world, error) {
	chain, err := p.homes[feeder]()
	if err != nil {
		return nil, err
	}
	return p.newWorld(chain, "normal topology, every site at nameplate", nil, kind, haste), nil
}
