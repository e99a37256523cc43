package service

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
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// setter sets a fact, does one more thing once that is kept, and stops its loop once all is kept.
type setter struct {
	*Node
	value     uint64
	meanwhile func(*Node)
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
	return liveOn(t, configured(t, id, home, data, key), value, func(*Node) {})
}

func configured(t *testing.T, id node.ID, home, data string, key byte) *Config {
	c := &Config{Node: id, Plan: strings.Repeat("0", 64), Listen: "127.0.0.1:0", Key: filepath.Join(t.TempDir(), "key"), Data: data, Dir: home}
	require.NoError(t, keys.FromSeed(id, [32]byte{key}).Save(c.Key))
	return c
}

// liveOn calls meanwhile on the loop, once the value is kept.
func liveOn(t *testing.T, c *Config, value uint64, meanwhile func(*Node)) (found uint64, lost bool) {
	t.Helper()
	p, err := NewProcess()
	require.NoError(t, err)
	defer p.Close()
	n, err := p.Open(c, nil)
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
	data := t.TempDir()
	live(t, "/etc/a", data, 1, 1)
	paths, err := filepath.Glob(filepath.Join(data, "*", memoryFile))
	require.NoError(t, err)
	require.Len(t, paths, 1)

	require.NoError(t, os.WriteFile(paths[0], []byte(`{"version":1,"key":"`+strings.Repeat("0", 64)+`","facts":{"fact":7}}`), 0o600))
	found, _ := live(t, "/etc/a", data, 1, 1)
	require.EqualValues(t, 7, found, "the format of version 1")

	for _, damage := range []string{"", "{}", `{"version":1,"facts":{"fa`, `{"version":2,"facts":{"fact":7}}`, "remove"} {
		require.NoError(t, os.WriteFile(paths[0], []byte(damage), 0o600))
		if damage == "remove" {
			require.NoError(t, os.Remove(paths[0]))
		}
		found, lost := live(t, "/etc/a", data, 1, 2)
		require.True(t, lost, damage)
		require.Zero(t, found, damage)
		found, lost = live(t, "/etc/a", data, 1, 2)
		require.False(t, lost, damage)
		require.EqualValues(t, 2, found, damage)
	}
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
			liveOn(t, configured(t, id, "/etc/a", data, 1), 7, func(n *Node) { require.NoError(t, n.Reload(configured(t, id, "/etc/a", data, 2))) })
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
	s := &memoryStore{folder: filepath.Join(data, strings.Repeat("m", 300))}
	facts, err := s.load(keys.FromSeed(node.Relay(0, 0), [32]byte{1}).Public().Exchange)
	require.NoError(t, err)
	require.EqualValues(t, 7, facts["fact"])
}

func TestCommissioningEndsADoubtAndNothingElseOrSaysThatItCannot(t *testing.T) {
	data := t.TempDir()
	c := configured(t, node.Relay(0, 0), "/etc/a", data, 1)
	require.NoError(t, Acquit(c))
	made, _ := os.ReadDir(data)
	require.Empty(t, made)

	liveOn(t, c, 7, func(n *Node) { n.Setup.Memory.Set("logic_in_doubt", 1) })
	require.NoError(t, Acquit(c))
	found, _ := liveOn(t, c, 7, func(n *Node) { require.Zero(t, n.Setup.Memory.Get("logic_in_doubt")) })
	require.EqualValues(t, 7, found)

	paths, _ := filepath.Glob(filepath.Join(data, "*", memoryFile))
	require.NoError(t, os.WriteFile(paths[0], nil, 0o600))
	require.NoError(t, Acquit(c))
	_, lost := liveOn(t, c, 7, nil)
	require.False(t, lost)

	require.NoError(t, errors.Join(os.Remove(paths[0]), os.MkdirAll(filepath.Join(paths[0], "in the way"), 0o700)))
	require.Error(t, Acquit(c))
}

func TestADataFolderThatCannotBeListedIsNotTakenForEmpty(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Symlink(data, data))
	_, err := (&memoryStore{folder: filepath.Join(data, memoryPrefix)}).load(keys.Point{})
	require.Error(t, err)
}

func TestADiskThatHangsHoldsUpNoRevocation(t *testing.T) {
	c := configured(t, node.Relay(0, 0), "/etc/a", t.TempDir(), 1)
	s, stolen := &keyStore{started: c, revoked: keys.Revoked{}, generation: 1}, keys.FromSeed(node.Agent(0, 0), [32]byte{2}).Public()
	told, hung := keys.Revoked{}, filepath.Join(c.Data, rememberedFile)
	told.Add(stolen)
	require.NoError(t, told.Save(filepath.Join(filepath.Dir(c.Key), keys.RevokedFileName(c.Node))))
	require.NoError(t, syscall.Mkfifo(hung, 0o600))
	s.learn()
	require.True(t, s.grown && s.revoked.Has(stolen))

	pipe, err := os.OpenFile(hung, os.O_WRONLY, 0)
	require.NoError(t, errors.Join(err, os.Remove(hung), pipe.Close()))
	s.generation = 0
	s.learn()
	remembered, err := keys.LoadRevoked(hung)
	require.NoError(t, err)
	require.True(t, remembered.Has(stolen), "it is stored once the disk answers")
}

func TestCommissioningAsRootLeavesTheMemoryToItsNode(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 4711
	c := configured(t, node.Relay(0, 0), "/etc/a", t.TempDir(), 1)
	liveOn(t, c, 7, func(n *Node) { n.Setup.Memory.Set("logic_in_doubt", 1) })
	paths, _ := filepath.Glob(filepath.Join(c.Data, "*", memoryFile))
	require.NoError(t, errors.Join(os.Chown(filepath.Dir(paths[0]), user, user), os.Chown(paths[0], user, user), Acquit(c)))
	var file syscall.Stat_t
	require.NoError(t, syscall.Stat(paths[0], &file))
	require.EqualValues(t, user, file.Uid)
}
