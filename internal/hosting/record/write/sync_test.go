package write

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAQuietLeadersLastLinesAreSyncedInTime(t *testing.T) {
	for _, start := range []time.Duration{0, 12*time.Hour - 5*time.Second} { // the second day ends meanwhile
		l := elect(t, 1, start)
		l.certify(start, 1, 1)
		for at := time.Duration(0); at <= record.SyncEvery; at += FlushEvery {
			if at == 4*time.Second {
				l.certify(start+at, 2, 2)
			}
			l.flush(start + at)
		}
		require.Empty(t, filestest.Unsynced(t, filepath.Join(l.settings.Dir, noon.Format(record.FileLayout))), start)
	}
}

func TestARemarkIsSyncedBeforeItCountsAsWritten(t *testing.T) {
	l, act := elect(t, 1, 0), node.Act{Did: "transfer"}
	l.certify(0, 1, 1)
	for at := time.Duration(0); at < 2*FlushEvery || !l.Remark(noon.Add(at), node.Operator(0), act, time.Time{}); at += FlushEvery {
		l.flush(at)
		l.Fetched(record.Offset{Day: l.pen.name, Size: l.pen.end})
	}
	require.Empty(t, filestest.Unsynced(t, filepath.Join(l.settings.Dir, noon.Format(record.FileLayout))))
}

func TestACopierFailsForAsLongAsItCannotSync(t *testing.T) {
	l, follower := elect(t, 1, 0), elect(t, 0, 0)
	switching(l, 0)
	copier, copies := copierOf(follower, following), follower.settings.CopiesOf(leading)
	copyRound(t, l, copier, 0, 100)
	// A file in the place of their folder keeps the copies from being opened for the sync.
	require.NoError(t, errors.Join(os.Rename(copies, copies+".away"), os.WriteFile(copies, nil, 0o600)))
	for _, at := range []time.Duration{record.SyncEvery, time.Minute} {
		_, err := copier.Step(noon.Add(at))
		require.ErrorIs(t, err, syscall.ENOTDIR)
		require.True(t, copier.Failing(noon.Add(at)))
	}
	require.NoError(t, errors.Join(os.Remove(copies), os.Rename(copies+".away", copies)))
	_, err := copier.Step(noon.Add(time.Hour))
	require.NoError(t, err)
	require.False(t, copier.Failing(noon.Add(time.Hour)))
}
