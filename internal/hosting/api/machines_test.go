package api_test

import (
	"context"
	"errors"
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
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// backUp copies a folder, and returns how to put the copy in its place.
func (c *cluster) backUp(dir string) (restore func()) {
	copied := c.t.TempDir()
	require.NoError(c.t, copyFolder(copied, dir))
	return func() { require.NoError(c.t, errors.Join(os.RemoveAll(dir), copyFolder(dir, copied))) }
}

func copyFolder(to, from string) error {
	return errors.Join(os.CopyFS(to, os.DirFS(from)), filepath.WalkDir(to, func(path string, _ os.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	}))
}

func (c *cluster) restart(ids ...node.ID) {
	for _, id := range ids {
		c.stops[id]()
	}
	for _, id := range ids {
		c.start(id)
	}
}

func (c *cluster) reload(ids ...node.ID) {
	for _, id := range ids {
		_ = c.nodes[id].Reload(id)
	}
}

// awaitHead waits for the first relay to be leased or not, and to stay so.
func (c *cluster) awaitHead(leased bool) {
	c.t.Helper()
	is := func() bool { return (c.groups()[0] != c.defaults()[0]) == leased }
	c.await(fmt.Sprint("a lease: ", leased), is)
	time.Sleep(8 * time.Second)
	require.True(c.t, is())
}

// Each node's folder has the revocations that concern it, as in `a0.0.revoked`. At each start and reload, the node adds them to
// `revoked` in its data folder. It accepts nothing in either list.
//
//reference:security Revoked keys
func TestAnOlderFolderNeverBringsARevokedKeyBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, head := running(t, w), node.Relay(0, 0)
		older := c.backUp(filepath.Dir(filepath.Dir(c.folder)))
		require.NoError(t, c.deployment.Revoke([]node.ID{head}))
		c.reload(c.agents()...)
		c.awaitHead(false) // its node still has the revoked key, and has not been told

		older()
		c.reload(c.agents()...)
		c.awaitHead(false)
		c.restart(c.agents()...)
		c.awaitHead(false)

		require.NoError(t, c.deployment.Revoke([]node.ID{head}))
		c.reload(append(c.agents(), head)...)
		c.awaitHead(true)
	})
}

// Given an older folder, a node refuses a peer's revoked key, and keeps the good one until it restarts. With a revoked key or
// token of its own, it neither reloads nor starts. Put the newest folder back, or revoke the nodes that the logs name.
//
//reference:security Revoked keys
func TestNodesKeepTheirGoodKeysWhenGivenAnOlderFolder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		older, agent := c.backUp(filepath.Dir(filepath.Dir(c.folder))), node.Agent(0, 0)
		everyone := slices.Collect(maps.Keys(c.files))
		require.NoError(t, c.deployment.Revoke(c.agents()))
		c.reload(everyone...)
		c.awaitHead(true)
		older()
		c.reload(everyone...)
		time.Sleep(8 * time.Second)
		require.Equal(t, c.fastest(), c.groups())

		c.stops[agent]()
		require.ErrorContains(t, c.refusedStart(agent, func(*service.Config) {}), "a0.0.key: this key has been revoked")
	})
}

// A reload that fails still takes up the revocations beside the configuration.
//
//reference:security Revoked keys
func TestARevocationCountsThoughItsConfigurationIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		require.NoError(t, c.deployment.Revoke([]node.ID{node.Relay(0, 0)}))
		for _, id := range c.agents() {
			require.NoError(t, os.WriteFile(c.files[id], []byte("{"), 0o600))
		}
		c.reload(c.agents()...)
		c.awaitHead(false)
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
func (c *cluster) rename(peer node.ID, name string) (was netip.Addr) {
	for _, id := range c.agents() {
		config, err := service.Load(c.files[id])
		require.NoError(c.t, err)
		p := &config.Peers[slices.IndexFunc(config.Peers, func(p service.Peer) bool { return p.ID == peer })]
		at := netip.MustParseAddrPort(p.Address)
		was, p.Address = at.Addr(), fmt.Sprint(name, ":", at.Port())
		require.NoError(c.t, config.Save(c.files[id]))
	}
	return was
}

// Host names are looked up at each start and reload. If one is slow, unknown or of another address family, only that peer is
// lost. It keeps any address that it had, and is looked up again within 30 s.
//
//reference:deployment Deploying
func TestAPeerThatCannotBeFoundIsTheOnlyOneLost(t *testing.T) {
	six := netip.MustParseAddr("2001:db8::1")
	for _, name := range []string{"missing", "slow", "six", "[2001:db8::1]"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				names := &resolver{World: w}
				names.names.Store("six", []netip.Addr{six})
				c, head := running(t, names), node.Relay(0, 0)
				lost := node.Relay(0, len(c.groups())-1)
				found := c.rename(lost, name)
				silent := func(want int) {
					c.await(fmt.Sprint(want, " silent relays"), func() bool {
						z := decoded[control.Zone](c, "GET", c.zone, "")
						return z.State == control.Live && z.Silent == want
					})
				}
				c.restart(c.agents()...)
				silent(1)

				require.NoError(t, c.deployment.Revoke([]node.ID{head}))
				c.reload(c.agents()...)
				silent(2)
				c.reload(head)
				silent(1)

				if name == "missing" || name == "six" { // it is tried again, with no reload
					names.names.Store(name, []netip.Addr{six, found})
					time.Sleep(10 * time.Second)
					silent(0)
					names.names.Delete(name)
					c.reload(c.agents()...)
					c.awaitGroups(c.fastest())
					time.Sleep(8 * time.Second)
					require.Equal(t, c.fastest(), c.groups(), "a name that fails keeps the address that it had")
				}
			})
		})
	}
}

// refusedStart is the error with which a node that is stopped would refuse to start.
func (c *cluster) refusedStart(id node.ID, change func(*service.Config)) error {
	m := c.member(id)
	config, err := m.Load()
	require.NoError(c.t, err)
	change(config)
	m.Load = func() (*service.Config, error) { return config, nil }
	d, err := daemon.Open(config.World, m)
	if err != nil {
		return err
	}
	ended, end := context.WithCancel(context.Background())
	end()
	return d.Run(ended)
}

func TestARevokedTokenIsRefusedBesideAnyKey(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		c.start(operator)
		require.NoError(t, c.deployment.Revoke([]node.ID{operator}))
		c.reload(operator)
		require.NoError(t, os.WriteFile(filepath.Join(c.folder, api.Operate.TokenFile()), []byte(c.tokens[api.Operate]), 0o600))
		c.reload(operator)
		time.Sleep(time.Second)
		require.EqualValues(t, "unauthenticated", c.call("GET", c.zone, "").code)
		c.stops[operator]()
		require.ErrorContains(t, c.refusedStart(operator, func(*service.Config) {}), "operate.token has been revoked")
	})
}

// An agent does not start on a folder of its feeder whose `members.json` gives a number to another relay or site than its plan
// does.
//
//reference:deployment Data folders
func TestAnAgentRefusesADiskOfItsFeederThatIsNumberedOtherwise(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, agent := deployed(t, w, nil), node.Agent(0, 0)
		c.start(agent)
		c.stops[agent]()
		for _, change := range []func(*service.Config){
			func(c *service.Config) { c.Zone.Relays = c.Zone.Relays[1:] },
			func(c *service.Config) { c.Zone.Sites[0].Name = "another" },
		} {
			require.ErrorContains(t, c.refusedStart(agent, change), "is numbered by another plan")
		}
		c.start(agent)
	})
}
