package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// badLink is what an agent's link loses.
type badLink struct {
	share              float64
	in, out, fieldOnly bool
}

func badLinks() (links []badLink) {
	for _, share := range []float64{1, 0.5} {
		for _, fieldOnly := range []bool{true, false} {
			links = append(links, badLink{share, true, true, fieldOnly}, badLink{share, true, false, fieldOnly}, badLink{share, false, true, fieldOnly})
		}
	}
	return links
}

func (b badLink) of(agent node.ID, random *rand.Rand) func(datagram) bool {
	return func(d datagram) bool {
		crosses := b.in && d.to == agent || b.out && d.from == agent
		spared := b.fieldOnly && d.from.Role() == d.to.Role()
		return crosses && !spared && random.Float64() < b.share
	}
}

func (w *world) elections() int { return strings.Count(strings.Join(w.events, ""), "leads term") }

// work is something that moves every relay, from where an output has put them.
type work struct {
	output int
	give   func(*testing.T, *world)
	ends   plan.Group
}

var works = map[string]work{
	"a rise":   {0, func(_ *testing.T, w *world) { w.setOutput(400) }, 2},
	"a fall":   {900, func(_ *testing.T, w *world) { w.setOutput(0) }, 1},
	"an order": {900, func(t *testing.T, w *world) { w.order(t, plan.FastTrip) }, 4},
}

// over returns how long the work takes when the leader's link has just gone bad.
func (k work) over(t *testing.T, link badLink, seed uint64) (took time.Duration, elections int) {
	random := rand.New(rand.NewPCG(seed, 1))
	w := worldOf(chainWithModes(3 + 2*int(seed%2)))
	w.setOutput(k.output)
	w.run(time.Second + time.Duration(random.IntN(1000))*tick)
	w.events = nil
	lost, began := link.of(w.leader, random), w.now
	k.give(t, w)
	for !slices.Equal(w.groups(), []plan.Group{k.ends, k.ends, k.ends}) && w.now < began+15*time.Second {
		w.runWithout(tick, lost)
	}
	took = w.now - began
	w.runWithout(2*time.Second, lost)
	return took, w.elections()
}

func TestALeadersBadLinkMakesMovesAtMostASecondLate(t *testing.T) {
	for name, k := range works {
		healthy, _ := k.over(t, badLink{}, 0)
		for _, link := range badLinks() {
			t.Run(fmt.Sprintf("%s %+v", name, link), func(t *testing.T) {
				t.Parallel()
				var late []time.Duration
				most := 0
				for seed := range uint64(sweeptest.Size(20, 1)) {
					took, elections := k.over(t, link, seed)
					late, most = append(late, took-healthy), max(most, elections)
				}
				t.Logf("late by %v at the median and %v at most (seed %d); at most %d elections",
					slices.Sorted(slices.Values(late))[len(late)/2], slices.Max(late), slices.Index(late, slices.Max(late)), most)
				require.LessOrEqual(t, slices.Max(late), time.Second)
				require.LessOrEqual(t, most, 1)
			})
		}
	}
}

func TestAnAgentWithABadLinkDoesNotLeadAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, link := range badLinks() {
		w := newWorld(3)
		old := w.leader
		w.runWithout(45*time.Second, link.of(old, random))
		require.Equal(t, 1, w.elections(), "%+v", link)
		require.NotEqual(t, old, w.leader, "%+v", link)
	}
}

func TestLeadershipRestsWhereEveryLinkToTheFieldIsAsBad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	inField := func(d datagram) bool { return d.from.Role() != d.to.Role() }
	var w *world
	for name, lost := range map[string]func(datagram) bool{
		"half, one way":   func(d datagram) bool { return d.to.Role() != node.RoleAgent && random.IntN(2) == 0 },
		"half, both ways": func(d datagram) bool { return inField(d) && random.IntN(2) == 0 },
		"a tenth":         func(d datagram) bool { return inField(d) && random.IntN(10) == 0 },
		"on and off":      func(d datagram) bool { return inField(d) && w.now%(730*tick) < 400*tick },
		"one relay":       func(d datagram) bool { return d.to == node.Relay(0, 1) },
	} {
		random, w = rand.New(rand.NewPCG(1, 2)), newWorld(3)
		for i := range sweeptest.Size(100, 10) {
			w.setOutput(i % 2 * 400)
			w.runWithout(3*time.Second, lost)
		}
		require.Zero(t, w.elections(), name)
	}
}

// In the seeds that are given, Raft's own repair of an entry once took most of a second, for a follower or for the heir.
func TestALostEntryIsRepeatedOnALossyLink(t *testing.T) {
	link := badLink{share: 0.5, in: true, out: true}
	for name, seeds := range map[string][]uint64{"a fall": {11, 160}, "an order": {68}} {
		for _, seed := range seeds {
			took, _ := works[name].over(t, link, seed)
			require.Less(t, took, time.Second, "%s, with seed %d", name, seed)
		}
	}
}
