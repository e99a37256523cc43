package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// ask plays one request from a new operator, which must be satisfied within a second.
func ask[T any](t *testing.T, w *world, message codec.Value, done func(*T) bool, to ...node.ID) {
	m := &member{w: w, id: node.Operator(0)}
	o := operator.New(m.config(), func(node.ID, time.Duration, codec.Value) {})
	m.machine, w.members[m.id] = o, m
	finished := false
	o.Start(&operator.Request{To: to, Message: message, Until: w.now + time.Second, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		reply, ok := any(body).(*T)
		finished = ok && done(reply)
		return finished
	}})
	for end := w.now + time.Second; !finished && w.now < end; {
		w.run(tick)
	}
	require.True(t, finished)
}

func TestAHoldOutlivesItsLeader(t *testing.T) {
	w := newWorld(3)
	agents := []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)}
	hold := []wire.Hold{{Subject: wire.OneRelay, Index: 1}}
	ask(t, w, &wire.Ask{Number: 1, Place: hold, ID: "job"}, func(v *wire.View) bool { return slices.Equal(v.Holds, hold) }, agents...)
	w.members[w.leader].machine = nil
	w.run(time.Second)
	require.Equal(t, []plan.Group{3, 3, 1}, w.groups())

	ask(t, w, &wire.Ask{Number: 1, Release: hold, ID: "job"}, func(v *wire.View) bool { return v.Certificate != nil && len(v.Holds) == 0 }, agents...)
	w.run(100 * tick)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

func TestAHoldFollowsItsRelayToALongerLadder(t *testing.T) {
	w := newWorld(3)
	hold := []wire.Hold{{Subject: wire.OneRelay}}
	ask(t, w, &wire.Ask{Number: 1, Place: hold}, func(v *wire.View) bool { return slices.Equal(v.Holds, hold) }, w.leader)
	w.run(time.Second)
	head, pair := &w.plan.Zones[0].Relays[0], &w.plan.Zones[0].Pairs[0]
	head.Ladder, head.Valid = append(head.Ladder, head.Ladder[0]), append(head.Valid, nil)
	for i := range pair.Compatible {
		pair.Compatible[i] = append(pair.Compatible[i], nil)
	}
	delete(w.members, node.Operator(0))
	for _, m := range w.members {
		m.start()
	}
	w.events = nil
	w.run(6 * time.Second)
	require.Equal(t, []plan.Group{4, 1, 1}, w.groups())
	require.NotRegexp(t, `r0.0 on group [123]|certified epoch \d+: \[[123]`, strings.Join(w.events, ""))
}

func TestALateReleaseDoesNotUndoALaterHold(t *testing.T) {
	w := newWorld(3)
	hold, first := []wire.Hold{{Subject: wire.WholeZone}}, w.leader
	m, ordered := &member{w: w, id: node.Operator(0)}, []uint64{}
	o := operator.New(m.config(), func(from node.ID, _ time.Duration, body codec.Value) {
		if from == first {
			ordered = append(ordered, body.(*wire.View).Ordered)
		}
	})
	m.machine, w.members[m.id] = o, m
	followers := []node.ID{w.aliases["follower1"], w.aliases["follower2"]}
	send := func(a *wire.Ask, to ...node.ID) {
		for _, id := range to {
			o.Send(w.now, id, a)
		}
	}
	for range 2 {
		send(&wire.Ask{}, append(followers, first)...)
		w.run(10 * tick)
	}
	flying := len(w.flying)
	send(&wire.Ask{Number: 1, Release: hold}, followers...)
	late := slices.Clone(w.flying[flying:])
	w.flying, ordered = w.flying[:flying], nil

	// Even an order that changes nothing is confirmed only by an epoch of its own.
	for _, a := range []*wire.Ask{{Number: 2, Place: hold}, {Number: 3, Place: hold}} {
		for range 2 {
			send(a, first)
			w.run(30 * tick)
		}
	}
	require.Equal(t, []uint64{0, 2, 2, 3}, ordered)

	w.members[first].machine = nil
	w.run(2 * time.Second)
	require.NotEqual(t, first, w.leader)
	w.flying = append(w.flying, late...)
	w.run(time.Second)
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
}

