package protocol_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var beginSeeds = flag.Int("begin.seeds", 40, "how many `seeds` TestBeginningsMayRace plays")

func (w *world) agents() (ids []node.ID) {
	for i := range w.plan.Zones[0].Agents {
		ids = append(ids, node.Agent(0, i))
	}
	return ids
}

func (w *world) wipe(ids ...node.ID) {
	for _, id := range ids {
		w.members[id].stored = nil
		w.members[id].start()
	}
}

// desk starts an operator.
func (w *world) desk(number int) *operator.Operator {
	m := &member{w: w, id: node.Operator(number)}
	o := operator.New(m.config(), func(node.ID, time.Duration, codec.Value) {})
	m.machine, w.members[m.id] = o, m
	return o
}

// beginAt plays an order to begin, from an operator whose clock read 0 at origin.
func (w *world) beginAt(origin time.Time) (begun operator.Begun, err error) {
	o := w.desk(0)
	o.Start(o.Begin(operator.Beginning{Agents: w.agents(), Origin: origin}, func(b operator.Begun, e error) { begun, err = b, e }))
	w.run(3 * time.Second)
	return begun, err
}

func (w *world) give(t *testing.T, order wire.Ask) (view *wire.View) {
	o := w.desk(0)
	o.Start(o.Order(w.agents(), order, func(v *wire.View) { view = v }))
	w.run(time.Second)
	require.NotNil(t, view)
	if view.Outcome == wire.Unread { // as the API does
		order.Inspection = view.Noted
		return w.give(t, order)
	}
	return view
}

var (
	epoch0   = time.UnixMicro(0)
	zoneHold = wire.Hold{Subject: wire.WholeZone}
	tailHold = wire.Hold{Subject: wire.OneRelay, Index: 2}
)

func TestAZoneThatHasLostMostDisksWaitsAndBeginsHeld(t *testing.T) {
	for _, c := range []struct{ agents, lost int }{{3, 3}, {3, 2}, {5, 3}, {5, 5}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(c.agents)
			passes := w.give(t, wire.Ask{Place: []wire.Hold{tailHold}, ID: "job"}).Relays
			before := w.latest
			w.wipe(w.agents()[:c.lost]...)
			w.run(20 * time.Second)
			require.Equal(t, before, w.latest, "nothing is certified")
			require.Equal(t, []plan.Group{3, 3, 3}, w.groups())

			begun, err := w.beginAt(epoch0)
			require.NoError(t, err)
			require.True(t, begun.Now)
			require.Contains(t, begun.View.Holds, zoneHold)
			require.Equal(t, c.lost < c.agents, slices.Contains(begun.View.Holds, tailHold), "a log that is left keeps its holds")
			require.Greater(t, min(begun.View.Term, begun.View.Certificate.Epoch), max(before.Term, before.Epoch))
			require.Equal(t, []plan.Group{3, 3, 3}, w.groups())

			// The relays and the site follow the new leader, without a restart.
			order := wire.Ask{Release: []wire.Hold{zoneHold}}
			for r, relay := range begun.View.Relays {
				require.Zero(t, relay.Pass, "a revocation may have been lost")
				order.Passes = append(order.Passes, wire.Pass{Relay: r, Digest: passes[r].Pass})
			}
			w.give(t, order)
			w.give(t, wire.Ask{Release: []wire.Hold{tailHold}, ID: "job"})
			w.run(3 * time.Second)
			require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
		})
	}
}

func TestAZoneThatNobodyRemembersBeginsFree(t *testing.T) {
	w := newWorld(3)
	for _, m := range w.members {
		m.stored, m.memory = nil, nil
		m.start()
	}
	begun, err := w.beginAt(epoch0)
	require.NoError(t, err)
	require.True(t, begun.Now)
	require.Empty(t, begun.View.Holds)

	again, err := w.beginAt(epoch0.Add(time.Hour))
	require.NoError(t, err)
	require.False(t, again.Now)
	require.Equal(t, []any{begun.View.Began, begun.View.Term}, []any{again.View.Began, again.View.Term})
}

