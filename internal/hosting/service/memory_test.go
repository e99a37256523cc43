package service

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// setter sets a fact, and stops its loop once that is kept.
type setter struct {
	*Node
	value uint64
}

func (setter) Receive(node.Time, []byte) {}

func (s setter) Step(node.Time) node.Time {
	if s.Setup.Memory.Set("fact", s.value); s.Setup.Memory.Kept() {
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
	c := &Config{Node: id, Plan: strings.Repeat("0", 64), Listen: "127.0.0.1:0", Key: filepath.Join(t.TempDir(), "key"), Data: data, Dir: home}
	require.NoError(t, keys.FromSeed(id, [32]byte{key}).Save(c.Key))
	p, err := NewProcess()
	require.NoError(t, err)
	defer p.Close()
	n, err := p.Open(c, nil)
	require.NoError(t, err)
	defer n.Close()
	found, lost = n.Setup.Memory.Get("fact"), n.Setup.Memory.Lost()
	require.NoError(t, n.Start(setter{n, value}))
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
