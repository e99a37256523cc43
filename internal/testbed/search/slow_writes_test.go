package search

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithSlowWritesHold(t *testing.T) {
	s := new(Search)
	for _, seed := range []uint64{435, 937, 946, 4945, 9431} {
		require.Positive(t, slowWrites(seed))
		r, err := s.Play(t.Context(), seed)
		require.NoError(t, err)
		require.NoError(t, r.Broken(), seed)
	}
}
