package beat

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// loops has a rig for each loop of two processes.
type loops []*rig

func newLoops(count int) (all loops) {
	for i := range count {
		r := &rig{now: time.Hour}
		r.near, r.far = r.site(fmt.Sprint("near", i)), r.site(fmt.Sprint("far", i))
		all = append(all, r)
		Team(alone{}, all[0].near.Loop, r.near.Loop)
		Team(alone{}, all[0].far.Loop, r.far.Loop)
		r.populate(3)
	}
	all.run(2 * time.Second)
	return all
}

func (all loops) run(d time.Duration) {
	for range d / tick {
		for _, r := range all {
			r.run(tick)
		}
	}
}

// stall stops the far end of the first loop, whose datagrams wait. It returns how long the near end relied on it, up to d.
func (all loops) stall(d time.Duration) (reliedOn time.Duration) {
	first := all[0]
	var waiting [][]byte
	first.here[0].Watch.Await(first.now, true)
	for range d / tick {
		waiting, first.near.sent, first.far.due = append(waiting, first.near.sent...), nil, node.Never
		all.run(tick)
		if first.here[0].Watch.Vouched() {
			reliedOn += tick
		}
	}
	first.near.sent = append(waiting, first.near.sent...)
	all.run(time.Second)
	return reliedOn
}

func TestALoopThatStallsIsWaitedForWhileItsProcessIsHeard(t *testing.T) {
	require.InDelta(t, usualGrace, newLoops(1).stall(time.Second), float64(15*tick))
	require.InDelta(t, longestStall, newLoops(4).stall(time.Second), float64(25*tick))

	busy := newLoops(4)
	busy[0].far.load = 1
	busy.run(every)
	require.InDelta(t, longestStall+longestStretch, busy.stall(3*time.Second), float64(25*tick))
}

func TestTheStallsOfOneLoopDoNotPutOffTheNewsOfADeath(t *testing.T) {
	all := newLoops(4)
	for range 5 {
		all.stall(140 * tick)
	}
	for _, r := range all {
		r.cut = true
	}
	require.InDelta(t, usualGrace, all.stall(time.Second), float64(20*tick))
}

func TestALoopThatIsBehindTakesItsNeighboursWordForADeath(t *testing.T) {
	const turn = 30 * tick
	all := newLoops(2)
	for _, r := range all {
		r.cut = true
		r.here[0].Watch.Await(r.now, true)
	}
	idle, busy, began := all[0], all[1], all[0].now
	for busy.here[0].Watch.Vouched() {
		idle.run(turn)
		busy.now += turn - tick
		busy.run(tick)
	}
	require.InDelta(t, usualGrace+turn, busy.now-began, float64(turn))

	for _, r := range all {
		r.cut = false
	}
	all.run(time.Minute)
	require.InDelta(t, longestStall, all.stall(time.Second), float64(25*tick), "the verdict ends once the process is heard")
}

func TestTheLoopsOfAProcessShareItsRation(t *testing.T) {
	begun := 0
	for _, r := range newLoops(4) {
		for r.here[0].member.MayCompare(false) {
			begun++
		}
	}
	require.Equal(t, node.Burst, begun)
}

func TestAProcessThatHasGoneIsForgotten(t *testing.T) {
	all := newLoops(2)
	require.Len(t, all[0].near.process.remotes, 1)
	for _, r := range all {
		r.cut = true
		for _, e := range r.here {
			e.End()
		}
	}
	all.run(2 * forgetAfter)
	require.Empty(t, all[0].near.process.remotes)
}

func TestWhatOneZoneFindsStandsForItsNeighboursForAWhile(t *testing.T) {
	all := newLoops(2)
	finder, neighbour := all[0].here[0].member, all[1].here[1].member
	finder.Found(7, MakeWay)
	require.Equal(t, MakeWay, neighbour.Finding(7))
	require.Equal(t, Unknown, neighbour.Finding(8))
	require.Equal(t, Unknown, finder.Finding(7), "it has its own rests between comparisons")
	require.Equal(t, Unknown, all[1].there[1].member.Finding(7))
	all.run(findingLasts)
	require.Equal(t, Unknown, neighbour.Finding(7))
}

func TestZonesGiveWayForAWhileToANeighbourWithAnOrder(t *testing.T) {
	all := newLoops(2)
	ordered, idle := all[0].here[0].member, all[1].here[1].member
	require.Zero(t, idle.GivesWay())
	ordered.Ordered()
	require.Equal(t, orderFirst, idle.GivesWay())
	require.Zero(t, ordered.GivesWay())
	all.run(usualGrace + orderFirst + tick)
	require.Zero(t, idle.GivesWay())
}

func TestALoopThatIsBehindTellsOneZoneInEachTurnOfADeath(t *testing.T) {
	r := newRig(100)
	for _, e := range r.here {
		e.Watch.Suspect()
	}
	for range 10 {
		r.now += 5 * alarmGap
		r.near.Step()
	}
	told := slices.IndexFunc(r.here, func(e *end) bool { return e.Watch.Open() })
	require.Equal(t, alarmsAtOnce+9, told)
}
