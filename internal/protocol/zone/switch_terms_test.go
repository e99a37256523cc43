package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the terms of switches.go that a second guard hides from any run. journal/mutants.md has the rest.

// The places of the zone's switches: the island's, a tie that it supplies in a mode, a tie and an
// island that normal covers, and a tie that is not proven.
const islandAt, tieAt, coveredAt, coveredIslandAt, unprovenAt = 0, 1, 2, 3, 4

const supplying = 3

var (
	tie      = node.Site(tieAt)
	closed   = wire.SwitchReport{Answered: 1, Position: plan.Away, Asking: true}
	zoneHold = []wire.Hold{{Subject: wire.WholeZone}}
)

// withSwitches returns a leader whose switches stand as given, and have all answered.
func withSwitches(logged node.Modes, standing map[int]wire.SwitchReport) *Leader {
	l := electedOn(logged, wire.SwitchReport{}, func(z *plan.Zone) {
		for i := tieAt; i <= unprovenAt; i++ {
			s := z.Sites[0]
			s.Index, s.Island = i, i == coveredIslandAt
			z.Sites = append(z.Sites, s)
		}
		z.Sites[unprovenAt].Refused = "no settings"
		z.Modes = append(z.Modes, plan.Mode{Kind: plan.Restoration, Switch: tieAt, Moves: z.Modes[0].Moves})
	})
	for i := range l.switches.all {
		l.switches.all[i].standing, l.switches.all[i].Answered, l.switches.all[i].Usable.Set = standing[i], true, true
	}
	return l
}

type standings = map[int]wire.SwitchReport

// A zone declines a request while it is held, or is in a mode from which no mode for that switch starts. A switch asks its next
// zone as soon as the last one's leader has taken the request up.
func TestARequestIsDeclinedForItsOwnReason(t *testing.T) {
	held, manned := func(l *Leader) { l.desk.holds = zoneHold }, func(l *Leader) { l.people.at[0].holder = aPerson }
	serving := node.Modes{In: supplying, Serves: tie, Away: true}
	for name, c := range map[string]struct {
		logged   node.Modes
		standing standings
		edit     func(*Leader)
		at       int
		want     node.Reason
	}{
		"nothing is in the way":          {standing: standings{tieAt: asking}, at: tieAt},
		"it does not ask":                {edit: held, at: tieAt},
		"it is not proven":               {standing: standings{unprovenAt: asking}, at: unprovenAt, want: node.NotProven},
		"another is being served":        {logged: serving, standing: standings{tieAt: asking, islandAt: asking}, want: node.ServingAnother},
		"a mode is ordered":              {logged: node.Modes{Ordered: fastTrip}, standing: standings{islandAt: asking}, want: node.InAnotherMode},
		"a person has a relay":           {standing: standings{islandAt: asking}, edit: manned, want: node.InLocalControl},
		"a hold meets it half-way":       {logged: serving, standing: standings{tieAt: asking}, edit: held, at: tieAt, want: node.Held},
		"a hold finds it closed":         {logged: serving, standing: standings{tieAt: closed}, edit: held, at: tieAt},
		"a hold, and it needs no mode":   {standing: standings{coveredAt: asking}, edit: held, at: coveredAt},
		"a hold, and another has closed": {standing: standings{tieAt: asking, coveredAt: closed}, edit: held, at: tieAt, want: node.ServingAnother},
		"an island has formed":           {standing: standings{tieAt: asking, islandAt: closed}, at: tieAt, want: node.Islanded},
		"one that normal covers":         {standing: standings{tieAt: asking, coveredIslandAt: closed}, at: tieAt, want: node.ServingAnother},
		"an island meets another":        {standing: standings{coveredIslandAt: asking, islandAt: closed}, at: coveredIslandAt, want: node.ServingAnother},
		"a tie meets another":            {standing: standings{coveredAt: asking, tieAt: closed}, at: coveredAt, want: node.ServingAnother},
		"an unproven tie has closed":     {standing: standings{tieAt: asking, unprovenAt: closed}, at: tieAt, want: node.ServingAnother},
	} {
		l := withSwitches(c.logged, c.standing)
		if c.edit != nil {
			c.edit(l)
		}
		require.Equal(t, c.want, l.switches.declines(&l.switches.all[c.at]), name)
	}
}

func TestASwitchIsTakenUpOnlyIfItIsNotDeclinedAndTheZoneIsFree(t *testing.T) {
	require.Zero(t, withSwitches(node.Modes{Ordered: fastTrip}, standings{tieAt: asking}).next(long).Serves)
	leaving := node.Modes{In: supplying, Phase: node.Leaving, Serves: tie}
	require.Equal(t, tie, withSwitches(leaving, standings{tieAt: withdrawn, islandAt: asking}).next(long).Serves)
}

