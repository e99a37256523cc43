package memory

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAMachineForgetsTheTermsOfAnotherDeployment(t *testing.T) {
	s := &Store{folder: filepath.Join(t.TempDir(), memoryPrefix), owner: "ours/r0.0"}
	for owner, want := range map[string]int{s.owner: 2, "theirs/r0.0": 1} {
		facts := map[node.Fact]uint64{"last_term_in_zone_0": 9, "first_term_in_zone_0": 8}
		writer := &Store{folder: s.folder, owner: owner}
		require.NoError(t, writer.put(keys.Point{}, facts))
		writer.closeSlots()
		facts, err := s.Load(keys.Point{1})
		require.NoError(t, err)
		require.Len(t, facts, want)
	}
}
