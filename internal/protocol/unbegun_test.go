package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
)

func TestAZoneThatWaitsToBeBegunSaysLittleAndBeginsAsSoon(t *testing.T) {
	for wait := 10 * time.Second; wait < 13*time.Second; wait += 700 * tick {
		w := newWorld(3)
		w.wipe(w.agents()...)
		w.run(5 * time.Second)
		amongAgents := 0
		w.runWithout(wait, func(d datagram) bool {
			if d.from.Role() == node.RoleAgent && d.to.Role() == node.RoleAgent {
				amongAgents++
			}
			return false
		})
		require.Less(t, float64(amongAgents), 6*wait.Seconds())

		o, before := w.desk(0), w.latest.Epoch
		o.Start(o.Begin(operator.Beginning{Agents: w.agents(), Origin: epoch0}, func(operator.Begun, error) {}))
		w.timeTo(t, 300*tick, func() bool { return w.latest.Epoch > before })
	}
}
