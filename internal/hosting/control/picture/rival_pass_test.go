package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAPassThatComesBackIsSeenThoughAnotherAPIHasLoggedOne(t *testing.T) {
	for _, epoch := range []uint64{0, 6} {
		z := NewZone(&plan.Zone{Agents: 3}, NewLog(1), time.Now())
		z.checkLog(&wire.View{Ordered: 5, Relays: []wire.RelayView{{HadPass: true}, {}}}, &wire.View{
			Term: 1, Ordered: 5, Rivals: wire.Rivals{Ordered: epoch, Passed: epoch}, Relays: []wire.RelayView{{Pass: 7}, {Pass: epoch}},
		})
		require.True(t, z.copied.Forked, "the old log must be seen with another's pass in epoch %d", epoch)
	}
}