func TestARelayIsUnsettledWhileAGrantMayStillMoveIt(t *testing.T) {
	w := newWorld(3)
	hold, tail := []wire.Hold{{Subject: wire.WholeZone}}, w.members[node.Relay(0, 2)]
	order := func(a *wire.Ask) (relay wire.RelayView) {
		for _, a := range []*wire.Ask{a, {}} { // once to give the order, and once to see what came of it
			ask(t, w, a, func(v *wire.View) bool {
				if v.Certificate != nil {
					relay = v.Relays[2]
				}
				return v.Certificate != nil && v.Ordered == a.Number
			}, w.leader)
			w.run(30 * tick)
		}
		return relay
	}
	require.True(t, order(&wire.Ask{Number: 1, Place: hold}).Settled)
	tail.cut = true
	order(&wire.Ask{Number: 1, Release: hold})
	relay := order(&wire.Ask{Number: 1, Place: hold})
	require.Equal(t, []any{plan.Group(3), false, false}, []any{relay.Group, relay.Silent, relay.Settled})
	tail.cut = false
	w.run(time.Second)
	require.True(t, order(&wire.Ask{Number: 1, Place: hold}).Settled)
}

func TestARestartedRemoteSiteIsNeverTakenToBeOff(t *testing.T) {
	w := newWorld(3)
	m := w.members[node.Site(0)]
	spec := site.SpecOf(w.plan, 0)
	spec.Remote = true
	half := &wire.Tell{Number: 1, Status: &plan.Status{Connected: true, Output: 400}}
	for range 2 {
		m.machine, m.due = site.New(w.now, m.config(), spec), 0
		w.run(time.Second)
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups())

		ask(t, w, half, func(told *wire.Told) bool { return told.Limit == 1 && told.Epochs[0] > 0 }, m.id)
		w.run(2 * time.Second)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	}
}

func TestAStallDoesNotStopAnOperatorRepeatingItself(t *testing.T) {
	w := newWorld(3)
	m, replies := &member{w: w, id: node.Operator(0)}, 0
	o := operator.New(m.config(), func(node.ID, time.Duration, codec.Value) {})
	m.machine, w.members[m.id] = o, m
	for range 4 {
		flying := len(w.flying)
		o.Send(w.now, node.Site(0), &wire.Tell{})
		stalled := slices.Clone(w.flying[flying:])
		w.flying = w.flying[:flying]
		w.run(6 * time.Second)
		w.flying = append(w.flying, stalled...)
		w.run(10 * tick)
	}
	o.Start(&operator.Request{To: []node.ID{node.Site(0)}, Message: &wire.Tell{}, Until: node.Never, Reply: func(node.Time, node.ID, codec.Value) bool {
		replies++
		return false
	}})
	m.due = 0
	w.run(time.Second)
	require.Greater(t, replies, 2)
}

func TestASiteWithADeviceIgnoresOperators(t *testing.T) {
	w := newWorld(3)
	ask(t, w, &wire.Tell{Number: 1, Status: &plan.Status{Connected: true}},
		func(told *wire.Told) bool { return !told.Remote && !told.Status.Connected }, node.Site(0))
}

func TestARequestIsRetractedOnlyWhileItHasNoPermit(t *testing.T) {
	for _, permitted := range []bool{false, true} {
		w := newWorld(3)
		m, spec := w.members[node.Site(0)], site.SpecOf(w.plan, 0)
		spec.Remote = true
		m.machine, m.due = site.New(w.now, m.config(), spec), 0
		for _, id := range w.agents() {
			w.members[id].cut = !permitted
		}
		wish := &wire.Tell{Number: 1, Status: &plan.Status{Connected: true, Output: 400}}
		ask(t, w, wish, func(told *wire.Told) bool { return told.Limit > 0 == permitted }, m.id)
		ask(t, w, &wire.Tell{Number: 2, Retract: true}, func(told *wire.Told) bool {
			return told.Number == 2 && told.Status.Connected == permitted
		}, m.id)
	}
}
