package upkeep_test

import (
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// mover moves the gateway of a relay on whose leased group its backup relies.
type mover struct {
	*rig.Amender
	id node.ID
	// undercut reports whether that backup is too fast for it.
	undercut func([]plan.Group) bool
}

func moving(t *testing.T, w host.World) *mover {
	a := rig.Amending(t, w, rig.Utility)
	zone := a.Plan.Zones[0]
	table := zone.NewTable()
	table.Evaluate(make(plan.Envelope, len(zone.Sites)))
	index := slices.IndexFunc(zone.Pairs, func(p plan.Pair) bool { return p.Ordered })
	pair, fallen := zone.Pairs[index], a.Fastest()
	m := &mover{Amender: a, id: node.Relay(0, pair.Primary), undercut: func(groups []plan.Group) bool {
		return groups[pair.Backup] < table.Least(index, groups[pair.Primary])
	}}
	for i, machine := range a.Inv.Machines { // no two may name it
		if nodes := a.Deployment.Machines[machine.Name]; slices.Contains(nodes, m.id) {
			a.Inv.Machines[i].Nodes = strings.Fields(deploy.Spaced(slices.DeleteFunc(slices.Clone(nodes), func(id node.ID) bool { return id == m.id })))
		}
	}
	fallen[pair.Primary] = a.Defaults()[pair.Primary]
	require.True(t, m.undercut(fallen))
	return m
}

// moveTo deploys the gateway on a machine of its own, some addresses after the last.
func (m *mover) moveTo(after int) {
	m.Inv.Machines = slices.DeleteFunc(m.Inv.Machines, func(machine inventory.Machine) bool { return machine.Name == "own" })
	own := m.Inv.Machines[len(m.Inv.Machines)-1]
	address := netip.MustParseAddr(own.Host)
	for range after {
		address = address.Next()
	}
	own.Name, own.Host, own.Nodes, own.Runs = "own", address.String(), []string{m.id.String()}, nil
	m.Inv.Machines = append(m.Inv.Machines, own)
	layout, err := deploy.LayIn(m.Dir, m.Plan, m.Inv, nil)
	require.NoError(m.T, err)
	g, _ := rig.Utility()
	require.NoError(m.T, layout.Draw(g))
	_, err = layout.Write(m.Dir)
	require.NoError(m.T, err)
	m.Open()
}

// readdress gives the gateway another address, with no word to deploy.
func (m *mover) readdress() {
	config, err := nodeconfig.Load(m.Files[m.id])
	require.NoError(m.T, err)
	was := netip.MustParseAddrPort(config.Listen)
	moved := netip.AddrPortFrom(was.Addr().Next().Next(), was.Port())
	config.Listen = moved.String()
	require.NoError(m.T, config.Save(m.Files[m.id]))
	rename(m.Cluster, m.id, moved.Addr().String())
}

// watch requires that the pair stays coordinated, and counts the looks that find the relay on its default.
func (m *mover) watch(span time.Duration) (fallen int) {
	for start := time.Now(); time.Since(start) < span; time.Sleep(5 * time.Millisecond) {
		groups := m.Groups()
		require.False(m.T, m.undercut(groups), "it fell back under its backup: %v", groups)
		if groups[m.id.Index()] == m.Defaults()[m.id.Index()] {
			fallen++
		}
	}
	return fallen
}

// takeOver starts the gateway beside the one that runs. The leader is the last to learn of it.
func (m *mover) takeOver(data string, leaderAfter time.Duration) {
	m.Data = data
	leader := m.Leader()
	m.Reload(append(slices.DeleteFunc(m.Agents(), func(id node.ID) bool { return id == leader }), rig.Operator)...)
	m.Start(m.id)
	m.watch(leaderAfter)
	m.Reload(leader)
	m.watch(12 * time.Second)
	m.AwaitGroups(m.Fastest())
}

// An empty data folder shows a relay's node that it may have moved. Until an upgraded deployment's first change of plan, it
// counts as that of an earlier version, which kept none, and the lease goes on.
func TestAGatewayThatIsLeftRunningOnItsOldMachineEndsNoLeaseOfTheNew(t *testing.T) {
	for name, move := range map[string]func(*mover){
		"to a new machine": func(m *mover) {
			m.moveTo(1)
			m.takeOver(m.T.TempDir(), 0)
		},
		"with a leader that learns of it late": func(m *mover) {
			m.moveTo(1)
			m.takeOver(m.T.TempDir(), 7*time.Second)
		},
		"with a copy of its data, and back to a host that it has had": func(m *mover) {
			for _, after := range []int{1, 2, 1} {
				copied, stopOld := m.T.TempDir(), m.Stops[m.id]
				require.NoError(m.T, rig.CopyFolder(copied, m.Data))
				m.moveTo(after)
				m.takeOver(copied, 0)
				stopOld()
			}
			m.Restart(m.id)
			require.Zero(m.T, m.watch(6*time.Second), "a restart is no move")
		},
		"with a copy of its data, and no deploy": func(m *mover) {
			copied := m.T.TempDir()
			require.NoError(m.T, rig.CopyFolder(copied, m.Data))
			m.readdress()
			m.takeOver(copied, 0)
			m.Restart(m.id)
			require.Zero(m.T, m.watch(6*time.Second), "a restart is no move")
		},
		"with no deploy, as when a name gets another address": func(m *mover) {
			m.readdress()
			m.takeOver(m.T.TempDir(), 0)
		},
	} {
		t.Run(name, func(t *testing.T) { rig.InBubble(t, func(t *testing.T, w host.World) { move(moving(t, w)) }) })
	}
}

func TestAGatewayThatHasMovedStillEndsALeaseThatDeadLogicKeeps(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		m := moving(t, w)
		require.NoError(t, m.Relays[m.id].Knobs().Turn("watchdog never-falls-back"))
		m.moveTo(1)
		m.Stops[m.id]()
		m.Data = t.TempDir()
		m.Start(m.id)
		m.Reload(m.Agents()...)
		m.watch(plan.LongestFallback)
		require.Equal(t, 1000, m.watch(5*time.Second), "it stays on its default")
	})
}

