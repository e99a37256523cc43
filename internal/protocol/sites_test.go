package protocol_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// counted is the level at which the leader allows for the site in giving any permit.
func (w *world) counted() plan.Level {
	return agent.Counts(w.members[w.leader].machine.(*agent.Agent))[0]
}

// restartRemote restarts the site's node with no equipment.
func (w *world) restartRemote() {
	m, spec := w.members[node.Site(0)], site.SpecOf(w.plan, 0)
	spec.Remote = true
	m.machine, m.due = site.New(w.now, m.config(), spec), 0
}

// runSlow is run, with each datagram from or to some nodes held back.
func (w *world) runSlow(d time.Duration, slow func(node.ID) bool, delay func() time.Duration) {
	w.runDelayed(d, func(sent datagram) time.Duration {
		if !slow(sent.from) && !slow(sent.to) {
			return 0
		}
		return max(tick, delay().Truncate(tick))
	})
}

// runDelayed holds each datagram back for a whole number of ticks.
func (w *world) runDelayed(d time.Duration, delay func(datagram) time.Duration) {
	late := map[node.Time][]datagram{}
	for end := w.now + d; w.now < end; w.run(tick) {
		prompt := late[w.now]
		delete(late, w.now)
		for _, sent := range w.flying {
			if at := w.now + delay(sent); at > w.now {
				late[at] = append(late[at], sent)
			} else {
				prompt = append(prompt, sent)
			}
		}
		w.flying = prompt
	}
}

// headMoves counts the head's changes of group since the events were last cleared.
func (w *world) headMoves() int { return strings.Count(strings.Join(w.events, ""), "r0.0 on group") }

// dropOut cuts a node off for a time, and then leaves its zone 16 s to converge.
func (w *world) dropOut(id node.ID, gone time.Duration) {
	w.members[id].cut = true
	w.run(gone)
	w.members[id].cut = false
	w.run(16 * time.Second)
}

func TestAReportingSiteCountsAtNameplateFromItsRestartUntilItsNextReport(t *testing.T) {
	p := chain(3)
	p.Sites[0].Control = plan.Report
	w := worldOf(p)
	for range 2 {
		w.restartRemote()
		w.run(2 * time.Second)
		require.Equal(t, p.Sites[0].Top(), w.counted())
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups())

		ask(t, w, &wire.Tell{Number: 1, Status: new(plan.Status)}, func(told *wire.Told) bool { return told.Epochs[0] > 0 }, node.Site(0))
		w.run(2 * time.Second)
		require.Zero(t, w.counted())
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	}
}

func TestAHeldSiteCountsAtNameplateForPermits(t *testing.T) {
	w, hold := newWorld(3), []wire.Hold{{Subject: wire.OneSite}}
	w.give(t, wire.Ask{Place: hold})
	require.Equal(t, w.plan.Sites[0].Top(), w.counted())
	w.give(t, wire.Ask{Release: hold})
	require.Zero(t, w.counted())
}

// A site that is kept waiting for 2 s stops renewing its limit lease. Once that has lapsed, it counts at nameplate for as long
// as its round trip is over 500 ms.
func TestASlowSiteCostsGainOnce(t *testing.T) {
	for _, each := range []time.Duration{700, 1200, 1600, 2000, 2500} {
		w := newWorld(3)
		w.events = nil
		w.runSlow(90*time.Second, func(id node.ID) bool { return id == node.Site(0) }, func() time.Duration { return each * tick })
		require.LessOrEqual(t, w.headMoves(), 5, "at %d ms each way", each)
	}
}

func TestASiteWithAnyDelayAndJitterStopsMovingRelays(t *testing.T) {
	for seed := range uint64(8) {
		w, random := newWorld(3), rand.New(rand.NewPCG(seed, 1))
		least, jitter := time.Duration(random.IntN(3)*random.IntN(1000))*tick, time.Duration(1+random.IntN(2500))*tick
		w.events = nil
		w.runSlow(4*time.Minute, func(id node.ID) bool { return id == node.Site(0) }, func() time.Duration {
			return least + time.Duration(random.Int64N(int64(jitter)))
		})
		require.LessOrEqual(t, w.headMoves(), 5, "in four minutes at %v, and up to %v more", least, jitter)
	}
}

// A relay or a site that drops out for the third time in 20 s must be steady for 4 s before its zone counts on it again. After
// five times, over two minutes or more, that is a minute, and then twice as long each time, up to an hour. Five minutes in use,
// a new leader or a restart of the node starts the count afresh. So a bad link wears no relay out.
func TestALinkThatKeepsDroppingOutStopsMovingRelays(t *testing.T) {
	for id, gone := range map[node.ID]time.Duration{node.Relay(0, 2): 2 * time.Second, node.Site(0): 9 * time.Second} {
		w := newWorld(3)
		for drop := range 12 {
			if drop == 8 {
				w.events = nil
			}
			w.dropOut(id, gone)
		}
		require.Zero(t, w.headMoves(), "after two minutes of drop-outs of %s", id)
		w.run(time.Minute)
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "once %s has been steady", id)
	}
}

// The other relays' renewals set the pace, so it has never answered the newest grant.
//
// A relay whose next report shows that it missed a notice gets it again, and then the certificate.
func TestARelayOnARadioLinkIsToldAgainOfAnEpochThatItMissed(t *testing.T) {
	for each := 300 * tick; each < 900*tick; each += 100 * tick {
		w, far := newWorld(3), node.Relay(0, 0)
		w.setOutput(400)
		missAt, missed := w.now+20*time.Second, false
		w.runSlow(30*time.Second, func(id node.ID) bool { return id == far }, func() time.Duration {
			if w.now >= missAt && !missed {
				w.setOutput(401)
				missed = true
			}
			if missed && w.now < missAt+50*tick {
				return time.Hour
			}
			return each
		})
		require.Equal(t, w.latest.Epoch, w.members[far].epoch, "at %v each way", each)
	}
}

func TestOneAnswerAcknowledgesAFallAndItsLowerCap(t *testing.T) {
	w := generating(newWorld(3))
	w.setOutput(900)
	w.run(time.Second)
	for _, id := range w.agents() {
		w.members[id].sync = 15 * tick // the inverter obeys sooner
	}
	w.tape, w.events = nil, nil
	w.setOutput(100)
	w.run(200 * tick)
	require.Contains(t, strings.Join(w.events, ""), "saved")
	require.EqualValues(t, 1, w.counted())
	sent := map[[2]node.ID]int{}
	for _, d := range w.tape {
		sent[[2]node.ID{d.from, d.to}]++
	}
	require.Equal(t, 2, sent[[2]node.ID{solarSite, w.leader}], "its wish and its cap, and no repeat")
	require.Equal(t, 1, sent[[2]node.ID{w.leader, solarSite}])
}
