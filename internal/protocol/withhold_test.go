package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// busyZone is a zone whose site keeps changing, and moves no relay.
type busyZone struct {
	*world
	first, successor, third *member
	changes                 int
}

func newBusyZone(t *testing.T, load float64, order ...int) *busyZone {
	w := worldWith(chainWithModes(3), order)
	agent := func(place int) *member { return w.members[node.Agent(0, order[place])] }
	z := &busyZone{world: w, first: agent(0), successor: agent(1), third: agent(2)}
	w.setOutput(900)
	w.run(4 * time.Second)
	w.load = load
	for range 12 {
		z.change(t)
	}
	return z
}

// change has the site change, and waits until it learns that this is saved.
func (z *busyZone) change(t *testing.T) {
	z.changes++
	z.saveOutput(t, 901+z.changes%50)
}

// lacks counts the certified epochs that an agent's disk does not have.
func (z *busyZone) lacks(t *testing.T, m *member) int {
	_, log, err := durable.DecodeLabelled(m.stored)
	require.NoError(t, err)
	return int(z.latest.Epoch) - int(log.Index) - len(log.Entries)
}

// leaveThirdBehind goes on until the third agent lacks so many epochs.
func (z *busyZone) leaveThirdBehind(t *testing.T, epochs int) {
	for tries := 0; z.lacks(t, z.third) != epochs; tries++ {
		require.Less(t, tries, 50)
		z.change(t)
	}
}

// lags returns what the third agent lacks after each of so many changes.
func (z *busyZone) lags(t *testing.T, changes int) (lags []int) {
	for range changes {
		z.change(t)
		lags = append(lags, z.lacks(t, z.third))
		require.Zero(t, z.lacks(t, z.first), "a saved change is on two disks")
		require.Zero(t, z.lacks(t, z.successor), "a saved change is on two disks")
	}
	return lags
}

func TestOnlyABusyZonesThirdAgentGetsEpochsTogether(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {2, 1, 0}} {
		require.Zero(t, slices.Max(newBusyZone(t, 0.27, order...).lags(t, 12)))
		lags := newBusyZone(t, 1, order...).lags(t, 60)
		writes := len(slices.DeleteFunc(lags, func(lag int) bool { return lag > 0 }))
		require.InDelta(t, 12, writes, 3, order)
	}
}

func TestTheThirdAgentIsNeverFarBehind(t *testing.T) {
	require.LessOrEqual(t, slices.Max(newBusyZone(t, 1, 0, 1, 2).lags(t, 60)), 6, "a second of the longest ticks")

	z := newBusyZone(t, 1, 0, 1, 2)
	z.leaveThirdBehind(t, 1)
	z.run(500 * tick)
	require.Zero(t, z.lacks(t, z.third), "the changes have stopped")
}

// The successor dies unnoticed, so each of these needs the third agent.
func TestAnOrderAHoldAndAMoveReachTheThirdAgentAtOnce(t *testing.T) {
	for name, deed := range map[string]func(*busyZone){
		"order": func(z *busyZone) { z.order(t, plan.FastTrip) },
		"hold":  func(z *busyZone) { z.order(t, "hold") },
		"move":  func(z *busyZone) { z.setOutput(0) },
	} {
		takes := func(load float64, behind int) time.Duration {
			z := newBusyZone(t, load, 0, 1, 2)
			z.leaveThirdBehind(t, behind)
			before := z.latest.Epoch
			z.successor.cut = true
			deed(z)
			return z.until(t, func() bool { return z.latest.Epoch > before })
		}
		require.InDelta(t, takes(0, 0), takes(1, 3), float64(2*tick), name)
	}
}

var slowPartners = map[string]func(*busyZone){
	"the successor's disk is slow": func(z *busyZone) { z.successor.sync = 100 * tick },
	"it hangs":                     func(z *busyZone) { z.successor.sync = time.Hour },
	"it is full":                   func(z *busyZone) { z.successor.diskFull = true },
	"the successor is cut off":     func(z *busyZone) { z.successor.cut = true },
	"the leader's disk is slow":    func(z *busyZone) { z.first.sync = 100 * tick },
}

