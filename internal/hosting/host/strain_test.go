package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoopIsStrainedByWorkOnEnd(t *testing.T) {
	loop := newLoop(t)
	require.False(t, loop.Strained())
	began, turns := Now(), 0
	var work func()
	work = func() {
		time.Sleep(longestStint)
		turns++
		if turns == 3 {
			loop.Stop(nil)
		}
		loop.Post(work)
	}
	loop.Post(work)
	require.NoError(t, loop.Run())
	until := time.Duration(loop.strain.until.Load())
	require.Greater(t, until, began+recovery)
	require.LessOrEqual(t, until, Now()+recovery)
}
