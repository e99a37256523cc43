package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// The checker forgets old epochs, so their numbers alone do not show that they are used again.
//
// A log may not fork. It may start again only once every disk is lost and the zone is begun.
func TestLogThatStartsAgainBreaksP2(t *testing.T) {
	restart := func() *story {
		s := begin(t)
		for range 4 {
			s.wait(40*time.Second).commit(1, 1)
		}
		return s.wait(time.Second).do(history.Down, agents[0]).do(history.Start, agents[0]).do(history.Recovered, agents[0])
	}
	intact := restart()
	intact.term++
	require.True(t, intact.commit(1, 1).end().Promises.P2.Held)

	wiped := restart()
	wiped.epoch = 0
	require.False(t, wiped.commit(1, 1).end().Promises.P2.Held)
}