// Each relay's and site's node stores its last term and epoch, and tells each new leader the first term that it followed. One
// from another log holds the zone, however late it is heard.
func TestANodesMarkHoldsAZoneThatIsBegunAgainEvenIfItIsHeardLate(t *testing.T) {
	for _, marked := range []node.ID{node.Relay(0, 1), node.Site(0)} {
		for _, late := range []bool{false, true} {
			w := newWorld(3)
			for id, m := range w.members {
				if m.stored = nil; id != marked {
					m.memory = nil
				}
				m.start()
			}
			w.members[marked].cut = late
			begun, err := w.beginAt(epoch0)
			require.NoError(t, err)
			require.Equal(t, !late, slices.Contains(begun.View.Holds, zoneHold), marked)
			w.members[marked].cut = false
			w.run(2 * time.Second)
			require.Equal(t, []wire.Hold{zoneHold}, w.give(t, wire.Ask{}).Holds, marked)

			w.give(t, wire.Ask{Release: []wire.Hold{zoneHold}})
			for range ledger.KeptPast + 1 {
				w.give(t, wire.Ask{Mode: new(0)})
			}
			w.members[w.leader].start()
			w.run(3 * time.Second)
			require.Empty(t, w.give(t, wire.Ask{}).Holds, "it is held for that once")
		}
	}
}

func TestBeginWaitsForAFieldThatIsFarAway(t *testing.T) {
	w := newWorld(3)
	w.wipe(w.agents()...)
	var begun operator.Begun
	o := w.desk(0)
	field := func(id node.ID) bool { return id.Role() == node.RoleRelay || id.Role() == node.RoleSite }
	far := func() time.Duration { return 600 * tick }
	w.runSlow(5*time.Second, field, far)
	o.Start(o.Begin(operator.Beginning{Agents: w.agents(), Origin: epoch0}, func(b operator.Begun, _ error) { begun = b }))
	w.members[node.Operator(0)].due = 0
	w.runSlow(5*time.Second, field, far)
	require.Equal(t, []wire.Hold{zoneHold}, begun.View.Holds)
}

// If a node knows a term or an epoch that is ahead of the clock, a new log starts a day or two above that.
func TestAZoneBeginsAboveEveryNumberThatANodeKnowsWhateverTheClock(t *testing.T) {
	for _, knows := range []node.ID{node.Relay(0, 1), node.Site(0), node.Agent(0, 2)} {
		for _, restarts := range []bool{false, true} {
			w := newWorld(3)
			w.wipe(w.agents()...)
			_, err := w.beginAt(epoch0.AddDate(1, 0, 0))
			require.NoError(t, err)
			before := w.latest
			for id, m := range w.members {
				if id != knows {
					m.stored, m.memory = nil, nil
				}
				if (id != knows || restarts) && id.Role() != node.RoleOperator {
					m.start()
				}
			}
			begun, err := w.beginAt(epoch0)
			require.NoError(t, err)
			require.True(t, begun.Now)
			require.Greater(t, min(begun.View.Term, begun.View.Certificate.Epoch), max(before.Term, before.Epoch), knows)
			require.Equal(t, []wire.Hold{zoneHold}, begun.View.Holds, "%s knew that it had run", knows)
		}
	}
}

func TestALogThatWasBegunTooLowWithoutTheFieldIsBegunAgain(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(3)
		w.wipe(w.agents()...)
		_, err := w.beginAt(epoch0.Add(time.Hour))
		require.NoError(t, err)
		used := w.latest
		w.wipe(w.agents()...)
		for _, id := range w.agents() {
			w.members[id].machine.(*agent.Agent).Own(durable.Owner{Label: durable.Label{Deployment: "ours"}})
		}
		for _, cut := range []bool{true, false} {
			for _, id := range w.field() {
				if w.members[id].cut = cut; restarts {
					w.members[id].start()
				}
			}
			w.run(3 * time.Second)
			require.GreaterOrEqual(t, w.members[node.Relay(0, 0)].epoch, used.Term)
			begun, err := w.beginAt(epoch0)
			require.NoError(t, err)
			require.True(t, begun.Now)
		}
		require.Greater(t, w.latest.Term, used.Epoch)
		require.NotContains(t, fmt.Sprint(w.events), "stranger")
	}
}

