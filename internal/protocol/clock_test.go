package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestAZoneThatWasOnceBegunOnAFastClockCanBeBegunAgain(t *testing.T) {
	bugtest.Open(t, "the time of day gives the first epoch")
	w := newWorld(3)
	for _, origin := range []time.Time{epoch0.AddDate(1, 0, 0), epoch0} {
		w.wipe(w.agents()...)
		begun, err := w.beginAt(origin)
		require.NoError(t, err)
		require.True(t, begun.Now)
	}
}
