package deploy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

func TestAMachinesNeedsFollowItsAgentsItsLayoutAndItsDaysOfRecord(t *testing.T) {
	p := &plan.Plan{Digest: strings.Repeat("ab", 32)}
	for z := range 1200 {
		p.Zones = append(p.Zones, &plan.Zone{Index: z, Agents: 3})
	}
	needs := func(change func(*inventory.Inventory)) map[string]Need {
		inv := &inventory.Inventory{Processes: inventory.PerMachine}
		for i, name := range []string{"east-1", "east-2", "west-1", "west-2", "third"} {
			m := inventory.Machine{Name: name, Host: "127.0.0." + string(rune('1'+i)), Centre: name[:4], Runs: []string{inventory.Agents}}
			m.FirstPort, m.LastPort = 7000, 9000
			inv.Machines = append(inv.Machines, m)
		}
		change(inv)
		l, err := Lay(p, inv, nil)
		require.NoError(t, err)
		return l.Needs()
	}
	usual := needs(func(*inventory.Inventory) {})
	east, third := usual["east-1"], usual["third"]
	require.Equal(t, []int{1, 2}, []int{east.Cores, third.Cores}, "the third site has an agent of every zone")
	require.InEpsilon(t, 2*east.Kbits, third.Kbits, 0.01)
	require.Greater(t, third.MemoryMiB, 2*626, "the most that 1,200 agents were seen to take, with a heap that grew half as far")

	apart := needs(func(inv *inventory.Inventory) { inv.Processes = inventory.PerNode })["third"]
	require.Greater(t, apart.Cores, third.Cores)
	require.Greater(t, apart.MemoryMiB, 5*third.MemoryMiB)
	require.Less(t, needs(func(inv *inventory.Inventory) { inv.RecordDays = 30 })["third"].DiskMiB, third.DiskMiB/2)
}

func TestAMachinesTrafficCoversTheReadingsOfARelayWithALongTimeout(t *testing.T) {
	const readings = 276 / 1.1 // bytes each second, with TLS
	traffic := func(d gateway.Device) float64 {
		d.Protocol, d.Direct = gateway.DNP3, true
		return costOf(&nodeconfig.Config{Node: node.Relay(0, 0), Relay: &relay.Spec{Default: 1}, Device: &d}, nil).bytes
	}
	require.Greater(t, traffic(gateway.Device{}), readings)
	require.Less(t, traffic(gateway.Device{TimeoutMS: 500}), readings)
	require.Less(t, traffic(gateway.Device{IntegrityS: 50}), readings)
}
