package plan

import (
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Band is the currents at which a relay may trip before a line fuse beyond it has cleared, in any mode.
type Band struct {
	// WaitS is how long the relays wait for the fuse, before its margin. The band is where it can take longer.
	WaitS float64 `json:"wait_s"`
	// BelowA is the current through the fuse from which it never does.
	BelowA float64 `json:"below_a"`
}

// NewBand returns nil for a fuse that is waited for without end.
func NewBand(fuse *protection.Element, waitS float64) *Band {
	if waitS == 0 {
		return nil
	}
	return &Band{WaitS: waitS, BelowA: math.Ceil(min(math.MaxInt32, new(fuse.Slowest()).CurveFrom(waitS)))}
}

// Awaited is the time that a relay must trail, if the device takes so long. The receiver may be nil.
func (b *Band) Awaited(seconds float64) float64 {
	if b == nil {
		return seconds
	}
	return min(seconds, b.WaitS)
}

func (b *Band) String() string {
	return fmt.Sprintf("below %.0f A, where it can take over %.4g s", b.BelowA, b.WaitS)
}
