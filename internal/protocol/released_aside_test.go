package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// People have put the head and the tail back on normal's defaults, in a fast trip that a silent relay holds up.
// The head's side step waits only for the reading that is under way: not for a further one, nor for the tail's move.
func TestASlowRecloserThatIsReleasedStepsAsideWithinOneAnswer(t *testing.T) {
	const answer = time.Second
	for _, releases := range []string{"order r0.0", "order r0.2; run 50ms; order r0.0"} {
		for phase := time.Duration(0); phase < 2*answer; phase += answer / 2 {
			w := distantWorld(withASideStep(), answer)
			w.play(t, "order hold; run 8s; cut r0.1; order fast-trip; run 8s; panel-3 r0.0 r0.2; run 4s; hand-back r0.0 r0.2; run 6s")
			w.run(phase)
			require.Equal(t, []plan.Group{3, 3, 3}, w.groups(), "their choices stand until the release")
			w.play(t, releases)
			w.timeTo(t, answer+100*tick, func() bool { return w.groups()[0] == aside })
		}
	}
}
