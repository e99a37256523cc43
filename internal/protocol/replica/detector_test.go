package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAWarningLastsUntilALaterWordComesWithoutOne(t *testing.T) {
	var d detector
	d.hearLeader(time.Hour, nil, 1, &link.Message{Newest: true}, &wire.Raft{Bulk: true})
	d.hearLeader(time.Hour, nil, 1, &link.Message{}, &wire.Raft{})
	require.True(t, d.warned, "an overtaken word is not a later one")
	d.hearLeader(time.Hour, nil, 1, &link.Message{Newest: true}, &wire.Raft{})
	require.False(t, d.warned)
}
