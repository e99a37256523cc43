package copier

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// inTerm is a zone whose agents follow a term.
func inTerm(t *testing.T, term *uint64) *zone {
	z := &zone{t: t, random: rand.New(rand.NewPCG(1, 1)), now: noon}
	for i := range z.copiers {
		z.replace(i)
	}
	z.watch = func() {
		for _, c := range z.copiers {
			c.Follow(z.now, *term)
		}
	}
	return z
}

func (z *zone) add(agent int, text string) {
	require.NoError(z.t, appendTo(filepath.Join(z.copiers[agent].settings.Dir, noon.Format(record.FileLayout)), []byte(text)))
}

// copyOf is the last agent's copy of another's record.
func (z *zone) copyOf(agent int) string {
	text, _ := os.ReadFile(filepath.Join(z.copiers[2].settings.CopiesOf(z.copiers[agent].self), noon.Format(record.FileLayout)))
	return string(text)
}

func TestACalmTermIsCopiedAsSoonWithUnderHalfOfTheNotes(t *testing.T) {
	notes := func(term uint64) (sent int) {
		z := inTerm(t, &term)
		for marks := 1; marks <= 100; marks++ {
			z.add(0, "mark\n")
			sent += z.run(record.MarkEvery)
			require.GreaterOrEqual(t, strings.Count(z.copyOf(0), "mark"), marks-1) // a fifth of the notes are lost
		}
		return sent
	}
	require.Less(t, notes(7), notes(0)/2)
}

// While one leader lasts, the other agents' own records do not grow, so they are compared only once a minute.
func TestAFollowersRecordIsAskedForAtOnceInANewTermAndOtherwiseInTheEnd(t *testing.T) {
	term := uint64(7)
	z := inTerm(t, &term)
	z.run(2 * calmAfter)
	z.add(1, "late\n")
	z.run(record.MarkEvery)
	require.Empty(t, z.copyOf(1))
	z.run(calmEvery)
	require.Equal(t, "late\n", z.copyOf(1))

	z.run(2 * calmEvery)
	term++
	z.add(1, "elected\n")
	z.run(record.MarkEvery)
	require.Equal(t, "late\nelected\n", z.copyOf(1))
}
