package record

import (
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
