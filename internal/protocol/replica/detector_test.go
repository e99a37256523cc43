package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
)

func TestAWarningLastsUntilALaterWordComesWithoutOne(t *testing.T) {
	var d detector
	d.allowForQueue(time.Hour, &link.Message{Newest: true}, true)
	d.allowForQueue(time.Hour, &link.Message{}, false)
	require.Equal(t, longestLag, d.patience(time.Hour), "an overtaken word is not a later one")
	d.allowForQueue(time.Hour, &link.Message{Newest: true}, false)
	require.Zero(t, d.patience(time.Hour))
}

func TestAQueueThatWasSeenOutlastsItsWarning(t *testing.T) {
	const queued = 30 * time.Millisecond
	var d detector
	d.allowForQueue(time.Hour, &link.Message{Newest: true, Queued: queued}, true)
	d.allowForQueue(time.Hour, &link.Message{Newest: true}, false)
	require.Equal(t, queued, d.patience(time.Hour))
}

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

// A follower waits longer, up to 250 ms, for a leader that has been late and yet alive. One spell of lateness counts only while
// it lasts, as does any in a term's first second. Lateness that comes back, or that has cost an election, is remembered, and
// halves every 30 s.
//
//reference:protocol Replacing a leader
func TestLatenessThatComesBackIsAllowedForBetweenSpellsAndThenFades(t *testing.T) {
	const worse, less = 80 * time.Millisecond, 40 * time.Millisecond
	for _, spells := range [][2]time.Duration{{worse, less}, {less, worse}} {
		var l lateness
		l.note(time.Hour, spells[0], true)
		l.note(time.Hour+2*time.Second, spells[1], true)
		require.InEpsilon(t, less, l.allowed(time.Hour+5*time.Second), 0.1)
		require.Less(t, l.allowed(time.Hour+3*time.Minute), leastProbeGap)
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

func TestTheLatenessOfANewTermMakesNoHabit(t *testing.T) {
	const late = 80 * time.Millisecond
	var d detector
	now := time.Hour
	for term := range uint64(3) {
		d.leader.hear(now, term+1, false)
		d.noteDelay(now, late)
		require.Equal(t, late, d.patience(now))
		now += 2 * time.Second
		require.Zero(t, d.patience(now))
	}
}

// After an epoch with many changes, followers wait a little longer for a moment.
//
//reference:protocol Replacing a leader
func TestALeaderWithManySitesToAnswerIsGivenLongerForAMoment(t *testing.T) {
	var d detector
	d.allowForWork(time.Hour, 3)
	require.Zero(t, d.patience(time.Hour))
	d.allowForWork(time.Hour, 30)
	require.Equal(t, 30*perChange, d.patience(time.Hour))
	require.Zero(t, d.patience(time.Hour+time.Second))
}
