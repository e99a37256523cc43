package protocol_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// readZone is one whose agents are read, and tell each other their clocks, every so often.
type readZone struct {
	*world
	reader *operator.Operator
	views  []*wire.View
	every  time.Duration
	// watched, if set, is a node whose datagrams from the leader count as events.
	watched node.ID
	// allWhole has every step taken whole. Otherwise someShort is set once one of the leader's is not.
	allWhole, someShort bool
}

func inFastTripAndRead(t *testing.T, every time.Duration) *readZone {
	z := &readZone{world: fireDay(), every: every}
	z.enter(t, allSeason)
	z.run(5 * time.Second)
	z.reader = z.viewer(&z.views)
	z.runRead(time.Second)
	z.views, z.events = nil, nil
	return z
}

func (z *readZone) runRead(length time.Duration) {
	for range length / tick {
		for _, id := range z.agents() {
			if a, runs := z.members[id].machine.(*agent.Agent); runs && z.now%z.every == 0 {
				z.giveErrands(id, a)
			}
			if z.allWhole {
				z.members[id].process.member.Disturb()
			}
		}
		z.run(tick)
		for _, d := range z.flying {
			if d.to == z.watched && d.from == z.leader {
				z.members[d.to].tell("is sent something")
			}
		}
		z.someShort = z.someShort || (z.leaderSteppedShort() && !z.allWhole)
	}
}

func (z *readZone) leaderSteppedShort() bool {
	a, runs := z.members[z.leader].machine.(*agent.Agent)
	return runs && agent.SteppedShort(a)
}

func (z *readZone) giveErrands(id node.ID, a *agent.Agent) {
	z.reader.Send(z.now, id, &wire.Ask{Read: z.reader.Next()})
	for _, other := range z.agents() {
		if other != id {
			a.TellClock(z.now, other, morning.Add(z.now), false)
		}
	}
}

// shown lists each change of what the views have said, with the time of the first that did.
func (z *readZone) shown() (changes []string) {
	var last string
	for _, v := range z.views {
		text := fmt.Sprint(v.Certificate.Epoch, v.Modes, v.Holds, v.AllRead, v.Unbriefed)
		for _, r := range v.Relays {
			text += fmt.Sprint(r.Group, r.Silent, r.Settled, r.Local, r.InPlace)
		}
		if text != last {
			last, changes = text, append(changes, fmt.Sprint(v.Now, " ", text))
		}
	}
	return changes
}

// requireAsIfWhole plays a story with short steps and without, and compares what happens and what is shown.
func requireAsIfWhole(t *testing.T, every time.Duration, story func(z *readZone)) {
	var shown, events [2][]string
	for i, allWhole := range []bool{true, false} {
		z := inFastTripAndRead(t, every)
		z.allWhole, z.someShort = allWhole, false
		story(z)
		shown[i], events[i] = z.shown(), z.events
		require.Equal(t, !allWhole, z.someShort)
	}
	require.Greater(t, len(shown[0])+len(events[0]), 1)
	require.Equal(t, events[0], events[1])
	require.Equal(t, shown[0], shown[1])
}

func TestNewsThatComesWithAnErrandMakesAWholeStep(t *testing.T) {
	requireAsIfWhole(t, tick, func(z *readZone) {
		z.runRead(100 * tick)
		z.members[headRelay].device.TakeControl(3)
		z.runRead(time.Second)
	})
}

func TestErrandsPutOffNothingThatIsDue(t *testing.T) {
	requireAsIfWhole(t, tick, func(z *readZone) {
		z.play(t, "cut r0.1")
		z.runRead(5 * time.Second)
		require.True(t, z.views[len(z.views)-1].Relays[1].Silent)
	})
}

func TestAConfirmationThatMoreThanReadsWaitForMakesAWholeStep(t *testing.T) {
	requireAsIfWhole(t, 300*tick, func(z *readZone) {
		z.runRead(time.Second)
		z.watched = node.Site(0)
		z.play(t, "start s0")
		z.runRead(time.Second)
	})
}

func TestAReadInAHurryEndsALullAndIsAnsweredAfterAWholeStep(t *testing.T) {
	z := inFastTripAndRead(t, 300*tick)
	z.load = 1
	z.runRead(3 * time.Second)
	for !z.leaderSteppedShort() {
		z.runRead(tick)
	}
	z.reader.Send(z.now, z.leader, &wire.Ask{Read: z.reader.Next(), Hurry: true})
	z.run(tick)
	require.False(t, z.leaderSteppedShort())
}

// counted is an agent whose whole steps are counted.
type counted struct {
	*agent.Agent
	whole *int
}

func (c counted) Step(now node.Time) node.Time {
	next := c.Agent.Step(now)
	if !agent.SteppedShort(c.Agent) {
		*c.whole++
	}
	return next
}

func TestReadingAZoneAtRestCostsItNoWholeStep(t *testing.T) {
	wholeSteps := func(every time.Duration) (whole int) {
		z := inFastTripAndRead(t, every)
		leader := z.members[z.leader]
		leader.machine = counted{leader.machine.(*agent.Agent), &whole}
		for range 10 * time.Second / every {
			z.reader.Send(z.now, z.leader, &wire.Ask{Read: z.reader.Next()})
			z.run(every)
		}
		require.False(t, slices.ContainsFunc(z.views, func(v *wire.View) bool { return v.Read == 0 }))
		require.GreaterOrEqual(t, len(z.views), int(9*time.Second/every))
		return whole
	}
	seldom, often := wholeSteps(5*time.Second), wholeSteps(200*tick)
	require.LessOrEqual(t, often, seldom+5)
}
