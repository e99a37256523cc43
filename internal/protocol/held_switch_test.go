package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// converter stands before switchgear if unfenced is set. It keeps the first write that is like holds, for the test to pass on.
type converter struct {
	unfenced, caught bool
	holds            device.SwitchCommand
}

func (v *converter) catches(c device.SwitchCommand) bool {
	c.By = 0
	catches := !v.caught && c.Writes() && c == v.holds
	v.caught = v.caught || catches
	return catches
}

func behindConverter(id node.ID, holds device.SwitchCommand) (*world, *member) {
	w := withTie()
	w.members[id].gear.converter = converter{unfenced: true, holds: holds}
	return w, w.members[id]
}

func (w *world) unread(t *testing.T, id node.ID) (unread bool) {
	ask(t, w, &wire.Tell{Number: 1}, func(told *wire.Told) bool { unread = told.Unread; return true }, id)
	return unread
}

func TestAHeldClosingKeepsItsRelaysAndIsNamedByAHold(t *testing.T) {
	for name, befall := range map[string]func(*world, *member){
		"nothing":                  func(*world, *member) {},
		"a new leader":             func(w *world, _ *member) { w.replaceLeader(t) },
		"a restart":                func(_ *world, m *member) { m.start() },
		"a lost folder":            func(_ *world, m *member) { m.memory = nil; m.start() },
		"its profile gains direct": func(_ *world, m *member) { m.gear.unfenced = false; m.start() },
	} {
		w, m := behindConverter(tie, device.SwitchCommand{Move: true, To: plan.Away})
		w.play(t, "ask s2; run 1s; order hold; run 1s")
		require.True(t, m.gear.caught)
		befall(w, m)
		require.Equal(t, [][]plan.Group{{4, 4, 3}}, w.states(22*time.Second), name)
		require.True(t, w.view(t).MayClose(), name)
		require.True(t, w.unread(t, tie), name)

		w.run(10 * time.Second)
		require.False(t, w.view(t).MayClose(), name)
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups(), name)
	}
}

func TestAHeldMoveThatLandsFinishesItsOrder(t *testing.T) {
	for _, to := range []plan.Position{plan.Open, plan.Away} {
		w, m := behindConverter(boundary, device.SwitchCommand{Move: true, To: to})
		w.play(t, "ask s1; run 1s")
		require.Equal(t, []plan.Position{to - 1}, w.moves(boundary, 8*time.Second), "no copy may overtake it")
		m.obey(m.gear.holds)
		w.run(3 * time.Second)
		require.Equal(t, node.Course{State: node.InForce}, w.view(t).Sites[1].Course)
	}
}

func TestATieOpensThoughAWriteIsHeld(t *testing.T) {
	w, m := behindConverter(boundary, device.SwitchCommand{})
	w.play(t, "ask s1; run 2s")
	m.gear.holds = device.SwitchCommand{Move: true, To: plan.Open}
	w.play(t, "withdraw s1")
	require.Equal(t, []plan.Position{plan.Away, plan.Open}, w.moves(boundary, 29*time.Second))
	require.Equal(t, []plan.Position{plan.Open, plan.Home}, w.moves(boundary, 5*time.Second))
}

func TestAHeldRequestDoesNotUndoALaterOrder(t *testing.T) {
	for _, held := range []plan.Position{plan.Away, plan.Home} {
		for _, restarts := range []bool{false, true} {
			w, m := behindConverter(boundary, device.SwitchCommand{Ask: true, To: held})
			last := plan.Away - held
			for _, to := range []plan.Position{last, held, last} {
				w.orderAgain(t, boundary, to)
				w.run(2 * time.Second)
				require.Equal(t, to, w.position(boundary))
			}
			require.True(t, w.unread(t, boundary), "the last order must not be confirmed")
			if restarts {
				m.memory = nil
				w.play(t, "start s1; run 1s")
				w.orderAgain(t, boundary, last)
			}
			m.obey(m.gear.holds)
			require.Equal(t, []plan.Position{last}, w.moves(boundary, 35*time.Second))
		}
	}
}

func TestSwitchgearThatIsFoundAtRestTakesAnOrderAtOnce(t *testing.T) {
	w, _ := behindConverter(boundary, device.SwitchCommand{})
	w.play(t, "start s1; run 1s; ask s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary))
	w.play(t, "start s1; run 1s")
	w.orderAgain(t, boundary, plan.Home)
	w.run(2 * time.Second)
	require.Equal(t, plan.Home, w.position(boundary))
}

func TestAHeldWithdrawalDoesNotOutlastAHold(t *testing.T) {
	w, m := behindConverter(boundary, device.SwitchCommand{Ask: true, To: plan.Home})
	w.play(t, "ask s1; run 2s")
	ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status)}, func(*wire.Told) bool { return true }, boundary)
	delete(w.members, node.Operator(0))
	w.play(t, "run 2s; order hold; run 2s")
	require.True(t, m.gear.caught && m.gear.Asks)
	m.obey(m.gear.holds)
	require.Equal(t, []plan.Position{plan.Away}, w.moves(boundary, 5*time.Second))
}
