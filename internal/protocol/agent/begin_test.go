package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestABeginningHasTheRelayThatItsOperatorNames(t *testing.T) {
	a, theRelay := &Agent{zone: &plan.Zone{Modes: []plan.Mode{{Kind: plan.Ordered, Spares: []int{0}}}}}, node.Relay(0, 0)
	require.Equal(t, node.Modes{Unknown: true, Out: theRelay}, confirmed(a.zone, &wire.Begin{Out: theRelay}))
}
