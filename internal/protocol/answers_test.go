package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// viewer starts an operator that keeps each view of a leader's, in place of any that ran before.
func (w *world) viewer(views *[]*wire.View) *operator.Operator {
	m := &member{w: w, id: node.Operator(0)}
	o := operator.New(m.config(), func(_ node.ID, _ time.Duration, body codec.Value) {
		if view, ok := body.(*wire.View); ok && view.Certificate != nil {
			*views = append(*views, view)
		}
	})
	m.machine, w.members[m.id] = o, m
	return o
}

// holdSlowly orders a hold of a zone whose disks take 100 ms.
func holdSlowly(views *[]*wire.View) (*world, *operator.Operator) {
	w := newWorld(3)
	for _, id := range w.agents() {
		w.members[id].sync = 100 * tick
	}
	o := w.viewer(views)
	o.Start(o.Order(w.agents(), wire.Ask{Place: []wire.Hold{zoneHold}}, func(*wire.View) {}))
	return w, o
}

func TestAnOrderIsAnsweredOnceHoweverOftenItIsRepeated(t *testing.T) {
	var views []*wire.View
	w, _ := holdSlowly(&views)
	w.run(time.Second)
	require.Len(t, views, 1)
	require.Contains(t, views[0].Holds, zoneHold)
}

func TestAnOrderWhoseAnswerIsLostIsAnsweredAgain(t *testing.T) {
	var views []*wire.View
	w, _ := holdSlowly(&views)
	w.run(50 * tick)
	w.runWithout(200*tick, func(d datagram) bool { return d.to == node.Operator(0) })
	require.Empty(t, views)
	w.run(100 * tick)
	require.NotEmpty(t, views)
	require.Contains(t, views[0].Holds, zoneHold)
}

func TestAReadWaitsForNoOrdersCertificate(t *testing.T) {
	var views []*wire.View
	w, o := holdSlowly(&views)
	w.run(20 * tick)
	o.Send(w.now, w.leader, &wire.Ask{Read: o.Next(), Hurry: true})
	w.run(20 * tick)
	require.Len(t, views, 1)
	require.True(t, views[0].Ordering)
}

func TestAnOperatorIsNotGivenTheAnswerThatItsLastLifeWaitedFor(t *testing.T) {
	var views []*wire.View
	w, _ := holdSlowly(&views)
	w.run(20 * tick)
	o := w.viewer(&views)
	for range 5 {
		o.Send(w.now, w.leader, nil)
		w.run(5 * tick)
	}
	w.run(time.Second)
	require.Empty(t, views)
}
