package inventory

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func parse(t *testing.T, text string) (*Inventory, error) {
	path := filepath.Join(t.TempDir(), "machines.toml")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "; ", "\n")), 0o600))
	return Read(path)
}

func machines(count int) (text string) {
	for i := range count {
		text += fmt.Sprintf("[[machine]]; host = 'm%d'; ", i)
	}
	return text
}

// utility has four zones in each substation, and three agents, two relays and a site in each zone.
func utility(substations int) [][]node.ID {
	nodes := make([][]node.ID, substations)
	for z := range 4 * substations {
		nodes[z/4] = append(nodes[z/4], node.Agent(z, 0), node.Agent(z, 1), node.Agent(z, 2), node.Relay(z, 0), node.Relay(z, 1), node.Site(z))
	}
	return nodes
}

func TestPlacementKeepsAgentsApartAndSharesSmall(t *testing.T) {
	for _, count := range []int{3, 7, 20, 60, 300, 1000} {
		inv, err := parse(t, "version = 1; "+machines(count))
		require.NoError(t, err)
		nodes := utility(300)
		placement, err := inv.Place(nodes)
		require.NoError(t, err)
		sockets, agents, dealsWith := map[Place]bool{}, map[[2]int]bool{}, map[int]map[int]bool{}
		for s := range nodes {
			for _, id := range nodes[s] {
				place := placement[id]
				if sockets[place] = true; id.Role() == node.RoleAgent {
					agents[[2]int{id.Zone(), place.Machine}] = true
				} else {
					require.Equal(t, placement[node.Relay(4*s, 0)].Machine, place.Machine)
				}
				if dealsWith[place.Machine] == nil {
					dealsWith[place.Machine] = map[int]bool{}
				}
				dealsWith[place.Machine][s] = true
			}
		}
		require.Len(t, sockets, 7200)
		require.Len(t, agents, 3600)
		require.Len(t, dealsWith, count)
		for _, substations := range dealsWith {
			// A substation takes one machine for its field and one for each of its twelve agents.
			require.LessOrEqual(t, len(substations), 13*300/count+3)
		}
		for s := 0; count >= 300 && s < len(nodes); s++ {
			hosts := map[int]bool{}
			for _, id := range nodes[s] {
				if id.Role() == node.RoleAgent {
					hosts[placement[id].Machine] = true
				}
			}
			require.Len(t, hosts, 12, "zones that are busy together must not share machines")
		}
	}
}

// Unless `nodes` names them, the agents of a substation's zones go to the same machines, where they can share datagrams.
// `deploy` learns the substations from `--grid`. With a process for each node, it spreads them instead, since those zones are
// busy together.
func TestASubstationsZonesShareTheirAgentsProcesses(t *testing.T) {
	for _, count := range []int{3, 7, 120, 1000} {
		inv, err := parse(t, "version = 1; processes = 'machine'; "+machines(count))
		require.NoError(t, err)
		placement, err := inv.Place(utility(300))
		require.NoError(t, err)
		agents, apart := make([]int, count), map[[2]int]bool{}
		for id, place := range placement {
			require.Equal(t, 7001, place.Port)
			if id.Role() == node.RoleAgent {
				require.Equal(t, placement[node.Agent(id.Zone()/4*4, id.Index())], place)
				agents[place.Machine]++
				apart[[2]int{id.Zone(), place.Machine}] = true
			}
		}
		require.Len(t, apart, 3600)
		require.LessOrEqual(t, slices.Max(agents), 3600/count+4, "no machine has over a substation more than its share")
	}
}

func TestNamedNodesAndSettings(t *testing.T) {
	inv, err := parse(t, "\ufeffversion = 1; listen = '0.0.0.0'; first_port = 9000; "+machines(2)+
		"[[machine]]; name = 'hut'; host = '2001:db8::1'; listen = '::'; nodes = ['r1.*', 'a*.2']")
	require.NoError(t, err)
	placement, err := inv.Place(utility(1))
	require.NoError(t, err)
	require.Equal(t, Place{2, 9001}, placement[node.Agent(0, 2)])
	require.Equal(t, 2, placement[node.Relay(1, 1)].Machine)
	require.Equal(t, 0, placement[node.Relay(0, 1)].Machine)
	require.Equal(t, "[2001:db8::1]:9001", inv.Machines[2].Address(9001))
	require.Equal(t, "0.0.0.0:9001", inv.Machines[0].ListenAddress(9001))
}

func TestBadInventories(t *testing.T) {
	three := "version = 1; " + machines(3)
	for cause, text := range map[string]string{
		"version must be 1":             machines(3),
		"no [[machine]]":                "version = 1",
		":8: machine.hots: unknown key": three + "hots = 'x'",
		"with no port":                  three + "[[machine]]; host = 'm4:7000'",
		"link-local":                    three + "[[machine]]; name = 'm4'; host = 'fe80::2%lo'",
		"name may hold only":            three + "name = '../x'",
		"has that name":                 three + machines(1),
		"shares its host":               three + "[[machine]]; host = 'm0'; name = 'twin'",
		`runs has "relays"`:             three + "runs = ['relays']",
		"2 machines run":                three + "runs = ['field']",
		"has no such node":              three + "nodes = ['r9.*']",
		"must be apart":                 three + "nodes = ['a0.*']",
		"both name s0":                  three + "nodes = ['s0']; [[machine]]; host = 'x'; nodes = ['s*']",
		"more nodes than its p":         three + "last_port = 7002",
	} {
		inv, err := parse(t, text)
		if err == nil {
			_, err = inv.Place(utility(1))
		}
		require.ErrorContains(t, err, cause)
	}
}
