package write

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestALargeFileVouchesForARelayThatIsHeardOnceAMinute(t *testing.T) {
	const period, leaves = 54 * time.Second, 50*time.Minute + 20*time.Second
	l := elect(t, 1, 0)
	l.certify(0, 1, 2)
	l.Observe(noon, node.Stayed{Relay: 1, Group: 2, Epoch: 1, Left: node.Never})
	for at := time.Duration(0); at < time.Hour; at += record.MarkEvery {
		if at == leaves {
			l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: 3, Epoch: 1, Mover: node.ByPerson, Left: time.Second})
		}
		l.Led(0)
		l.flush(at, 0, at%period)
	}
	info, err := os.Stat(filepath.Join(l.settings.Dir, noon.Format(record.FileLayout)))
	require.NoError(t, err)
	require.Greater(t, info.Size(), int64(record.WholeUpTo))
	for at := leaves - 5*time.Minute; at < leaves-time.Second; at += 7 * time.Second {
		group, _, doubt := ask(t, at, l)
		require.EqualValues(t, 2, group)
		require.Empty(t, doubt, "at %v", at)
	}
}
