package record

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

func TestAQuietLeadersLastLinesAreSyncedInTime(t *testing.T) {
	for _, start := range []time.Duration{0, 12*time.Hour - 5*time.Second} { // the second day ends meanwhile
		l := elect(t, 1, start)
		l.certify(start, 1, 1)
		for at := time.Duration(0); at <= syncEvery; at += FlushEvery {
			if at == 4*time.Second {
				l.certify(start+at, 2, 2)
			}
			l.flush(start + at)
		}
		require.Empty(t, filestest.Unsynced(t, filepath.Join(l.settings.Dir, noon.Format(fileLayout))), start)
	}
}

func TestACopierFailsForAsLongAsItCannotSync(t *testing.T) {
	l, follower := elect(t, 1, 0), elect(t, 0, 0)
	switching(l, 0)
	copier, copies := copierOf(follower, following), follower.settings.copiesOf(leading)
	copyRound(t, l, copier, 0, 100)
	// A file in the place of their folder keeps the copies from being opened for the sync.
	require.NoError(t, errors.Join(os.Rename(copies, copies+".away"), os.WriteFile(copies, nil, 0o600)))
	for _, at := range []time.Duration{syncEvery, time.Minute} {
		require.Error(t, copier.sync(noon.Add(at)))
		require.True(t, copier.Failing(noon.Add(at)))
	}
	require.NoError(t, errors.Join(os.Remove(copies), os.Rename(copies+".away", copies)))
	require.NoError(t, copier.sync(noon.Add(time.Hour)))
	require.False(t, copier.Failing(noon.Add(time.Hour)))
}
