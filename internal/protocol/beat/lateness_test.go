package beat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneSpellOfLatenessIsAllowedForOnlyWhileItLasts(t *testing.T) {
	const late = 80 * time.Millisecond
	var l lateness
	now := time.Hour
	for ; now < time.Hour+5*time.Second; now += calmAfter / 2 {
		l.note(now, late, true)
	}
	require.Equal(t, late, l.allowed(now))
	require.Zero(t, l.allowed(now+calmAfter))
}

// A follower waits longer, up to 250 ms, for a process that has been late and yet alive. One spell of lateness counts only while
// it lasts, as does any in the first second after two processes meet. Lateness that comes back, or that has cost an election, is remembered, and
// halves every 30 s.
func TestLatenessThatComesBackIsAllowedForBetweenSpellsAndThenFades(t *testing.T) {
	const worse, less = 80 * time.Millisecond, 40 * time.Millisecond
	for _, spells := range [][2]time.Duration{{worse, less}, {less, worse}} {
		var l lateness
		l.note(time.Hour, spells[0], true)
		l.note(time.Hour+2*time.Second, spells[1], true)
		require.InEpsilon(t, less, l.allowed(time.Hour+5*time.Second), 0.1)
		require.Less(t, l.allowed(time.Hour+3*time.Minute), slight/2)
	}
}

func TestSlightLatenessDoesNotKeepABadSpellGoing(t *testing.T) {
	const slight = 10 * time.Millisecond
	var l lateness
	now := time.Hour
	l.note(now, longestLag, true)
	for ; now < time.Hour+2*calmAfter; now += calmAfter / 5 {
		l.note(now, slight, true)
	}
	require.Equal(t, slight, l.allowed(now))
}

func TestTheLatenessOfAProcessThatStartsMakesNoHabit(t *testing.T) {
	const late = 80 * time.Millisecond
	d := newDetector(time.Hour)
	for _, after := range []time.Duration{0, settledAfter * 3 / 4} {
		d.noteDelay(time.Hour+after, late)
		require.Equal(t, late, d.lateness.allowed(time.Hour+after))
	}
	require.Zero(t, d.lateness.allowed(time.Hour+2*time.Second))
}

func TestAQueueThatWasSeenOutlastsItsWarning(t *testing.T) {
	const trip, queued = 2 * time.Millisecond, 90 * time.Millisecond
	d := newDetector(time.Hour)
	d.hear(time.Hour, trip, 0)
	d.warned = true
	d.hear(time.Hour, trip+queued, 0)
	require.Equal(t, LongestGrace, d.allowed(time.Hour))
	d.warned = false
	require.InEpsilon(t, queued*8/5, d.allowed(time.Hour), 0.01)
}