// flightOfNext is how long the next epoch takes from the first write of it to its certificate.
func (z *busyZone) flightOfNext(t *testing.T) time.Duration {
	before := z.latest.Epoch
	z.run(110 * tick) // a slow write ends
	z.changes++
	z.setOutput(901 + z.changes%50)
	z.until(t, func() bool { return z.first.writing != nil })
	return z.until(t, func() bool { return z.latest.Epoch > before })
}

func TestTheThirdAgentStandsInForASlowPartner(t *testing.T) {
	for name, fault := range slowPartners {
		z := newBusyZone(t, 1, 0, 1, 2)
		z.leaveThirdBehind(t, 1)
		fault(z)
		require.Less(t, z.flightOfNext(t), 100*tick, name)
		require.Zero(t, z.lacks(t, z.third), name)
	}
}

func TestASlowPartnerDelaysOnlyOneEpoch(t *testing.T) {
	for name, fault := range slowPartners {
		z := newBusyZone(t, 1, 0, 1, 2)
		z.leaveThirdBehind(t, 1)
		fault(z)
		z.flightOfNext(t)
		for range 8 {
			require.Less(t, z.flightOfNext(t), 5*tick, name)
		}
	}
}

func TestNoSavedChangeIsLostWhileTheThirdAgentLags(t *testing.T) {
	for _, story := range []string{
		"kill a0.0", "cut a0.0", "wipe a0.0; start a0.0", "wipe a0.1; start a0.1", "wipe a0.2; start a0.2",
		"wipe a0.1; start a0.0; start a0.1; start a0.2", "wipe a0.0; start a0.0; start a0.1; start a0.2",
	} {
		z := newBusyZone(t, 1, 0, 1, 2)
		z.leaveThirdBehind(t, 4)
		saved := z.latest.Epoch
		z.play(t, story+"; run 5s")
		z.change(t)
		z.run(time.Second)
		for _, m := range []*member{z.successor, z.third} {
			_, log, err := durable.DecodeLabelled(m.stored)
			require.NoError(t, err)
			require.Zero(t, z.lacks(t, m), story)
			require.Zero(t, log.State.Resumed.Term, story)
		}
		require.Greater(t, z.latest.Epoch, saved, story)
	}
}

func TestTheSuccessorTakesOverAsSoonThoughTheThirdAgentLags(t *testing.T) {
	takes := func(behind int) time.Duration {
		z := newBusyZone(t, 1, 2, 1, 0)
		z.leaveThirdBehind(t, behind)
		term := z.latest.Term
		z.first.machine = nil
		z.order(t, plan.FastTrip)
		took := z.until(t, func() bool { return z.latest.Term > term })
		require.Equal(t, z.successor.id, z.leader)
		return took
	}
	require.InDelta(t, takes(0), takes(4), float64(5*tick), "it costs a round trip or two")
}

func TestALeaderGoesHomeThoughEpochsAreWithheld(t *testing.T) {
	z := newBusyZone(t, 0.4, 0, 1, 2)
	z.succession = node.Succession{2, 0, 1}
	for end := z.now + 13*time.Second; z.now < end; {
		z.change(t)
	}
	require.Equal(t, z.third.id, z.leader)
}

// riseAndCountAlerts counts what a rise of the site sends to the followers in some time.
func (z *busyZone) riseAndCountAlerts(within time.Duration) int {
	z.tape = nil
	z.setOutput(900)
	z.run(within)
	return len(slices.DeleteFunc(z.sentBySite(), func(d datagram) bool { return d.to == z.first.id }))
}

func beforeARise(t *testing.T, load float64) *busyZone {
	z := newBusyZone(t, load, 0, 1, 2)
	z.setOutput(100)
	z.run(2 * time.Second)
	for output := range 4 {
		z.saveOutput(t, 110+output)
	}
	return z
}

func TestARiseAlertsABusyZonesFollowersOnlyIfItsAnswerIsLate(t *testing.T) {
	calm, busy := beforeARise(t, 0.27), beforeARise(t, 1)
	require.Equal(t, 2, calm.riseAndCountAlerts(12*tick))
	require.Zero(t, busy.riseAndCountAlerts(12*tick))

	busy = beforeARise(t, 1)
	busy.first.cut = true
	require.Equal(t, 2, busy.riseAndCountAlerts(25*tick))
}
