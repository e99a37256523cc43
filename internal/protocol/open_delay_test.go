package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestReclosingStopsInTimeThoughEachMessageTakesTwoSeconds(t *testing.T) {
	bugtest.Open(t, "the head recloses")
	w := worldOf(withASideStep())
	run := func(d time.Duration) {
		w.runSlow(d, func(node.ID) bool { return true }, func() time.Duration { return 2 * time.Second })
	}
	w.play(t, "cut r0.2")
	run(time.Minute)
	w.play(t, "order fast-trip")
	run(5 * time.Second)
	require.EqualValues(t, aside, w.groups()[0], "the head recloses")
}