// image copies the gateway's data folder so that nothing in it shows the copy.
func (m *mover) image() (data string) {
	data = m.T.TempDir()
	require.NoError(m.T, rig.CopyFolder(data, m.Data))
	memories, _ := filepath.Glob(filepath.Join(data, m.id.String(), "memory-*"))
	require.Len(m.T, memories, 1)
	slots, blob, err := disk.OpenSmall(nil, "", memories[0])
	require.NoError(m.T, err)
	require.NoError(m.T, errors.Join(slots.Write(blob), slots.Close()))
	return data
}

func TestAGatewayThatMovesWithAnImageOfItsDiskEndsNoLeaseOfTheNew(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		m := moving(t, w)
		m.readdress()
		m.takeOver(m.image(), 0)
	})
}

// An image may keep its address too, as one that listens on all of a machine's does.
//
// A node that restarts adopts the group or the limit that it finds. But after a reboot, at a new address, or with an empty or
// copied data folder, another node may still work its device. It then lets any lease run out, and takes no order for 5 s.
func TestAGatewayKeepsALeaseOnlyWithinOneBootOfItsMachine(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		m := moving(t, w)
		m.Stops[m.id]()
		for _, life := range []struct {
			boot  uint64
			keeps bool
		}{{0, true}, {1, false}, {1, true}} {
			stop := m.Launch(m.id, func(n *service.Node, log *slog.Logger) (service.Work, error) {
				n.Setup.Clock = life.boot
				return n.NewWork(log)
			})
			require.Equal(t, life.keeps, m.watch(12*time.Second) == 0, "%+v", life)
			m.AwaitGroups(m.Fastest())
			require.NoError(t, stop())
		}
	})
}
