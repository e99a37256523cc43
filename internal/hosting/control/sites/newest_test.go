package sites

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestARetractionUndoesNoReportThatCameAfterItsRequest(t *testing.T) {
	for _, reported := range []bool{false, true} {
		n, away := newest{of: map[int]wish{}}, &plan.Status{Connected: true}
		n.begin(0, &wire.Tell{Number: 1, Status: away})
		n.begin(0, &wire.Tell{Number: 2, Status: away, Formed: reported})
		retraction := &wire.Tell{Number: 3, Retract: true}
		n.begin(0, retraction)
		require.Equal(t, !reported, retraction.Retract)
	}
}
