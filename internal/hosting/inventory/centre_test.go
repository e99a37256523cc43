package inventory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// inCentres has a machine for each letter, which names its centre. A dash has none.
func inCentres(letters string) (text string) {
	for i, centre := range letters {
		text += fmt.Sprintf("[[machine]]; host = 'm%d'; centre = '%s'; ", i, strings.Trim(string(centre), "-"))
	}
	return text
}

func TestNoCentreHasMostOfAZone(t *testing.T) {
	for letters, agents := range map[string]int{"aabbw": 3, "ababw": 3, "aaaabb-": 3, "aabbccdd": 3, "baaababbbw": 3, "abaccabbbcb": 3, "waabb": 5, "aaabbbcc": 5} {
		for _, processes := range []Processes{PerMachine, PerNode} {
			inv, err := parse(t, fmt.Sprintf("version = 1; processes = '%s'; %s", processes, inCentres(letters)))
			require.NoError(t, err)
			nodes := make([][]node.ID, 30)
			for z := range 120 {
				for i := range agents {
					nodes[z/4] = append(nodes[z/4], node.Agent(z, i))
				}
			}
			placement, err := inv.Place(nodes)
			require.NoError(t, err)
			inCentre, load := map[[2]int]int{}, map[byte]map[int]int{}
			for machine := range len(letters) {
				if load[letters[machine]] == nil {
					load[letters[machine]] = map[int]int{}
				}
				load[letters[machine]][machine] = 0
			}
			for id, place := range placement {
				inCentre[[2]int{id.Zone(), int(letters[place.Machine])}]++
				load[letters[place.Machine]][place.Machine]++
			}
			require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(inCentre))), agents/2, letters)
			for _, machines := range load {
				counts := slices.Collect(maps.Values(machines))
				require.InDelta(t, slices.Min(counts), slices.Max(counts), 8, "a centre's machines share its agents: %s", letters)
			}
		}
	}
}

func TestACentreHasOneSpelling(t *testing.T) {
	_, err := parse(t, "version = 1; "+inCentres("abA"))
	require.ErrorContains(t, err, `machine 3 (m2): centre is "A", and that of m0 is "a"`)
}