func TestALogThatWasBegunTooLowIsSeenThoughItsFounderHasRestarted(t *testing.T) {
	w := newWorld(3)
	begin := func(origin time.Time) {
		begun, err := w.beginAt(origin)
		require.NoError(t, err)
		require.True(t, begun.Now)
	}
	cutField := func(cut bool) {
		for _, id := range w.field() {
			w.members[id].cut = cut
		}
	}
	w.wipe(w.agents()...)
	begin(epoch0.Add(time.Hour))
	used := w.latest
	cutField(true)
	w.wipe(w.agents()...)
	begin(epoch0)
	for _, id := range w.agents() {
		w.members[id].start()
		w.run(time.Second)
	}
	cutField(false)
	w.run(25 * time.Second)
	begin(epoch0)
	require.Greater(t, w.latest.Term, used.Epoch)
}

func TestALoneNodeShowsThatALogWasBegunTooLowThoughItsFounderHasRestarted(t *testing.T) {
	p := chain(3)
	zone := p.Zones[0]
	zone.Relays = append(zone.Relays, slices.Repeat(zone.Relays[2:], 5)...) // so that one silent relay starts no canvass
	w, field := worldOf(p), []node.ID{node.Site(0)}
	for r := range zone.Relays {
		id := node.Relay(0, r)
		field, w.members[id] = append(field, id), &member{w: w, id: id}
		w.members[id].start()
	}
	begin := func(origin time.Time) {
		begun, err := w.beginAt(origin)
		require.NoError(t, err)
		require.True(t, begun.Now, "the zone waits to be begun")
	}
	w.wipe(w.agents()...)
	begin(epoch0.Add(time.Hour))
	w.run(time.Second)
	used, lone := w.latest, w.members[field[len(field)-1]]
	lone.cut = true
	w.wipe(w.agents()...)
	for _, id := range field[:len(field)-1] {
		w.members[id].memory = nil
		w.members[id].start()
	}
	begin(epoch0)
	for _, id := range w.agents() {
		w.members[id].start()
		w.run(time.Second)
	}
	lone.cut = false
	w.run(5 * time.Second)
	begin(epoch0)
	w.run(time.Second)
	require.Greater(t, lone.epoch, used.Epoch)
}

func TestNoClockUsesUpTheNumbers(t *testing.T) {
	w := newWorld(3)
	for _, origin := range []time.Time{time.UnixMicro(wire.MaxBase).Add(-time.Hour), epoch0.AddDate(7000, 0, 0), epoch0} {
		before := w.latest
		w.wipe(w.agents()...)
		_, err := w.beginAt(origin)
		require.NoError(t, err)
		require.Greater(t, w.latest.Term, before.Epoch)
	}
}

func TestBeginIsRefusedIfNoNumberIsLeft(t *testing.T) {
	w := newWorld(3)
	w.wipe(w.agents()...)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).Remember(wire.MaxBase - 1)
	}
	_, err := w.beginAt(epoch0)
	require.ErrorAs(t, err, new(*operator.TooLow))
}

func TestBeginNeedsEveryAgentButNoRelay(t *testing.T) {
	w := newWorld(3)
	w.wipe(w.agents()...)
	away := w.members[node.Agent(0, 2)]
	away.cut, w.members[node.Relay(0, 0)].cut = true, true
	begun, _ := w.beginAt(epoch0)
	require.Nil(t, begun.View)
	away.cut = false
	begun, _ = w.beginAt(epoch0)
	require.True(t, begun.Now)
}

func TestAPassOutlivesEveryAgent(t *testing.T) {
	w := newWorld(3)
	before := w.give(t, wire.Ask{Passes: []wire.Pass{{Relay: 1}, {Relay: 2, Digest: 7}, {Relay: 3, Digest: 8}}})
	require.NotZero(t, before.Relays[0].Pass)
	for _, id := range w.agents() {
		w.members[id].start()
	}
	after := w.give(t, wire.Ask{})
	require.Equal(t, []uint64{before.Relays[0].Pass, 0, 7}, []uint64{after.Relays[0].Pass, after.Relays[1].Pass, after.Relays[2].Pass})
}

