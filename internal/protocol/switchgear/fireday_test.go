package switchgear

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAFeederInFastTripIsFedOnlyByAnother(t *testing.T) {
	tie := plan.Site{Transfer: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0, 1}}
	// The supplier comes first.
	for fast, closes := range map[[2]bool]bool{{false, false}: true, {true, false}: true, {true, true}: true, {false, true}: false} {
		s := remote(tie, false, true)
		s.tell(0, true, false)
		for range 4 {
			for i := range s.permits.zones {
				z := &s.permits.zones[i]
				z.Permits = wire.Permits{Away: true, Taken: true, Accepted: true, FromFastTrip: fast[i], Cleared: s.permits.roll.number}
				z.wishNumber = s.site.WishNumber()
			}
			s.save()
			s.Operate(0)
		}
		require.Equal(t, closes, s.Position() == plan.Away, fast)
		require.Equal(t, !closes, s.refusal() == node.Declined{Reason: node.WouldReclose}, fast)
	}
}
