package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// churn runs with an epoch every 20 ms, while a queue takes only the first dozen of each burst for an agent.
func (w *world) churn(d time.Duration, narrow node.ID) {
	for i := range d / tick {
		if i%20 == 0 {
			w.setOutput(100 + int(i/20%2)*100)
		}
		taken := map[node.ID]int{}
		w.runWithout(tick, func(d datagram) bool {
			if d.to == narrow {
				taken[d.from]++
			}
			return d.to == narrow && taken[d.from] > 12
		})
	}
}

func TestALargeStateThatKeepsChangingCrossesAShortQueue(t *testing.T) {
	for name, fallBehind := range map[string]func(*world, node.ID){
		"to recover": func(w *world, id node.ID) { w.wipe(id) },
		"as a snapshot": func(w *world, id node.ID) {
			w.members[id].cut = true
			w.churn(4*time.Second, id)
			w.members[id].cut = false
		},
	} {
		w := newWorld(3)
		w.clerk(t, 0).fill()
		behind := w.aliases["follower1"]
		fallBehind(w, behind)
		w.churn(8*time.Second, behind)

		w.members[w.aliases["follower2"]].cut = true
		before := w.latest.Epoch
		w.churn(100*tick, behind)
		require.Greater(t, w.latest.Epoch, before+2, name)
	}
}

// thinLinks lets each agent send so many kbit/s in all, through a queue that never drops.
type thinLinks struct {
	*world
	rate  time.Duration
	delay time.Duration
	free  map[node.ID]node.Time
	late  map[node.Time][]datagram
}

// run has the site report now and then, with no relay to move for it.
func (l *thinLinks) run(d time.Duration) {
	const headers = 42
	perByte := 8 * time.Millisecond / l.rate
	for end := l.now + d; l.now < end; l.world.run(tick) {
		if l.now%(700*tick) == 0 {
			l.setOutput(100 + int(l.now/(700*tick)%2)*100)
		}
		for _, sent := range l.flying {
			at := l.now
			if sent.from.Role() == node.RoleAgent {
				l.free[sent.from] = max(l.now, l.free[sent.from]) + time.Duration(len(sent.bytes)+headers)*perByte
				at = l.free[sent.from].Truncate(tick)
			}
			l.late[at+l.delay] = append(l.late[at+l.delay], sent)
		}
		l.flying = l.late[l.now]
		delete(l.late, l.now)
	}
}

// A long snapshot, or a long answer for recovery, travels a few datagrams at a time, and takes at most half of a narrow link.
func TestAnAgentCatchesUpOnThinLinksAndDisturbsNobody(t *testing.T) {
	away := func(w *world, id node.ID, do func()) {
		w.members[id].cut = true
		do()
		w.members[id].cut = false
	}
	for name, fallBehind := range map[string]func(w *world, fill func(), id node.ID){
		"a restart": func(w *world, fill func(), id node.ID) { fill(); w.members[id].start() },
		"entries":   func(w *world, fill func(), id node.ID) { away(w, id, fill) },
		"a snapshot": func(w *world, fill func(), id node.ID) {
			fill()
			away(w, id, func() { w.churn(4*time.Second, id) })
		},
	} {
		for _, agents := range []int{3, 5} {
			for _, delay := range []time.Duration{40 * tick, 10 * tick, 0}[:sweeptest.Size(3, 1)] {
				w := newWorld(agents)
				w.setOutput(100)
				w.run(3 * time.Second)
				behind, links := w.aliases["follower2"], &thinLinks{w, 256, delay, map[node.ID]node.Time{}, map[node.Time][]datagram{}}
				fallBehind(w, func() { w.clerk(t, 0).fillWith(wire.Hold{Subject: wire.OneRelay}) }, behind)
				away(w, behind, func() { links.run(8 * time.Second) })
				w.events = nil
				links.run(20 * time.Second)
				story, which := strings.Join(w.events, ""), fmt.Sprintf("%s, %d agents, %v away", name, agents, delay)
				require.NotContains(t, story, "leads term", which)
				require.NotContains(t, story, "by fallback", which)
				require.True(t, agents > 3 || !strings.Contains(story, "on group"), "a relay moves: %s", which) // five agents' heartbeats nearly fill the link

				for _, id := range w.agents() { // so that there is no majority without it
					w.members[id].cut = id != w.leader && id != behind && (agents == 3 || id != w.aliases["follower1"])
				}
				before := w.latest.Epoch
				links.run(1500 * tick)
				require.Greater(t, w.latest.Epoch, before, which)
			}
		}
	}
}

