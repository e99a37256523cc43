package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// armer is a driver whose selections take an answer to arm. It notes when each was given, and when the last was accepted.
type armer struct {
	*member
	answer     time.Duration
	givenAt    node.Time
	last       device.Command
	acceptedAt []node.Time
	callsOff   int
}

func (a *armer) CallOff() { a.callsOff++ }

func (a *armer) Do(command device.Command) {
	if command.Op != device.Select {
		a.member.Do(command)
		return
	}
	a.givenAt, a.last = a.w.now, command
	a.device.Serve(a.w.now, command, func(answer device.Answer) {
		answer.AcceptedAt, answer.Arming = a.w.now-a.answer, a.answer
		a.acceptedAt = append(a.acceptedAt, answer.AcceptedAt)
		a.machine.(*relay.Node).Answered(a.w.now, answer)
		a.due = 0
	})
}

// armedHead returns a zone in fast trip.
func armedHead(t *testing.T) (*world, *armer) {
	p := withASideStep()
	p.Zones[0].Relays[0].WriteBound = 2 * time.Second
	w := worldOf(p)
	head, spec := &armer{member: w.members[headRelay], answer: 300 * tick}, relay.SpecOf(p.Zones[0], 0)
	head.device.Fail(model.Failures{Distance: head.answer, MoreTrips: 2})
	head.machine, head.due = relay.Start(w.now, head.config(), spec, relay.NoPass, head), 0
	w.play(t, "run 10s; order fast-trip; run 30s")
	return w, head
}

func (a *armer) awaitSelection(t *testing.T) {
	before := a.givenAt
	a.w.timeTo(t, 15*time.Second, func() bool { return a.givenAt != before })
}

func TestATurnedRecloserIsArmedDuringTheWaitAndWrittenAfterIt(t *testing.T) {
	w, head := armedHead(t)
	w.play(t, "order normal")
	head.awaitSelection(t)
	w.play(t, "order fast-trip")
	head.awaitSelection(t)
	landed := head.acceptedAt[len(head.acceptedAt)-1] + node.AtMost(2*time.Second)
	require.Equal(t, landed, head.last.NotBefore)
	require.InDelta(t, landed-head.answer, head.givenAt, float64(15*tick))
}

func TestOnlyAStepBackThatIsNoLongerWantedIsCalledOff(t *testing.T) {
	w, head := armedHead(t)
	w.play(t, "order normal; run 30s; order fast-trip; run 30s; order normal")
	head.awaitSelection(t)
	require.Zero(t, head.callsOff)
	w.play(t, "order fast-trip; run 100ms")
	require.Positive(t, head.callsOff)
}
