package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestALineageKeepsWhereTheDisksEndedUntilItIsWitnessed(t *testing.T) {
	var state Entry
	state.Fold(&Entry{Lineage: Lineage{{Term: 5, Boot: 5, Follows: 3, FoundAt: 10}}})
	for term := uint64(6); term < 100; term++ {
		state.Fold(&Entry{Lineage: Lineage{{Term: term, Boot: term, Follows: term - 1}}})
	}
	require.Len(t, state.Lineage, mostReigns)
	for seen, lacks := range map[node.Progress]bool{
		{Term: 3, Epoch: 10}: false, {Term: 3, Epoch: 11}: true, {Term: 4}: true,
		{Term: 99, Boot: 99}: false, {Term: 99}: false, {Term: 99, Boot: 1}: true,
	} {
		require.Equal(t, lacks, state.Lineage.Lacks(seen), seen)
	}
	state.Fold(&Entry{Witnessed: true})
	require.Empty(t, state.Lineage)
}
