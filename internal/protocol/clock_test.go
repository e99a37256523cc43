package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAZoneThatWasOnceBegunOnAFastClockCanBeBegunAgain(t *testing.T) {
	w := newWorld(3)
	for _, origin := range []time.Time{epoch0.AddDate(1, 0, 0), epoch0} {
		w.wipe(w.agents()...)
		begun, err := w.beginAt(origin)
		require.NoError(t, err)
		require.True(t, begun.Now)
	}
}
