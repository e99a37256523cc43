package service

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// counter stores each value in turn, and calls kept once that is confirmed.
type counter struct {
	*Node
	value, last uint64
	kept        func(value uint64)
}

func (*counter) Receive(node.Time, []byte) {}

func (c *counter) Step(node.Time) node.Time {
	if !c.Setup.Memory.Kept() {
		return node.Never
	}
	c.kept(c.value)
	if c.value == c.last {
		c.Loop().Stop(nil) // with the next write under way
	}
	c.value++
	c.Setup.Memory.Set("fact", c.value)
	return node.Never
}

func TestALoneNodesFactsAreOnDiskWhenConfirmedThoughItsFolderIsRemoved(t *testing.T) {
	c := configured(t, node.Relay(0, 0), "/etc/a", filepath.Join(t.TempDir(), "r0.0"), 1)
	p, err := NewProcess()
	require.NoError(t, err)
	defer p.Close()
	n, err := p.Open(c, nil)
	require.NoError(t, err)
	defer n.Close()
	require.NoError(t, n.Start(&counter{Node: n, last: 10, kept: func(value uint64) {
		facts, err := n.memory.load(n.keyring.own)
		require.NoError(t, err)
		require.Equal(t, value, facts["fact"])
		if value%3 == 0 {
			require.NoError(t, os.RemoveAll(c.Data))
		}
	}}))
	require.NoError(t, p.Run())
	require.NotNil(t, n.memory.scribe)
}
