package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestLeadersAreSpreadEvenlyAndSoAreADeadServers(t *testing.T) {
	const substation = 4
	for _, c := range [][2]int{{30, 3}, {75, 3}, {32, 4}, {300, 5}} {
		zones, servers := substation*c[0], c[1]
		inv, err := parse(t, "version = 1; processes = 'machine'; "+machines(servers))
		require.NoError(t, err)
		nodes := utility(c[0])
		placement, err := inv.Place(nodes)
		require.NoError(t, err)
		successions := placement.Successions(StationsOf(nodes))
		led, inherited := make([]int, servers), map[[2]int]int{}
		for zone := range zones {
			order := successions[zone]
			require.ElementsMatch(t, []int{0, 1, 2}, order)
			require.Equal(t, successions[zone/substation*substation], order)
			first, second := placement[node.Agent(zone, order[0])], placement[node.Agent(zone, order[1])]
			led[first.Machine]++
			inherited[[2]int{first.Machine, second.Machine}]++
		}
		for server := range servers {
			require.InDelta(t, zones/servers, led[server], substation, "%v", c)
		}
		for pair, count := range inherited {
			require.LessOrEqual(t, count, led[pair[0]]/2+substation, "%v: %v", c, pair)
		}
	}
}
