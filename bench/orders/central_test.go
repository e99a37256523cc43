package main

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestMain(m *testing.M) {
	serveRegionIfAsked()
	m.Run()
}

const programsVariable = "ORDERS_PROGRAMS"

// It runs itself again in a network of its own, where nothing can be built.
func TestCentralServersAgreeWithTheReclosersLogs(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	if !isolated() {
		programs := t.TempDir()
		build(t, "-o", programs, "../../cmd/...")
		again := isolate("-test.run=^"+t.Name()+"$", "-test.v")
		again.Env, again.Stdout, again.Stderr = append(again.Env, programsVariable+"="+programs), t.Output(), t.Output()
		if err := again.Start(); err != nil {
			t.Skip("it needs a user namespace:", err)
		}
		require.NoError(t, again.Wait())
		return
	}
	c := &central{brisk: true}
	c.deployment = &deployment{options: options{programs: os.Getenv(programsVariable), feeders: 12, seed: 7, rest: time.Second, idle: time.Second}}
	defer c.close()
	require.NoError(t, c.play(t.Context(), t.Output()))
	for _, r := range c.rounds {
		require.NotEmpty(t, r.whole, r.name)
		require.Len(t, c.shownAfter(r), len(r.whole), r.name)
		require.NotEmpty(t, c.progressOf(r), r.name)
	}

	first := c.rounds[0]
	zone := c.plan.Zones[slices.IndexFunc(c.plan.Zones, func(z *plan.Zone) bool {
		mode, _ := z.Takes(plan.FastTrip)
		return first.whole[z.Index] && slices.Max(z.Modes[mode-1].Waves()) > 1
	})]
	moves := c.stays.movesOf(zone)
	late := moves[0]
	late.Time = first.cancelled.Add(-time.Second)
	require.Len(t, c.staleMoves(zone, append(moves, late)), 1, "a move that nothing asked for is caught")
	moves = slices.DeleteFunc(moves, func(move stay) bool { return move.Time.After(first.settled) })
	slices.Reverse(moves)
	require.NotEmpty(t, unprovenMoves(zone, moves), "moves in the wrong order are caught")
}

func TestOnlyKnownPartsCanBeChosen(t *testing.T) {
	c := &central{story: story{deployment: &deployment{options: options{only: "dead,frozen"}}}}
	require.NoError(t, c.checkParts())
	require.True(t, c.plays(frozenPart))
	require.False(t, c.plays(cutOffPart))
	c.only = "dead,frozn"
	require.ErrorIs(t, c.checkParts(), errFlag)
}

// arrivals notes when each packet comes.
type arrivals struct {
	at    []time.Time
	ports []uint16
}

func (a *arrivals) Write(p []byte) (int, error) {
	a.at, a.ports = append(a.at, time.Now()), append(a.ports, packet(p).fromPort())
	return len(p), nil
}

func packetFrom(port uint16, flags byte) packet {
	p := make(packet, 40)
	binary.BigEndian.PutUint16(p[20:], port)
	p[33] = flags
	return p
}

// send gives a modem a burst for its device, and returns what has come 2 s later.
func send(m *modem, p func(i uint16) packet) (came arrivals, first time.Duration) {
	const burst = 5000
	began := time.Now()
	m.deliver = &came
	for i := range uint16(burst) {
		m.carry(p(i+1), true)
	}
	time.Sleep(2 * time.Second)
	synctest.Wait()
	if len(came.at) > 0 {
		first = came.at[0].Sub(began)
	}
	return came, first
}

func TestAModemDelaysLosesAndSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m modem
		numbered := func(i uint16) packet { return packetFrom(i, 0) }
		var slowest time.Duration
		for range 20 {
			time.Sleep(sleepsAfter)
			_, waking := send(&m, numbered)
			slowest = max(slowest, waking)
		}
		require.Greater(t, slowest, longestWaking/4)
		require.Less(t, slowest, longestWaking+lte.delay+lte.jitter)

		before := m.meet(conditions{})
		came, awake := send(&m, numbered)
		require.InDelta(t, 30*time.Millisecond, awake, float64(10*time.Millisecond))
		require.InDelta(t, 4950, len(came.at), 45)
		require.True(t, slices.IsSorted(came.ports))

		m.meet(conditions{dark: true})
		came, _ = send(&m, numbered)
		require.Empty(t, came.at)
		require.Equal(t, 2*5000*40, m.meet(conditions{}).Bytes-before.Bytes, "all of it is billed")
	})
}

func TestADeviceHearsNoResetFromADeadServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m modem
		for _, mourning := range []bool{true, false} {
			m.meet(conditions{mourning: mourning})
			came, _ := send(&m, func(uint16) packet { return packetFrom(40000, resetFlag) })
			require.Empty(t, came.at)
		}
		came, _ := send(&m, func(uint16) packet { return packetFrom(40001, resetFlag) })
		require.NotEmpty(t, came.at)
	})
}
