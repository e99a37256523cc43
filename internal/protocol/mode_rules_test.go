package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold those rules of the model of modes that take a whole node to show.

var boundary = node.Site(1)

func TestAChangeThatIsOpenOutlivesItsLeader(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.members[headRelay].cut = true
	w.order(t, plan.FastTrip)
	w.run(8 * time.Second)
	require.Equal(t, []plan.Group{3, 4, 5}, w.groups())
	w.replaceLeader(t)
	w.members[headRelay].cut = false
	w.run(2 * time.Second)
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
}

// openAndAsking returns a switch that has been opened by hand, and wants to close Away.
func (u *usurper) openAndAsking() *member {
	m := u.w.members[boundary]
	m.gear.Position = plan.Open
	m.request("ask")
	u.meet(boundary)
	return m
}

func (u *usurper) permitAway(number uint64) {
	grant := &wire.SiteGrant{Term: u.term, Ask: true, Certificate: u.certify(3)}
	grant.Switch = &wire.SwitchGrant{Number: number, Permits: wire.Permits{Away: true, Accepted: true, Logged: node.Course{State: node.Requested}}}
	u.say(boundary, grant)
	// The switch closes only once it hears that the use of its order is saved, and that its call is answered.
	for grant.Saved < 10 {
		grant.Saved++
		grant.Switch.Number++
		if u.standing != nil && u.standing.Switch != nil {
			grant.Switch.Cleared = u.standing.Switch.Call
		}
		u.say(boundary, grant)
	}
}

func TestASwitchObeysOnlyItsNewestLeader(t *testing.T) {
	w := worldOf(chainWithModes(3))
	old, term := w.replaceLeader(t)
	u := w.usurp(old, term)
	m := u.openAndAsking()
	u.permitAway(1000)
	require.Equal(t, plan.Open, m.gear.Position)
	u.term = w.latest.Term + 1
	u.permitAway(2000)
	require.Equal(t, plan.Away, m.gear.Position)
}

// slowGear is switchgear that answers a move with silence, and may yet make it.
type slowGear struct{ commands []device.SwitchCommand }

func (g *slowGear) Do(c device.SwitchCommand) { g.commands = append(g.commands, c) }

func TestASwitchSaysNothingWhileAMoveMayLand(t *testing.T) {
	w := worldOf(chainWithModes(3))
	u, m, slow := w.usurp(w.leader, w.latest.Term), w.members[boundary], new(slowGear)
	m.memory = nil
	s := site.StartSwitch(w.now, m.config(), site.SpecOf(w.plan, 1), 50*tick, slow)
	m.machine, m.gear.command = s, nil
	reading := device.SwitchReading{Position: plan.Open}
	answer := func(outcome device.Outcome) {
		w.run(60 * tick)
		s.Answered(w.now, device.SwitchAnswer{Outcome: outcome, Reading: new(reading)})
		m.due = 0
	}
	answer(device.Done)
	reading.Asks = true
	s.Changed(w.now)
	answer(device.Done)
	u.meet(boundary)
	u.permitAway(1000)
	answer(device.Done)
	w.run(tick)
	require.True(t, slow.commands[len(slow.commands)-1].Move)
	answer(device.Unknown)
	u.standing = nil
	u.say(boundary, &wire.SiteGrant{Term: u.term, Switch: &wire.SwitchGrant{Number: 2000}, Ask: true})
	require.Nil(t, u.standing)
	answer(device.Done)
	w.run(10 * tick)
	require.Nil(t, u.standing, "that reading was asked for while the move could land")
	answer(device.Done)
	w.run(10 * tick)
	require.EqualValues(t, 2000, u.standing.Switch.Answered)
}
