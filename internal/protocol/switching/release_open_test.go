package switching_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// inAChange has an open change in which each of three relays goes to group 2 after the one before it. People have the middle one.
func inAChange(d switching.Direction, groups ...plan.Group) switching.Standing {
	zone := series()
	zone.Modes[0].Moves = []plan.Move{{To: 2}, {Relay: 1, To: 2, After: []int{0}}, {Relay: 2, To: 2, After: []int{1}}}
	s := leftOn(zone, groups...)
	s.Open, s.Direction, s.Others = true, d, nil
	s.Relays[0].Theirs, s.Relays[2].Theirs = false, false
	return s
}

// While a mode is being entered, a released relay on `normal`'s default takes its side step at once, even while another is moving. If it has
// none and must wait, it is taken back where it stands.
func TestAReleasedRelayThatMustWaitIsTakenBackWhereItStands(t *testing.T) {
	s := inAChange(switching.Forward, 1, 1, 1)
	s.Relays[0].May, s.Relays[2].May = []plan.Group{1, 2}, []plan.Group{1, 2}
	require.Equal(t, goes(1), s.Turn(1), "beside silent relays")
	s.Relays[0] = switching.Stand{May: []plan.Group{1}, Theirs: true}
	s.Relays[2].May = []plan.Group{2}
	require.Equal(t, goes(1), s.Turn(1), "behind a person's")
	s.Relays[0].Theirs = false
	require.Equal(t, goes(1), s.Turn(1), "among relays that are out of order")
}

func TestARelayThatAPersonHasMovedOnWaitsForOneThatIsSilent(t *testing.T) {
	s := inAChange(switching.Forward, 1, 2, 1)
	s.Relays[0].May = []plan.Group{1, 2}
	require.Equal(t, switching.Turn{WaitsFor: 0}, s.Turn(1))
}

// In an open change, a relay that goes straight waits for a person's relay that it would overtake.
func TestAReleasedRelayOvertakesNoRelayOfAPersons(t *testing.T) {
	s := inAChange(switching.Back, 1, 1, 2)
	s.Relays[0].Theirs = true
	require.Equal(t, switching.Turn{WaitsFor: 0}, s.Turn(1))
	require.Equal(t, goes(2), s.Turn(0))
}

// If the zone's own relays are out of order and leave a released one no place, they move first.
func TestTheZonesOwnRelaysGetInOrderBeforeOneIsPutAmongThem(t *testing.T) {
	s := inAChange(switching.Back, 1, 2, 2)
	require.Equal(t, switching.Turn{WaitsFor: 2, Draws: true}, s.Turn(1))
	require.Equal(t, goes(1), s.Turn(2))

	s = inAChange(switching.Forward, 1, 4, 2)
	require.Equal(t, switching.Turn{WaitsFor: 0, Draws: true}, s.Turn(1))
	require.Equal(t, goes(2), s.Turn(0))
}

func TestTwoReleasedRelaysWithBridgesDoNotWaitForEachOther(t *testing.T) {
	s := inAChange(switching.Back, 1, 3, 2)
	s.Mode.Moves = []plan.Move{{To: 2}, {Relay: 1, To: 2, After: []int{0}}, {Relay: 2, To: 2, After: []int{1}}, {Relay: 1, To: 3, After: []int{2}}}
	s.Relays[2].Theirs = true
	require.Equal(t, []switching.Turn{goes(1), goes(1)}, []switching.Turn{s.Turn(1), s.Turn(2)})
}

func TestReleasesInAnOpenChangeFinishFromAnyGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := series()
		zone.Relays = slices.Repeat(zone.Relays[:1], 5)
		zone.Modes[0] = drawMode(t, len(zone.Relays), 2)
		s := switching.Standing{Zone: zone, Mode: &zone.Modes[0], Open: true}
		s.Direction = rapid.SampledFrom([]switching.Direction{switching.Forward, switching.Back}).Draw(t, "direction")
		for _, groups := range zone.Paths(s.Mode) {
			theirs := rapid.Bool().Draw(t, "theirs")
			if theirs {
				groups = append(groups, 9)
			}
			s.Relays = append(s.Relays, switching.Stand{May: []plan.Group{rapid.SampledFrom(groups).Draw(t, "group")}, Theirs: theirs})
		}
		for steps := 0; slices.ContainsFunc(s.Relays, func(stand switching.Stand) bool { return stand.Theirs }); steps++ {
			require.True(t, steps < 20 && stepOne(s), "they are stuck on %v, in %v", s.Relays, s.Mode.Moves)
		}
	})
}

// stepOne moves a released relay, or one that it draws, and reports whether any could.
func stepOne(s switching.Standing) bool {
	for r, stand := range s.Relays {
		if !stand.Theirs {
			continue
		}
		turn := s.Turn(r)
		if turn.Draws {
			r = turn.WaitsFor
			turn = s.Turn(r)
		}
		if turn.Group != plan.Inactive {
			s.Relays[r] = switching.Stand{May: []plan.Group{turn.Group}}
			return true
		}
	}
	return false
}
