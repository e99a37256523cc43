package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API asks each leader every 300 ms. With over 100 zones it asks an idle one every 600 ms, and with over 200 every 900 ms.
// So its events and SCADA's points may be that late. A request always has its zones asked afresh.
func TestALargeUtilitysIdleZonesAreAskedLessOftenButInTimeNotToGoStale(t *testing.T) {
	const round = Slots * SlotTime
	now := time.Now()
	roundsBetween := func(zones int, z *Zone) int {
		w := &Watcher{Zones: make([]*Zone, zones)}
		return int(w.restOf(z, now)/round) + 1
	}
	idle := &Zone{View: new(wire.View)}
	for zones, rounds := range map[int]int{1: 1, 100: 1, 101: 2, 201: 3, 10_000: 3} {
		require.Equal(t, rounds, roundsBetween(zones, idle), zones)
		require.LessOrEqual(t, time.Duration(rounds+2)*round, StaleAfter, "a lost question is repeated")
	}
	for why, z := range map[string]*Zone{
		"it has no view": {}, "it is stale": {View: idle.View, Stale: true}, "its leader is new": {View: idle.View, TermHeard: now},
		"it has an order": {View: &wire.View{Ordering: true}}, "a relay has moved": {View: &wire.View{Moves: make([]wire.Move, 1)}},
		"its link is slow": {View: idle.View, Delay: 2 * round},
	} {
		require.Equal(t, 1, roundsBetween(10_000, z), why)
	}
	crowded := &Watcher{Zones: make([]*Zone, 10_000), lastRound: tally{stirred: 201}}
	require.Equal(t, crowded.restOf(idle, now), crowded.restOf(&Zone{View: &wire.View{Ordering: true}}, now))
}

func TestALateAnswerPutsOffNoQuestion(t *testing.T) {
	const round = Slots * SlotTime
	now, w := time.Now(), &Watcher{Zones: make([]*Zone, 1)}
	z := &Zone{View: new(wire.View), Heard: now, Delay: 2 * round, reading: reading{polled: now.Add(-round)}}
	require.True(t, w.isDue(z, now))
	z.hurried = now.Add(-round / 3)
	require.False(t, w.isDue(z, now), "a reader has just asked")
}

func TestALargeUtilitysFollowerRestsOnlyWhileItsLeaderVouchesForIt(t *testing.T) {
	zero := time.Now()
	w, z := &Watcher{Zones: make([]*Zone, 201)}, NewZone(&plan.Zone{Agents: 3}, NewLog(1), zero)
	leaderSays := func(after time.Duration, quiet ...int) (excused bool) {
		z.hear(zero.Add(after), 0, 0, &wire.View{Term: 1, Read: 1, Recovered: true, Certificate: new(node.Certificate), Quiet: quiet}, 2)
		return w.excuseFollowers(z, zero.Add(after))
	}
	followersSay := func(after time.Duration, troubles wire.Troubles) {
		z.hear(zero.Add(after), 0, 1, &wire.View{Recovered: true}, 2)
		z.hear(zero.Add(after), 0, 2, &wire.View{Recovered: true, Troubles: troubles}, 2)
	}
	const s = time.Second
	followersSay(0, wire.Troubles{})
	require.False(t, leaderSays(0), "a new leader has yet to miss any")
	for after := 3 * s; after <= followerRest; after += s {
		require.True(t, leaderSays(after))
	}
	require.False(t, leaderSays(11*s), "only they know of their disks")
	require.Equal(t, AgentReady, z.Agents[2].HealthAt(zero.Add(13*s)))
	followersSay(12*s, wire.Troubles{RecordFailing: true})
	require.False(t, leaderSays(12*s))
	followersSay(13*s, wire.Troubles{})
	require.True(t, leaderSays(16*s))
	require.False(t, leaderSays(17*s, 2))
	require.Equal(t, AgentSilent, z.Agents[2].HealthAt(zero.Add(16*s+AbsentAfter)))
}

func TestNoQuestionIsRepeatedSoonWhileManyLeadersOweAnAnswer(t *testing.T) {
	const round = Slots * SlotTime
	zero, w := time.Now(), &Watcher{Zones: make([]*Zone, 201)}
	z := &Zone{Heard: zero, reading: reading{polled: zero.Add(round)}}
	require.Less(t, w.BackOff(), round)
	for range w.Zones {
		w.thisRound.add(z, zero)
	}
	w.BeginRound()
	w.Poll(0, zero.Add(3*round), z, true, false)
	require.Equal(t, zero.Add(round), z.polled)
	require.Less(t, w.BackOff(), 3*round)
	w.BeginRound()
	require.Less(t, w.BackOff(), round, "only one owes an answer now")
}