func TestAReaderThatRepeatsItselfFetchesTheHoldsOnThinLinksAndDisturbsNobody(t *testing.T) {
	fetchHolds(t, 256)
}

func TestAReaderFetchesTheHoldsOnTheThinnestLinksAndDisturbsNobody(t *testing.T) {
	fetchHolds(t, 128)
}

// askForPage asks once for the notes that the clerk lacks, and takes any that come within a time.
func (c *clerk) askForPage(within time.Duration) {
	c.Start(&operator.Request{
		To: c.w.agents(), Message: &wire.Ask{Read: c.Next(), Hurry: true, Has: new(c.copy.Mark)}, Pause: time.Second, Until: c.w.now + within,
		Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
			if view := body.(*wire.View); view.Certificate != nil {
				c.copy.Take(view)
			}
			return false
		},
	})
	c.w.members[c.id].due = 0
}

// fetchHolds begins at several moments between two heartbeats, since the first page may have to wait for one.
func fetchHolds(t *testing.T, rate time.Duration) {
	for _, phase := range []time.Duration{0, 130 * tick, 270 * tick} {
		fetchHoldsFrom(t, rate, 8*time.Second+phase)
	}
}

func fetchHoldsFrom(t *testing.T, rate, start time.Duration) {
	w := newWorld(3)
	w.setOutput(100)
	w.clerk(t, 0).fillWith(wire.Hold{Subject: wire.OneRelay})
	links, reader := &thinLinks{w, rate, 0, map[node.ID]node.Time{}, map[node.Time][]datagram{}}, w.clerk(t, 2)
	links.run(start)
	w.events = nil
	for range 2 { // the last page may disturb the zone after it has come
		for range 2 * (ledger.MostHolds + 1) { // a hold for every second ask, after that wait
			reader.askForPage(100 * tick)
			links.run(100 * tick)
		}
		require.NotContains(t, strings.Join(w.events, ""), "leads term")
		require.NotContains(t, strings.Join(w.events, ""), "on group")
		require.Equal(t, ledger.MostHolds, len(reader.copy.Book.Standing()))
	}
}

func TestTheViewOfTheLargestZoneCrossesAShortQueue(t *testing.T) {
	p := chain(3)
	for zone := p.Zones[0]; len(zone.Relays) < 1024; {
		zone.Relays = append(zone.Relays, plan.Relay{Ladder: make([]protection.Settings, 1), Valid: make([]plan.Conditions, 1)})
	}
	w := worldOf(p)
	reader, relays := w.clerk(t, 0), 0
	reader.Start(&operator.Request{To: w.agents(), Message: new(wire.Ask), Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		relays = len(body.(*wire.View).Relays)
		return relays > 0
	}})
	w.churn(time.Second, reader.id)
	require.Equal(t, 1024, relays)
}

// distant returns how to run with 400 ms each way to one agent.
func (w *world) distant(far node.ID) (run func(time.Duration)) {
	late := map[node.Time][]datagram{}
	return func(d time.Duration) {
		for range d / tick {
			w.runWithout(tick, func(d datagram) bool {
				held := (d.to == far || d.from == far) && !slices.ContainsFunc(late[w.now], func(due datagram) bool { return &due.bytes[0] == &d.bytes[0] })
				if held {
					late[w.now+400*tick] = append(late[w.now+400*tick], d)
				}
				return held
			})
			w.flying = append(w.flying, late[w.now]...)
		}
	}
}

