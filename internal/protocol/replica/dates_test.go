package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestOnlyAnAgentThatWaitedForItsLogToBeBegunHasBeenUnled(t *testing.T) {
	const base = 7
	s := newStage(3)
	s.log = newLog(&durable.Log{Term: base, Index: base, LogTerm: base, State: ledger.Entry{Began: base}}, 3)
	require.Equal(t, node.Never, datesAtRecovery(s.Replica, s.now+time.Minute).Unled, "it may follow this log's leader until the next is begun")
	s.promise.base = base
	require.Equal(t, s.recovery.started, datesAtRecovery(s.Replica, s.now+time.Minute).Unled)
}
