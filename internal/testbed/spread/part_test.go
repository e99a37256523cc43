package spread

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Relays' nodes go with their substation, unless `nodes` names them elsewhere or there are machines to spare. A machine that
// runs only `"field"`, and has no substation, takes a share of the busiest one's relays. With `--devices`, a substation cannot
// be parted.
func TestEveryFeederIsPartedInTheSameShares(t *testing.T) {
	const feeders, relays, sites = 6, 40, 66
	var machine inventory.Machine
	machine.FirstPort, machine.LastPort = 1000, 2000
	inv := &inventory.Inventory{Machines: []inventory.Machine{machine, machine, machine}}
	c, placement := &crew{machines: []int{0, 1, 2}, staying: sites}, inventory.Placement{}
	for i := range feeders * relays {
		c.relays = append(c.relays, node.Relay(i/relays, i%relays))
	}
	c.share(inv, placement)

	var shares [feeders][3]int
	for _, id := range c.relays {
		shares[id.Zone()][placement[id].Machine]++
	}
	// With its sites, the grid's machine then has as many nodes as each of the others.
	for feeder, share := range shares {
		require.InDeltaSlice(t, []int{6, 17, 17}, share[:], 1, "feeder %d", feeder)
	}
}
