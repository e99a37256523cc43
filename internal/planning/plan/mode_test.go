package plan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// precedes lists each two moves, by their groups, of which one must be made before the other, but for those of one relay.
func precedes(m *plan.Mode, but int) map[[2]plan.Group]bool {
	all := map[[2]plan.Group]bool{}
	for i, move := range m.Moves {
		for j, earlier := range m.Moves[:i] {
			if earlier.Relay != move.Relay && !slices.Contains(move.After, j) {
				continue
			}
			all[[2]plan.Group{earlier.To, move.To}] = true
			for _, first := range m.Moves[:j] {
				if all[[2]plan.Group{first.To, earlier.To}] {
					all[[2]plan.Group{first.To, move.To}] = true
				}
			}
		}
	}
	for pair := range all {
		if slices.ContainsFunc(m.Moves, func(move plan.Move) bool { return move.Relay == but && slices.Contains(pair[:], move.To) }) {
			delete(all, pair)
		}
	}
	return all
}

func TestWithoutARelayTheOthersKeepTheirOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mode := new(plan.Mode)
		for i := range rapid.IntRange(2, 9).Draw(t, "moves") {
			move := plan.Move{Relay: rapid.IntRange(0, 3).Draw(t, "relay"), To: plan.Group(i)}
			if i > 0 {
				move.After = rapid.SliceOfN(rapid.IntRange(0, i-1), 0, 2).Draw(t, "after")
			}
			mode.Moves = append(mode.Moves, move)
		}
		require.Equal(t, precedes(mode, 0), precedes(mode.Without(0), -1))
	})
}
