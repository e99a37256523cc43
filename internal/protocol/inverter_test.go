package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// Every read restarts this inverter's timer, so a node that kept trying would hold it back for ever.
func TestAnInverterThatTakesNoWriteIsFreedWithoutACoordinator(t *testing.T) {
	for _, failsAfter := range []time.Duration{-5 * time.Second, 0, 2 * time.Second, 5 * time.Second} {
		w := newWorld(3)
		w.setOutput(100)
		w.run(5 * time.Second)
		site := w.members[solarSite]
		limited := site.limit
		fail := func() { site.inverter.Fail(model.Failures{Writes: model.WritesRefused}) }
		if failsAfter < 0 {
			fail()
			w.run(-failsAfter)
		}
		for id, m := range w.members {
			m.cut = id.Role() == node.RoleAgent
		}
		w.run(max(0, failsAfter))
		require.Equal(t, limited, site.limit)
		fail()
		w.run(15*time.Second - max(0, failsAfter))
		require.Greater(t, site.limit, limited, "its writes failed %v after the agents went", failsAfter)
	}
}
