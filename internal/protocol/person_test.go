package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestAGroupBeyondTheLadderIsRecordedAndNeverUndone(t *testing.T) {
	w := newWorld(3)
	w.members[node.Relay(0, 0)].device.TakeControl(5)
	w.confirmed = nil
	w.run(20 * time.Second)
	require.Equal(t, []plan.Group{5, 3, 3}, w.confirmed)
	require.Equal(t, []plan.Group{5, 3, 3}, w.groups())
}

func TestAWriteOfANodesLastLifeIsNotTakenForAPersons(t *testing.T) {
	w := newWorld(3)
	w.setOutput(900)
	w.run(time.Second)
	tail := w.members[node.Relay(0, 2)]
	tail.device.Fail(model.Failures{Writes: model.WritesSlow})
	w.setOutput(400)
	w.run(15 * tick)
	tail.start()
	tail.machine.(*relay.Node).Changed(w.now)
	w.run(20 * tick)
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups(), "the new node must read before the write lands, or this tests nothing")
	w.run(500 * tick)
	require.Equal(t, []plan.Group{2, 2, 2}, w.latest.Groups, "a person would have ended the zone's leases")
	require.Equal(t, plan.Group(2), w.groups()[2])
	w.run(w.plan.Zones[0].Relays[2].Stagger) // before which a new node vouches for no timer
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
}
