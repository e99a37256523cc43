package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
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
		successions := placement.Successions(StationsOf(nodes), nil)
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

func TestEachLoopOfAServerLeadsItsShare(t *testing.T) {
	inv, err := parse(t, "version = 1; processes = 'machine'; "+machines(5))
	require.NoError(t, err)
	nodes := utility(300)
	placement, err := inv.Place(nodes)
	require.NoError(t, err)
	successions := placement.Successions(StationsOf(nodes), nil)
	for _, loops := range []int{3, 8, 12} {
		led := map[[2]int]int{}
		for zone, order := range successions {
			leader := node.Agent(zone, order[0])
			led[[2]int{placement[leader].Machine, host.Division{Loops: loops}.LoopOf(leader)}]++
		}
		for loop, count := range led {
			require.InDelta(t, 1200/5/loops, count, 6, "%v of %d", loop, loops)
		}
	}
}

func TestZonesKeepTheirSuccessionsAndNewOnesEvenThemOut(t *testing.T) {
	inv, err := parse(t, "version = 1; processes = 'machine'; "+machines(3))
	require.NoError(t, err)
	nodes := utility(30)
	placement, err := inv.Place(nodes)
	require.NoError(t, err)
	// One server leads all of a third of the zones, and one of those substations has gained a zone.
	kept := map[int]node.Succession{}
	for zone := 81; zone < 120; zone++ {
		kept[zone] = node.Succession{2, 0, 1}
	}
	successions, led := placement.Successions(StationsOf(nodes), kept), make([]int, 3)
	for zone, order := range successions {
		if zone >= 80 {
			require.Equal(t, node.Succession{2, 0, 1}, order, zone)
		}
		led[placement[node.Agent(zone, order[0])].Machine]++
	}
	require.InDeltaSlice(t, []int{40, 40, 40}, led, 4)
}
