package switching_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// series is a zone of three relays whose default is 1. In its first mode the last of them moves first, to
// a bridge, and last too. Its second is an island's, in which the head moves first.
func series() *plan.Zone {
	zone := &plan.Zone{
		Sites: []plan.Site{{Island: true, Transfer: true, Control: plan.Switched}},
		Modes: []plan.Mode{
			{Kind: plan.Ordered, Moves: []plan.Move{{Relay: 2, To: 3}, {Relay: 1, To: 2, After: []int{0}}, {To: 2, After: []int{1}}, {Relay: 2, To: 2, After: []int{2}}}},
			{Kind: plan.Island, Isolated: true, Moves: []plan.Move{{To: 4}, {Relay: 1, To: 4, After: []int{0}}}},
		},
	}
	for range 3 {
		zone.Relays = append(zone.Relays, plan.Relay{Ladder: make([]protection.Settings, 1), Others: make([]protection.Settings, 3)})
	}
	return zone
}

// leftOn has people leave every relay of a zone that is in its first mode on some groups.
func leftOn(zone *plan.Zone, groups ...plan.Group) switching.Standing {
	s := switching.Standing{Zone: zone, Mode: &zone.Modes[0], Others: []*plan.Mode{&zone.Modes[1]}, Direction: switching.Forward}
	for _, group := range groups {
		s.Relays = append(s.Relays, switching.Stand{May: []plan.Group{group}, Theirs: true})
	}
	return s
}

func goes(group plan.Group) switching.Turn {
	return switching.Turn{Group: group, WaitsFor: switching.Nobody}
}

func TestAReleasedRelayTakesItsTurn(t *testing.T) {
	s := leftOn(series(), 1, 1, 1)
	require.Equal(t, []switching.Turn{{WaitsFor: 1}, {WaitsFor: 2}, goes(3)}, []switching.Turn{s.Turn(0), s.Turn(1), s.Turn(2)})
}

func TestAReleasedRelayLeavesAnotherModeByThatModesOrder(t *testing.T) {
	s := leftOn(series(), 4, 4, 1)
	require.Equal(t, []switching.Turn{{WaitsFor: 1, Draws: true}, goes(1), {WaitsFor: 1, Draws: true}}, []switching.Turn{s.Turn(0), s.Turn(1), s.Turn(2)})
}

// A relay that is taken back waits for one that is ahead of it and still a person's. If a person's relay cannot be read, a move
// also waits if it would leave every order with that relay where it was last read.
func TestAReleasedRelayKeepsToTheOrderOnWhichAnUnreadOneWasLastRead(t *testing.T) {
	zone := series()
	zone.Modes = []plan.Mode{{Moves: []plan.Move{{To: 2}, {Relay: 1, To: 2}}}, {Moves: []plan.Move{{Relay: 1, To: 3}}}}
	s := leftOn(zone, 1, 3, 1)
	s.Relays[1].May, s.Relays[1].Last = []plan.Group{1, 2, 3, 4}, []plan.Group{3}
	require.Equal(t, switching.Turn{WaitsFor: 1}, s.Turn(0))
	s.Relays[1].Last = []plan.Group{2}
	require.Equal(t, goes(2), s.Turn(0), "it was on the present order")
	s.Relays[1].Last = []plan.Group{4}
	require.Equal(t, goes(2), s.Turn(0), "it was on no order")
}

// An open change goes on only from its own order. If people's choices leave the zone's own relays on another, those go back by
// it too, as does any whose group the two modes share.
func TestRelaysOnAnotherModesOrderAreOnADetour(t *testing.T) {
	_, off := leftOn(series(), 4, 1, 1).Detour()
	require.True(t, off)
	_, off = leftOn(series(), 1, 1, 3).Detour()
	require.False(t, off)
}

