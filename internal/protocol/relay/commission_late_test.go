package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestCommissioningSaysHowLongARelayTakesThatIsSlowerThanItsWriteBound(t *testing.T) {
	spec, b := withOneMode(model.Group{}, 3)
	b.Fail(model.Failures{Writes: model.WritesHeld, Delay: time.Second})
	err := newCommissioning(spec, b, false).settle(4)
	require.ErrorContains(t, err, "it took 1.0")
	require.ErrorContains(t, err, "plan again with a longer write_bound")
}
