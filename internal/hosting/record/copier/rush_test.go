package copier

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// anOrder has a leader add a line in each second, on a sound network. It returns the notes sent, and the longest that a line waited for its copy.
// Each copier's steps are put off as its machine's would be.
func anOrder(t *testing.T, rushed bool, strainedFrom time.Duration) (sent int, longest time.Duration) {
	const length, tick = 12 * time.Second, 10 * time.Millisecond
	term := uint64(7)
	z := inTerm(t, &term)
	z.add(0, "first\n")
	z.run(2 * calmAfter)
	z.copiers[0].Rushed = func() bool { return rushed }
	began := z.now
	for _, c := range z.copiers[1:] {
		c.GivesWay = func() bool { return z.now.Sub(began) >= strainedFrom }
	}
	var deliver func(from *Copier, notes []Note, err error)
	deliver = func(from *Copier, notes []Note, err error) {
		require.NoError(t, err)
		for _, n := range notes {
			sent++
			to := z.copiers[n.To.Index()]
			replies, err := to.Hear(z.now, from.self, n.Text)
			deliver(to, replies, err)
		}
	}
	var written []time.Time
	for ; z.now.Sub(began) < 2*length; z.now = z.now.Add(tick) {
		if at := z.now.Sub(began); at < length && at%time.Second == 0 {
			z.add(0, "line\n")
			z.copiers[0].Grown(z.now)
			written = append(written, z.now)
		}
		for _, c := range z.copiers {
			if c.synced = z.now; !z.now.Before(c.Due(z.now)) && (!c.GivesWay() || c.IsLate(z.now)) {
				notes, err := c.Step(z.now)
				deliver(c, notes, err)
			}
		}
		if copied := strings.Count(z.copyOf(0), "line"); copied < len(written) {
			longest = max(longest, z.now.Sub(written[copied]))
		}
	}
	return sent, longest
}

func TestInARushARecordIsCopiedInFewerRoundsAndStillInTime(t *testing.T) {
	const never = time.Hour
	usual, soon := anOrder(t, false, never)
	fewer, late := anOrder(t, true, never)
	require.LessOrEqual(t, soon, CopyEvery)
	require.Less(t, late, 4*time.Second)
	require.LessOrEqual(t, fewer, usual*2/3)
}

func TestACopyThatItsLeaderHasPutOffWaitsForNoBusyFollower(t *testing.T) {
	_, late := anOrder(t, true, 2*time.Second)
	require.Less(t, late, 4*time.Second)
}

func TestABusyFollowerLeavesACopySlackWithinItsEightSeconds(t *testing.T) {
	_, late := anOrder(t, false, 0)
	require.Less(t, late, 6*time.Second)
}

func TestABusyLeaderDoesNotPutOffTheRepeatOfALostWord(t *testing.T) {
	c := copierOf(emptyRecord(t), leading)
	c.Grown(noon)
	require.Len(t, c.announce(noon), 1)
	require.True(t, c.IsLate(noon.Add(longestWait)))
	require.False(t, c.IsLate(noon.Add(time.Minute)), "a peer that has died is no reason to hurry")
}
