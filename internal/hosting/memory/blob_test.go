package memory

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAMemorysBlobHasItsKeyAndAnyFacts(t *testing.T) {
	s := &Store{owner: `a "name" }}/r0.0`}
	for i, facts := range []map[node.Fact]uint64{{}, {"place": 1}, {"place": math.MaxUint64, "\"\\\n": 2, "é": 3, "text.q.+/=": 4}} {
		key := keys.Point{byte(i)}
		stored, err := decodeMemory(s.encode(key, facts))
		require.NoError(t, err)
		require.Equal(t, storedMemory{Version: memoryVersion, Key: key, Owner: s.owner, Facts: facts}, stored)
	}
}
