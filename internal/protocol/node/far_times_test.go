package node_test

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestEveryTimeThatALogMayHoldCanBeRecorded(t *testing.T) {
	forEver := time.Date(10000, time.January, 1, 7, 59, 59, 0, time.UTC).UnixMilli()
	for _, ms := range []int64{math.MinInt64, -1, 1, forEver, math.MaxInt64} {
		_, err := json.Marshal(node.Order{Until: node.FromMillis(ms)})
		require.NoError(t, err, ms)
	}
}
