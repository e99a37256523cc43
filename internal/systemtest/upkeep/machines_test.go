package upkeep_test

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// Each node's folder has the revocations that concern it, as in `a0.0.revoked`. At each start and reload, the node adds them to
// `revoked` in its data folder. It accepts nothing in either list.
func TestAnOlderFolderNeverBringsARevokedKeyBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := rig.Running(t, w), node.Relay(0, 0)
		older := c.BackUp(filepath.Dir(filepath.Dir(c.Folder)))
		require.NoError(t, c.Deployment.Revoke([]node.ID{head}))
		c.Reload(c.Agents()...)
		c.AwaitHead(false) // its node still has the revoked key, and has not been told

		older()
		c.Reload(c.Agents()...)
		c.AwaitHead(false)
		c.Restart(c.Agents()...)
		c.AwaitHead(false)

		require.NoError(t, c.Deployment.Revoke([]node.ID{head}))
		c.Reload(append(c.Agents(), head)...)
		c.AwaitHead(true)
	})
}

// Given an older folder, a node refuses a peer's revoked key, and keeps the good one until it restarts. With a revoked key or
// token of its own, it neither reloads nor starts. Put the newest folder back, or revoke the nodes that the logs name.
func TestNodesKeepTheirGoodKeysWhenGivenAnOlderFolder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		older, agent := c.BackUp(filepath.Dir(filepath.Dir(c.Folder))), node.Agent(0, 0)
		everyone := slices.Collect(maps.Keys(c.Files))
		require.NoError(t, c.Deployment.Revoke(c.Agents()))
		c.Reload(everyone...)
		c.AwaitHead(true)
		older()
		c.Reload(everyone...)
		time.Sleep(8 * time.Second)
		require.Equal(t, c.Fastest(), c.Groups())

		c.Stops[agent]()
		require.ErrorContains(t, refusedStart(c, agent, func(*nodeconfig.Config) {}), "a0.0.key: this key has been revoked")
	})
}

// A reload that fails still takes up the revocations beside the configuration.
func TestARevocationCountsThoughItsConfigurationIsRefused(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		require.NoError(t, c.Deployment.Revoke([]node.ID{node.Relay(0, 0)}))
		for _, id := range c.Agents() {
			require.NoError(t, os.WriteFile(c.Files[id], []byte("{"), 0o600))
		}
		c.Reload(c.Agents()...)
		c.AwaitHead(false)
	})
}

// resolver is a world with names. It never answers for one called slow.
type resolver struct {
	host.World
	names sync.Map
}

func (r *resolver) LookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	if found, ok := r.names.Load(name); ok {
		return found.([]netip.Addr), nil
	}
	if name == "slow" {
		<-ctx.Done()
	}
	return r.World.LookUp(ctx, name)
}

// rename gives a peer another host in the agents' files, and returns the one that it had.
func rename(c *rig.Cluster, peer node.ID, name string) (was netip.Addr) {
	for _, id := range c.Agents() {
		config, err := nodeconfig.Load(c.Files[id])
		require.NoError(c.T, err)
		p := &config.Peers[slices.IndexFunc(config.Peers, func(p nodeconfig.Peer) bool { return p.ID == peer })]
		at := netip.MustParseAddrPort(p.Address)
		was, p.Address = at.Addr(), fmt.Sprint(name, ":", at.Port())
		require.NoError(c.T, config.Save(c.Files[id]))
	}
	return was
}

// Host names are looked up at each start and reload. If one is slow, unknown or of another address family, only that peer is
// lost. It keeps any address that it had, and is looked up again within 30 s.
func TestAPeerThatCannotBeFoundIsTheOnlyOneLost(t *testing.T) {
	six := netip.MustParseAddr("2001:db8::1")
	for _, name := range []string{"missing", "slow", "six", "[2001:db8::1]"} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				names := &resolver{World: w}
				names.names.Store("six", []netip.Addr{six})
				c, head := rig.Running(t, names), node.Relay(0, 0)
				lost := node.Relay(0, len(c.Groups())-1)
				found := rename(c, lost, name)
				silent := func(want int) {
					c.Await(fmt.Sprint(want, " silent relays"), func() bool {
						z := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
						return z.State == picture.Live && z.Silent == want
					})
				}
				c.Restart(c.Agents()...)
				silent(1)

				require.NoError(t, c.Deployment.Revoke([]node.ID{head}))
				c.Reload(c.Agents()...)
				silent(2)
				c.Reload(head)
				silent(1)

				if name == "missing" || name == "six" { // it is tried again, with no reload
					names.names.Store(name, []netip.Addr{six, found})
					time.Sleep(10 * time.Second)
					silent(0)
					names.names.Delete(name)
					c.Reload(c.Agents()...)
					c.AwaitGroups(c.Fastest())
					time.Sleep(8 * time.Second)
					require.Equal(t, c.Fastest(), c.Groups(), "a name that fails keeps the address that it had")
				}
			})
		})
	}
}

// refusedStart is the error with which a node that is stopped would refuse to start.
func refusedStart(c *rig.Cluster, id node.ID, change func(*nodeconfig.Config)) error {
	m := c.Member(id)
	config, err := m.Load()
	require.NoError(c.T, err)
	change(config)
	m.Load = func() (*nodeconfig.Config, error) { return config, nil }
	d, err := daemon.Open(config.World, m)
	if err != nil {
		return err
	}
	ended, end := context.WithCancel(context.Background())
	end()
	return d.Run(ended)
}

func TestARevokedTokenIsRefusedBesideAnyKey(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		c.Start(rig.Operator)
		require.NoError(t, c.Deployment.Revoke([]node.ID{rig.Operator}))
		c.Reload(rig.Operator)
		require.NoError(t, os.WriteFile(filepath.Join(c.Folder, api.Operate.TokenFile()), []byte(c.Tokens[api.Operate]), 0o600))
		c.Reload(rig.Operator)
		time.Sleep(time.Second)
		require.EqualValues(t, "unauthenticated", c.Call("GET", c.Zone, "").Code)
		c.Stops[rig.Operator]()
		require.ErrorContains(t, refusedStart(c, rig.Operator, func(*nodeconfig.Config) {}), "operate.token has been revoked")
	})
}

// An agent does not start on a folder of its feeder whose `members.json` gives a number to another relay or site than its plan
// does.
func TestAnAgentRefusesADiskOfItsFeederThatIsNumberedOtherwise(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, agent := rig.Deployed(t, w, nil), node.Agent(0, 0)
		c.Start(agent)
		c.Stops[agent]()
		for _, change := range []func(*nodeconfig.Config){
			func(c *nodeconfig.Config) { c.Zone.Relays = c.Zone.Relays[1:] },
			func(c *nodeconfig.Config) { c.Zone.Sites[0].Name = "another" },
		} {
			require.ErrorContains(t, refusedStart(c, agent, change), "is numbered by another plan")
		}
		c.Start(agent)
	})
}
