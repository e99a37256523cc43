package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestTheLastOfAnOrderedChainOfSlowLeasedRelaysStopsReclosingInTime(t *testing.T) {
	const symptom = "the tail reclosed for over 5 s"
	bugtest.Open(t, symptom)
	require.LessOrEqual(t, reclosingBesideSlowLeases(t, true, time.Second)[2], 5*time.Second, symptom)
}
