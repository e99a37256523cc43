package memory_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/memory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// setter sets a fact, does one more thing once that is kept, and stops its loop once all is kept.
type setter struct {
	*service.Node
	value     uint64
	meanwhile func(*service.Node)
}

func (*setter) Receive(node.Time, []byte) {}

func (s *setter) Step(now node.Time) node.Time {
	switch s.Setup.Memory.Set("fact", s.value); {
	case !s.Setup.Memory.Kept():
	case s.meanwhile != nil:
		s.meanwhile(s.Node)
		s.meanwhile = nil
		return now + 1
	default:
		s.Loop().Stop(nil)
	}
	return node.Never
}

// live runs one life of a relay's node, which leaves a value. It returns the one that it found.
func live(t *testing.T, home, data string, key byte, value uint64) (found uint64, lost bool) {
	t.Helper()
	return liveAs(t, node.Relay(0, 0), home, data, key, value)
}

func liveAs(t *testing.T, id node.ID, home, data string, key byte, value uint64) (found uint64, lost bool) {
	t.Helper()
	return liveOn(t, configured(t, id, home, data, key), value, func(*service.Node) {})
}

func configured(t *testing.T, id node.ID, home, data string, key byte) *nodeconfig.Config {
	c := &nodeconfig.Config{Node: id, Plan: strings.Repeat("0", 64), Listen: "127.0.0.1:0", Key: filepath.Join(t.TempDir(), "key"), Data: data, Dir: home}
	require.NoError(t, keys.FromSeed(id, [32]byte{key}).Save(c.Key))
	return c
}

// liveOn calls meanwhile on the loop, once the value is kept.
func liveOn(t *testing.T, c *nodeconfig.Config, value uint64, meanwhile func(*service.Node)) (found uint64, lost bool) {
	t.Helper()
	p, err := service.NewProcess()
	require.NoError(t, err)
	defer p.Close()
	n, err := service.Open(p, c, nil)
	require.NoError(t, err)
	defer n.Close()
	found, lost = n.Setup.Memory.Get("fact"), n.Setup.Memory.Lost()
	require.NoError(t, n.Start(&setter{n, value, meanwhile}))
	require.NoError(t, p.Run())
	return found, lost
}

func TestANodeRemembersAcrossANewKeyOrAMoveAndTakesNoOtherDeploymentsFacts(t *testing.T) {
	data := filepath.Join(t.TempDir(), "r0.0")
	for i, life := range []struct {
		home          string
		key           byte
		finds, leaves uint64
	}{{"/etc/a", 1, 0, 1 << 63}, {"/etc/a", 2, 1 << 63, 5}, {"/etc/b", 3, 0, 6}, {"/etc/c", 2, 5, 0}, {"/etc/c", 2, 0, 0}, {"/etc/b", 3, 6, 6}} {
		found, lost := live(t, life.home, data, life.key, life.leaves)
		require.Equal(t, life.finds, found, "life %d", i)
		require.False(t, lost, "life %d", i)
	}
}

func TestOnlyAMemoryThatWasMadeCanBeLost(t *testing.T) {
	holding := func(blob string) func(string) error {
		return func(folder string) error {
			slots, err := memory.Reopen(folder, []byte(blob))
			require.NoError(t, err)
			return slots.Close()
		}
	}
	damages := map[string]func(folder string) error{
		"an empty blob": holding(""), "no version": holding("{}"), "cut short": holding(`{"version":2,"facts":{"fa`), "a later version": holding(`{"version":3,"facts":{"fact":7}}`),
		"both slots removed": func(folder string) error {
			return errors.Join(os.Remove(memory.SlotIn(folder, 0)), os.Remove(memory.SlotIn(folder, 1)))
		},
	}
	for slot := range 2 {
		damages[fmt.Sprint("removed ", slot)] = func(folder string) error { return os.Remove(memory.SlotIn(folder, slot)) }
		damages[fmt.Sprint("emptied ", slot)] = func(folder string) error { return os.Truncate(memory.SlotIn(folder, slot), 0) }
		damages[fmt.Sprint("zeroed ", slot)] = func(folder string) error { return os.WriteFile(memory.SlotIn(folder, slot), make([]byte, 4096), 0o600) }
	}
	for _, text := range []string{"", "{}", `{"version":1,"facts":{"fa`, `{"version":2,"facts":{"fact":7}}`} {
		damages["version 1 as "+text] = func(folder string) error {
			return os.WriteFile(filepath.Join(folder, memory.FirstMemoryFile), []byte(text), 0o600)
		}
	}
	data := t.TempDir()
	live(t, "/etc/a", data, 1, 1)
	for name, damage := range damages {
		require.NoError(t, damage(memoryIn(t, data)))
		found, lost := live(t, "/etc/a", data, 1, 2)
		require.True(t, lost, name)
		require.Zero(t, found, name)
		found, lost = live(t, "/etc/a", data, 1, 2)
		require.False(t, lost, name)
		require.EqualValues(t, 2, found, name)
	}
}

func memoryIn(t *testing.T, data string) string {
	t.Helper()
	folders, err := filepath.Glob(filepath.Join(data, memory.MemoryPrefix+"*"))
	require.NoError(t, err)
	require.Len(t, folders, 1)
	return folders[0]
}

