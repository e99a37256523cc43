package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// orderBehind orders a fast trip just after a site's output has changed, and lists how far each epoch's number is from the last.
func orderBehind(t *testing.T, agents, from, to int) (steps []uint64) {
	d := agentsApart(agents, 20*tick)
	d.order(t, "normal") // so that the operator knows the leader
	d.setOutput(from)
	d.runUntil(2*time.Second, func() bool { return false })
	d.setOutput(to)
	d.runUntil(10*tick, func() bool { return false })
	d.order(t, "fast-trip")
	last := d.latest.Epoch
	d.runUntil(time.Second, func() bool {
		if d.latest.Epoch != last {
			steps, last = append(steps, d.latest.Epoch-last), d.latest.Epoch
		}
		return false
	})
	require.Equal(t, []plan.Group{4, 4, 4}, d.groups())
	return steps
}

func TestAnOrderOvertakesAnEpochThatOnlySavesStatuses(t *testing.T) {
	require.EqualValues(t, 2, orderBehind(t, 3, 900, 950)[0])
}

func TestAnOrderDoesNotWaitForTheEntryThatItOvertakesToArrive(t *testing.T) {
	took := func(lost bool) time.Duration {
		d := agentsApart(3, 20*tick)
		d.order(t, "normal")
		d.runUntil(2*time.Second, func() bool { return false })
		d.setOutput(950)
		d.runUntil(10*tick, func() bool { return false })
		d.order(t, "fast-trip")
		d.runUntil(18*tick, func() bool { return false })
		for at, sent := range d.between {
			d.between[at] = slices.DeleteFunc(sent, func(s datagram) bool { return lost && s.from == d.leader })
		}
		start, last := d.now, d.latest.Epoch
		d.runUntil(time.Second, func() bool { return d.latest.Epoch == last+2 })
		return d.now - start
	}
	require.Equal(t, took(false), took(true))
}

func TestAnOrderWaitsForAnEpochThatMovesARelay(t *testing.T) {
	require.EqualValues(t, 1, slices.Max(orderBehind(t, 3, 0, 900)))
}

func TestAmongFiveAgentsNoEpochIsOvertaken(t *testing.T) {
	require.EqualValues(t, 1, slices.Max(orderBehind(t, 5, 900, 950)))
}
