package importer

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// `--line-z0z1` gives an OpenDSS line of two or more phases the `r0` or `x0` that it lacks. Without the flag it has OpenDSS's
// defaults, whatever its `r1` and `x1`, and the note says if R0 is then below R1.
func TestTheFlagGivesALineOnlyTheZeroSequenceThatItLacks(t *testing.T) {
	const ends = " bus1=f bus2=e length=5 "
	for lacking, stated := range map[string]string{
		"new line.m" + ends + "r1=1 x1=0.5":                                "r0=3 x0=1.5",
		"new line.m" + ends + "r1=1 x1=0.5 r0=2":                           "r0=2 x0=1.5",
		"new line.m" + ends + "r1=1 x1=0.5 r0=2 x0=4":                      "r0=2 x0=4",
		"new linecode.k r1=1 x1=0.5;new line.m" + ends + "linecode=k":      "r0=3 x0=1.5",
		"new linecode.k r1=1 x1=0.5 x0=2;new line.m" + ends + "linecode=k": "r0=3 x0=2",
		// Sequence values take the place of the matrices, zero sequence and all.
		"new linecode.k rmatrix=[9|1 9|1 1 9] xmatrix=[9|1 9|1 1 9];new line.m" + ends + "linecode=k r1=1 x1=0.5": "r0=3 x0=1.5",
	} {
		want := scripted(t, "new line.m"+ends+"r1=1 x1=0.5 "+stated, draft.Supplied{})
		got := scripted(t, lacking, draft.Supplied{LineZ0Z1: 3})
		assert.InEpsilon(t, ampsAt(t, want, "e", fault.AG), ampsAt(t, got, "e", fault.AG), 1e-6, lacking)
	}
}