func TestNodesThatShareADataFolderKeepTheirOwnFacts(t *testing.T) {
	data := t.TempDir()
	live(t, "/etc/a", data, 1, 7)
	found, _ := liveAs(t, node.Relay(0, 1), "/etc/a", data, 2, 8)
	require.Zero(t, found)
	found, _ = live(t, "/etc/a", data, 1, 7)
	require.EqualValues(t, 7, found)
}

func TestAMemoryFollowsAMoveAfterANewKeyThoughNoFactHasChanged(t *testing.T) {
	id := node.Relay(0, 0)
	for name, rotate := range map[string]func(data string){
		"at a start": func(data string) { live(t, "/etc/a", data, 2, 7) },
		"by a reload": func(data string) {
			liveOn(t, configured(t, id, "/etc/a", data, 1), 7, func(n *service.Node) { require.NoError(t, service.Reload(n, configured(t, id, "/etc/a", data, 2))) })
		},
	} {
		data := t.TempDir()
		live(t, "/etc/a", data, 1, 7)
		rotate(data)
		found, _ := live(t, "/etc/b", data, 2, 7)
		require.EqualValues(t, 7, found, name)
	}
}

func TestAMemoryFollowsItsDeploymentThroughANewKeyAndAMoveAtOnce(t *testing.T) {
	data := t.TempDir()
	for key, life := range []struct {
		deployment string
		finds      uint64
	}{{"ours", 0}, {"ours", 7}, {"theirs", 0}} {
		c := configured(t, node.Relay(0, 0), fmt.Sprint("/etc/", key), data, byte(key))
		c.Deployment = life.deployment
		found, _ := liveOn(t, c, 7, nil)
		require.Equal(t, life.finds, found, key)
	}
}

func TestAMemoryThatCannotBeRenamedIsNotLost(t *testing.T) {
	data := t.TempDir()
	live(t, "/etc/a", data, 1, 7)
	// No disk takes a name so long, and root cannot be kept from writing.
	s := memory.StoreIn(filepath.Join(data, strings.Repeat("m", 300)))
	facts, err := s.Load(keys.FromSeed(node.Relay(0, 0), [32]byte{1}).Public().Exchange)
	require.NoError(t, err)
	require.EqualValues(t, 7, facts["fact"])
}

func TestCommissioningChangesThePassAndNothingElseOrSaysThatItCannot(t *testing.T) {
	data := filepath.Join(t.TempDir(), "never-run")
	c := configured(t, node.Relay(0, 0), "/etc/a", data, 1)
	require.NoError(t, memory.KeepPass(c, 5))
	liveOn(t, c, 7, func(n *service.Node) { require.EqualValues(t, 5, n.Setup.Memory.Get("pass")) })

	require.NoError(t, memory.KeepPass(c, 0))
	found, _ := liveOn(t, c, 7, func(n *service.Node) { require.Zero(t, n.Setup.Memory.Get("pass")) })
	require.EqualValues(t, 7, found)

	require.NoError(t, os.WriteFile(memory.SlotIn(memoryIn(t, data), 0), nil, 0o600))
	require.NoError(t, memory.KeepPass(c, 5))
	_, lost := liveOn(t, c, 7, nil)
	require.False(t, lost)

	require.NoError(t, os.MkdirAll(filepath.Join(memoryIn(t, data), memory.FirstMemoryFile, "in the way"), 0o700))
	require.Error(t, memory.KeepPass(c, 5))
}

func TestCommissioningAsRootLeavesTheMemoryToItsNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 4711
	for name, prepare := range map[string]func(*nodeconfig.Config){
		"none yet":  func(*nodeconfig.Config) {},
		"version 1": func(c *nodeconfig.Config) { memory.LeaveFirstVersion(t, c) },
		"version 2": func(c *nodeconfig.Config) { liveOn(t, c, 7, func(*service.Node) {}) },
	} {
		c := configured(t, node.Relay(0, 0), "/etc/a", t.TempDir(), 1)
		each := func(do func(path string) error) {
			require.NoError(t, filepath.WalkDir(c.Data, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, do(path)) }))
		}
		prepare(c)
		each(func(path string) error { return os.Chown(path, user, user) })
		require.NoError(t, memory.KeepPass(c, 5))
		each(func(path string) error {
			var file syscall.Stat_t
			err := syscall.Stat(path, &file)
			require.EqualValues(t, user, file.Uid, "%s: %s", name, path)
			return err
		})
		liveOn(t, c, 8, func(n *service.Node) { require.EqualValues(t, 5, n.Setup.Memory.Get("pass"), name) })
	}
}

func TestAMemoryOfVersion1IsUpgradedAtItsNodesStart(t *testing.T) {
	c := configured(t, node.Relay(0, 0), "/etc/a", t.TempDir(), 1)
	folder := memory.LeaveFirstVersion(t, c)
	for range 2 {
		found, lost := liveOn(t, c, 7, func(*service.Node) {})
		require.False(t, lost)
		require.EqualValues(t, 7, found)
		require.NoFileExists(t, filepath.Join(folder, memory.FirstMemoryFile))
	}
}
