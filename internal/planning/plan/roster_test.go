package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARosterRenumbersAllThatAModeNames(t *testing.T) {
	t.Parallel()
	sites := []Site{{Index: 0, Name: "new"}, {Index: 1, Name: "diesel"}, {Index: 2, Name: "town", Transfer: true, Island: true}}
	planned := Mode{Kind: Island, Switch: 2, Sheds: []int{1}, Spares: []int{0, 1}, Unbacked: []int{1}, Moves: []Move{{Relay: 1, To: 2}}}
	p := &Plan{Sites: sites, Zones: []*Zone{{Sites: sites, Relays: []Relay{{Name: "new"}, {Name: "tail"}, {Name: "head"}}, Modes: []Mode{planned}}}}
	roster := &Roster{Sites: []string{"site diesel", "island town"}, Relays: [][]string{{"head", "gone", "tail"}}}

	numbered := roster.Number(p)
	require.Equal(t, Mode{Kind: Island, Switch: 1, Sheds: []int{0}, Spares: []int{3, 2}, Unbacked: []int{2}, Moves: []Move{{Relay: 2, To: 2}}}, numbered.Zones[0].Modes[0])
	require.Equal(t, Mode{Kind: Island, Switch: 2, Sheds: []int{1}, Spares: []int{0, 1}, Unbacked: []int{1}, Moves: []Move{{Relay: 1, To: 2}}}, p.Zones[0].Modes[0], "the plan itself is left alone")
}