// Relays that the zone has taken part of the way back by another mode's order finish that before any goes straight to its
// default.
func TestRelaysThatANewChoiceStrandsGoBackBeforeAnyGoesStraight(t *testing.T) {
	s := leftOn(series(), 4, 4, 3)
	s.Relays[0].Moved, s.Relays[1].Moved = true, true
	require.Equal(t, []switching.Turn{{WaitsFor: 1, Draws: true}, goes(1), {WaitsFor: 0, Draws: true}}, []switching.Turn{s.Turn(0), s.Turn(1), s.Turn(2)})
}

func TestNoReleasedRelayLeavesNormalBesideAPersonsLease(t *testing.T) {
	s := leftOn(series(), 1, 1, 1)
	s.Relays[0].Leased = true
	require.Equal(t, switching.Turn{WaitsFor: 0}, s.Turn(2))
}

func TestOffEveryOrderAReleasedRelayGoesStraight(t *testing.T) {
	s := leftOn(series(), 2, 1, 1)
	require.Equal(t, []switching.Turn{goes(2), goes(2), goes(2)}, []switching.Turn{s.Turn(0), s.Turn(1), s.Turn(2)})
}

func TestInAnOpenChangeAReleasedRelayGoesWhereTheOthersAllow(t *testing.T) {
	s := leftOn(series(), 1, 4, 3)
	s.Open, s.Relays[0].Theirs, s.Relays[2].Theirs = true, false, false
	require.Equal(t, goes(1), s.Turn(1))
	s.Relays[0].May = []plan.Group{2}
	require.Equal(t, goes(2), s.Turn(1))
	s.Relays[0].May, s.Relays[2].May = []plan.Group{1, 2}, []plan.Group{1, 3}
	require.Zero(t, s.Turn(1).Group, "the others have yet to say where they are")
}

// drawMode numbers the groups of its moves from first on.
func drawMode(t *rapid.T, relays int, first plan.Group) plan.Mode {
	mode := plan.Mode{Kind: plan.Ordered}
	for i := range rapid.IntRange(1, 6).Draw(t, "moves") {
		move := plan.Move{Relay: rapid.IntRange(0, relays-1).Draw(t, "relay"), To: first + plan.Group(i)}
		if i > 0 {
			move.After = rapid.SliceOfN(rapid.IntRange(0, i-1), 0, 2).Draw(t, "after")
		}
		mode.Moves = append(mode.Moves, move)
	}
	return mode
}

// provenStates walks a mode's order, and so shares nothing with the rule.
func provenStates(mode *plan.Mode, relays int) (states [][]plan.Group) {
subsets:
	for made := range 1 << len(mode.Moves) {
		state := slices.Repeat([]plan.Group{1}, relays)
		for i, move := range mode.Moves {
			for j, earlier := range mode.Moves[:i] {
				if made>>i&1 == 1 && made>>j&1 == 0 && (earlier.Relay == move.Relay || slices.Contains(move.After, j)) {
					continue subsets
				}
			}
			if made>>i&1 == 1 {
				state[move.Relay] = move.To
			}
		}
		states = append(states, state)
	}
	return states
}

func TestReleasesInAnyOrderKeepToProvenStatesAndFinish(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := series()
		zone.Modes = []plan.Mode{drawMode(t, 3, 2), drawMode(t, 3, rapid.SampledFrom([]plan.Group{2, 3, 8}).Draw(t, "shared groups"))}
		own := provenStates(&zone.Modes[0], 3)
		proven := append(provenStates(&zone.Modes[1], 3), own...)
		state := slices.Clone(rapid.SampledFrom(proven).Draw(t, "state"))
		var released []int
		for _, next := range rapid.Permutation([]int{0, 1, 2}).Draw(t, "releases") {
			released = append(released, next)
			for moved := true; moved; {
				moved = false
				for _, r := range released {
					if turn := leftOn(zone, state...).Turn(r); turn.WaitsFor == switching.Nobody && turn.Group != state[r] {
						state[r], moved = turn.Group, true
						require.Contains(t, proven, state)
					}
				}
			}
		}
		require.Equal(t, own[len(own)-1], state)
	})
}
