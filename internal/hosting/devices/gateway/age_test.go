package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// samples is a port that gives the group and alive of each in turn.
type samples struct {
	relayPort
	left [][2]int64
}

func (s *samples) read() (sample, error) {
	next := s.left[0]
	s.left = s.left[1:]
	return sample{device.Reading{Group: plan.Group(next[0])}, next[1]}, nil
}

func (*samples) inParts() bool { return false }

func TestRepliesThatFallBehindDateNothing(t *testing.T) {
	// From the fourth on, each of the two points gets the other's reply.
	d := dater{reads: new(device.Filter), port: &samples{left: [][2]int64{{4, 1}, {4, 2}, {4, 1}, {2, 4}, {1, 4}, {1, 4}}}, profile: Device{Alive: "input:2", AliveMS: 1 << 30}}
	for i, dated := range []bool{false, false, true, false, false, false} {
		r, err := d.read()
		require.NoError(t, err)
		require.Equal(t, dated, !r.asOf.IsZero(), i)
	}
}