func TestADistantFollowerThatAStreamOfLongHoldsLeftBehindSoonServesANewLeader(t *testing.T) {
	w := newWorld(3)
	c := w.clerk(t, 0)
	c.fill()
	run := w.distant(w.aliases["follower2"])
	run(5 * time.Second)
	who := wire.Author{By: strings.Repeat("𠮷", 60), Reason: strings.Repeat("𠮷", 200)}
	for i := range 200 {
		for _, order := range []wire.Ask{
			{Release: []wire.Hold{zoneHold}, ID: fmt.Sprint(i), Author: who}, {Place: []wire.Hold{zoneHold}, ID: fmt.Sprint(ledger.MostHolds + i), Author: who},
		} {
			c.Start(c.Order([]node.ID{w.leader}, order, func(*wire.View) {}))
			w.members[c.id].due = 0
			run(10 * tick)
		}
	}
	w.members[w.leader].machine = nil
	term := w.latest.Term
	run(20 * time.Second)
	require.Greater(t, w.latest.Term, term, "no epoch is certified")
}

func TestADistantFollowerDoesNotSlowAReaderOfTheHolds(t *testing.T) {
	w := newWorld(3)
	w.clerk(t, 0).fill()
	run, reader := w.distant(w.aliases["follower2"]), w.clerk(t, 2)
	run(2 * time.Second)
	for range 2 * ledger.MostHolds {
		reader.askForPage(10 * tick)
		run(10 * tick)
	}
	require.Len(t, reader.copy.Book.Standing(), ledger.MostHolds)
}

func TestAFollowerWhoseLinkGrowsLongKeepsUp(t *testing.T) {
	w := newWorld(3)
	w.clerk(t, 0).fill()
	afar := w.distant(w.aliases["follower1"])
	run := func(d time.Duration) {
		for i := range d / (10 * tick) {
			w.setOutput(100 + int(i%2)*100)
			afar(10 * tick)
		}
	}
	run(30 * time.Second)
	w.members[w.aliases["follower2"]].cut = true
	before := w.latest.Epoch
	run(6 * time.Second)
	require.Greater(t, w.latest.Epoch, before+2)
}

// jittery returns how to run with each datagram delayed by 20 to 120 ms.
func (w *world) jittery() (run func(time.Duration)) {
	random, late := rand.New(rand.NewPCG(1, 2)), map[node.Time][]datagram{}
	return func(d time.Duration) {
		for end := w.now + d; w.now < end; w.run(tick) {
			for _, sent := range w.flying {
				at := w.now + time.Duration(20+random.IntN(101))*tick
				late[at] = append(late[at], sent)
			}
			w.flying = late[w.now]
			delete(late, w.now)
		}
	}
}

func TestAZoneWithLongHoldsIsBegunOnBadLinksByAnOrderThatIsRepeated(t *testing.T) {
	for name, links := range map[string]func(*world) func(time.Duration){
		"jitter": (*world).jittery,
		"thin": func(w *world) func(time.Duration) {
			return (&thinLinks{w, 256, 10 * tick, map[node.ID]node.Time{}, map[node.Time][]datagram{}}).run
		},
	} {
		w := newWorld(3)
		c := w.clerk(t, 0)
		c.fill()
		c.standing()
		w.wipe(w.agents()[:2]...)
		order := operator.Beginning{Agents: w.agents(), Origin: epoch0, Known: w.latest.Epoch, Holds: c.copy.Book.Standing()}
		run, begun := links(w), false
		for try := 0; !begun; try++ {
			require.Less(t, try, 10, "it is never begun: %s", name)
			request := c.Begin(order, func(operator.Begun, error) { begun = true })
			request.Until, w.members[c.id].due = w.now+10*time.Second, 0
			c.Start(request)
			run(10 * time.Second)
		}
		w.run(time.Second)
		require.Len(t, w.clerk(t, 2).standing(), ledger.MostHolds+1, name)
	}
}

func TestABeginningThatARestartSpoilsMakesWayForTheNext(t *testing.T) {
	for _, after := range []time.Duration{2 * time.Second, 10 * time.Second, 25 * time.Second} {
		for restarted := range 3 {
			w := newWorld(3)
			c := w.clerk(t, 0)
			c.fill()
			w.wipe(w.agents()[:2]...)
			run, begun := w.jittery(), false
			c.Start(c.Begin(operator.Beginning{Agents: w.agents(), Origin: epoch0}, func(operator.Begun, error) { begun = true }))
			w.members[c.id].due = 0
			run(after + 15*time.Second)
			w.members[w.agents()[restarted]].start()
			w.run(15 * time.Second)
			require.True(t, begun, "agent %d restarted after %v", restarted, after)
		}
	}
}
