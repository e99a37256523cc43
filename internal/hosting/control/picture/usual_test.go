package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// outdatedAt has a view each second, and reports whether the reading is then outdated.
func outdatedAt(w *lastWord, second int, age time.Duration) bool {
	w.takeAge(time.Unix(int64(1000+second), 0), 0, &wire.RelayView{AgeMS: age.Milliseconds()})
	return w.Outdated
}

func TestANewAPITakesNoDeadRelaysAgeForUsual(t *testing.T) {
	dead, slow := new(lastWord), new(lastWord)
	for second := range 20 {
		require.True(t, outdatedAt(dead, second, time.Duration(4600+1000*second)*time.Millisecond), second)
		require.Equal(t, second < 4, outdatedAt(slow, second, 4600*time.Millisecond), second)
	}
}

func TestAnIdleRelayIsNotOutdatedBetweenTwoPolls(t *testing.T) {
	w := new(lastWord)
	for second := range 9 {
		outdatedAt(w, second, 100*time.Millisecond)
	}
	require.False(t, outdatedAt(w, 12, 4000*time.Millisecond))
}

func TestAReadingIsOutdatedBehindAQueueThatGrowsSlowly(t *testing.T) {
	w := new(lastWord)
	for second := range 22 {
		outdatedAt(w, second, 100*time.Millisecond+time.Duration(max(0, second-9))*time.Second/2)
	}
	require.True(t, w.Outdated, "it passes for usual")
}

func TestAgesThatHaveStoppedGrowingBecomeUsual(t *testing.T) {
	w := new(lastWord)
	for second := range 40 {
		age := min(6*time.Second, time.Duration(second)*time.Second/4) + time.Duration(second%3)*100*time.Millisecond
		outdated := outdatedAt(w, second, age)
		require.True(t, outdated || second < 20 || second > 24, second)
		require.True(t, !outdated || second < 30, second)
	}
}