// certifier passes an agent's certified epochs to a test.
type certifier struct {
	*member
	certified func(node.Certified)
}

func (c certifier) Emit(event node.Event) {
	if e, ok := event.(node.Certified); ok {
		c.certified(e)
	}
}

// Most disks are lost. Operators with different clocks then begin the zone again and again, while
// messages are late or lost, agents restart, and one disk at a time is wiped or swapped for the one
// from before the loss. Whatever log wins, a hold that was confirmed in it is never lost.
func TestBeginningsMayRace(t *testing.T) {
	for seed := range sweeptest.Size(*beginSeeds, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			raceBeginnings(t, rand.New(rand.NewPCG(uint64(seed), 1)))
		})
	}
}

func raceBeginnings(t *testing.T, random *rand.Rand) {
	w := newWorld(3 + 2*random.IntN(2))
	agents, old := w.agents(), map[node.ID][]byte{}
	before, contents := w.latest, map[uint64]node.Digest{}
	var firstHeld uint64
	start := func(id node.ID, stored []byte) {
		m := w.members[id]
		cfg := m.config()
		cfg.Outside = certifier{m, func(e node.Certified) {
			c := e.Certificate
			require.Greater(t, c.Epoch, before.Epoch)
			require.True(t, e.ZoneHeld)
			require.Contains(t, []node.Digest{{}, c.Entry}, contents[c.Epoch], "epoch %d has two contents", c.Epoch)
			if contents[c.Epoch] = c.Entry; firstHeld == 0 && len(e.Held) > 0 {
				firstHeld = c.Epoch
			}
			require.False(t, firstHeld != 0 && c.Epoch > firstHeld && len(e.Held) == 0, "the hold of epoch %d is not in %d", firstHeld, c.Epoch)
			w.latest = c
		}}
		a, err := agent.Open(w.now, cfg, m.join(), w.plan.Zones[0], m, stored)
		require.NoError(t, err)
		a.Remember(1)
		m.machine, m.stored, m.writing, m.due = a, stored, nil, 0
	}
	lost := node.Majority(len(agents)) + random.IntN(1+len(agents)/2)
	for i, a := range random.Perm(len(agents)) {
		if old[agents[a]] = w.members[agents[a]].stored; i < lost {
			start(agents[a], nil)
		} else {
			start(agents[a], old[agents[a]])
		}
	}
	holder := w.desk(9)
	holder.Start(holder.Order(agents, wire.Ask{Place: []wire.Hold{tailHold}}, func(*wire.View) {}))
	w.members[node.Operator(9)].due = 0
	begin := func(number int) {
		o := w.desk(number)
		o.Start(o.Begin(operator.Beginning{Agents: agents, Origin: epoch0.Add(time.Duration(random.IntN(100)) * time.Hour)}, func(operator.Begun, error) {}))
	}

	late, slow := map[node.Time][]datagram{}, map[[2]node.ID]time.Duration{}
	var spoiled node.ID
	for range 2500 {
		switch id, draw := agents[random.IntN(len(agents))], random.IntN(1000); {
		case draw < 20:
			begin(random.IntN(3))
		case draw < 60:
			slow[[2]node.ID{id, agents[random.IntN(len(agents))]}] = time.Duration(random.IntN(3)*random.IntN(150)) * tick
		case draw < 62:
			start(id, w.members[id].stored)
		case draw < 64 && spoiled == 0 && firstHeld != 0:
			spoiled = id
			start(id, [][]byte{nil, old[id]}[random.IntN(2)])
		}
		for _, d := range w.flying {
			if at := w.now + slow[[2]node.ID{d.from, d.to}] + time.Duration(random.IntN(3))*tick; random.IntN(20) > 0 {
				late[at] = append(late[at], d)
			}
		}
		w.flying = late[w.now]
		w.run(tick)
	}
	o := w.desk(0)
	o.Start(o.Begin(operator.Beginning{Agents: agents, Origin: epoch0.Add(100 * time.Hour)}, func(operator.Begun, error) {}))
	w.run(4 * time.Second)
	require.NotZero(t, firstHeld, "the zone is begun in the end")
	w.give(t, wire.Ask{})
}
