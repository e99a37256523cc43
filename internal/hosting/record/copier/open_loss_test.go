package copier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestAFewLostWordsLeaveACopyWithinItsEightSeconds(t *testing.T) {
	const symptom, lost = "the follower is told too late", 3
	bugtest.Open(t, symptom)
	c := copierOf(emptyRecord(t), leading)
	c.Rushed = func() bool { return true }
	c.Grown(noon)
	now := noon
	for sent := 0; sent <= lost; now = now.Add(100 * time.Millisecond) {
		sent += len(c.announce(now))
	}
	require.Less(t, now.Sub(noon), 7*time.Second, symptom)
}
