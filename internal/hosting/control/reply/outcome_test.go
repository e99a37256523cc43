package reply

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryFeederThatIsNotInItsModeIsNamed(t *testing.T) {
	o := &Ordering{Mode: "fast-trip"}
	for i := range 3 * namedAtMost {
		outcome := Ordered{Zone: fmt.Sprint("F", i), Outcome: OutcomeFinished, Why: "but for a silent relay"}
		if i > namedAtMost {
			outcome.Outcome, outcome.Why = OutcomeUncertified, "no leader answers"
		}
		o.Zones = append(o.Zones, outcome)
	}
	err := o.Conclude("", nil)
	for _, z := range o.Zones[namedAtMost+1:] {
		require.ErrorContains(t, err, z.Zone+": no leader answers")
	}
}