func TestAHoldEndsTheServingOnlyOfASwitchThatHasNotClosed(t *testing.T) {
	for standing, serving := range map[wire.SwitchReport]bool{asking: false, closed: true} {
		l := withSwitches(node.Modes{In: supplying, Serves: tie, Away: true}, standings{tieAt: standing})
		l.desk.holds = zoneHold
		require.Equal(t, serving, l.switches.serving())
	}
}

func TestNoPermitIsLoggedAgainstAPersonOrAHold(t *testing.T) {
	ready := func(standing wire.SwitchReport) *Leader {
		return withSwitches(node.Modes{In: supplying, Serves: tie}, standings{tieAt: standing})
	}
	require.Equal(t, node.Modes{In: supplying, Serves: tie, Away: true}, ready(asking).next(long), "a supplier locks nothing out")
	manned, held := ready(asking), ready(closed)
	manned.people.at[0].holder, held.desk.holds = aPerson, zoneHold
	require.False(t, manned.next(long).Away)
	require.False(t, held.next(long).Away)
	bypassed := withSwitches(node.Modes{In: supplying, Serves: tie, Out: node.Relay(0, 0)}, standings{tieAt: asking})
	bypassed.switches.watch(long)
	require.False(t, bypassed.switches.away, "the mode is not proven without that relay")
	require.False(t, ready(wire.SwitchReport{}).next(long).Away, "it has yet to answer this leader")
}

func TestALockOutlastsALeaderUntilTheSwitchAnswers(t *testing.T) {
	leaving := node.Modes{In: island, Phase: node.Leaving, Serves: boundary, Locked: true}
	require.True(t, withSwitches(leaving, nil).next(long).Locked)
}

func TestAHoldWaitsOnlyForASwitchThatMayHaveAPermitForAMode(t *testing.T) {
	mayClose := func(logged node.Modes, at int) bool {
		l := withSwitches(logged, nil)
		return l.switches.mayClose(&l.switches.all[at])
	}
	require.True(t, mayClose(permitted, islandAt))
	require.True(t, mayClose(node.Modes{Unknown: true}, tieAt), "a lost log may have given one")
	require.False(t, mayClose(permitted, tieAt))
	require.False(t, mayClose(entering, islandAt))
	require.False(t, mayClose(node.Modes{Unknown: true}, coveredAt))
}

func TestTheTablesAllowForASwitchThatIsClosedOrPermitted(t *testing.T) {
	mayBeAway := func(logged node.Modes, standing wire.SwitchReport) bool {
		l := withSwitches(logged, standings{coveredAt: standing})
		return l.switches.mayBeAway(&l.switches.all[coveredAt])
	}
	covered := node.Site(coveredAt)
	require.True(t, mayBeAway(node.Modes{}, closed))
	require.True(t, mayBeAway(node.Modes{Serves: covered, Away: true}, asking))
	require.False(t, mayBeAway(node.Modes{Serves: covered}, asking))
	require.False(t, mayBeAway(permitted, asking))
}

func TestAPermitNeedsBothTheSavedEpochAndTheNext(t *testing.T) {
	permits := func(saved, next node.Modes, at int) wire.Permits {
		l := withSwitches(saved, standings{at: asking})
		l.modes.adopt(next)
		return l.switches.permits(long, &l.switches.all[at])
	}
	require.True(t, permits(node.Modes{}, node.Modes{}, islandAt).Home)
	for _, other := range []node.Modes{{Unknown: true}, {Serves: boundary}} {
		require.False(t, permits(node.Modes{}, other, islandAt).Home)
		require.False(t, permits(other, node.Modes{}, islandAt).Home)
	}
	require.True(t, permits(node.Modes{Serves: tie}, node.Modes{Serves: tie}, tieAt).Home, "a supplier's mode is proven with its tie at home")

	// The epoch in flight agrees with the saved one.
	l := withSwitches(permitted, standings{islandAt: asking})
	l.log.flight = new(ledger.Entry)
	l.log.flight.Modes, l.switches.away = permitted, false
	require.False(t, l.switches.permits(long, &l.switches.all[islandAt]).Away)
	l = withSwitches(node.Modes{}, nil)
	l.log.flight, l.switches.serves = new(ledger.Entry), boundary
	require.False(t, l.switches.permits(long, &l.switches.all[islandAt]).Home)
	l = withSwitches(node.Modes{}, nil)
	l.switches.all[islandAt].Answered = false
	require.False(t, l.switches.permits(long, &l.switches.all[islandAt]).Home)
}
