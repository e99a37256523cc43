package service

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodesThatWaitForAFileWakeOnlyWhenTheirFolderChanges(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(100 * 365 * 24 * time.Hour) // long after the folder was made
		var wakes atomic.Int64
		w, beat := newFolderWatch(dir), func() <-chan time.Time { return time.After(time.Second) }
		watcher, stopWatcher := context.WithCancel(t.Context())
		for _, ctx := range []context.Context{watcher, t.Context(), t.Context()} {
			go func() {
				for w.await(ctx, beat); ctx.Err() == nil; w.await(ctx, beat) {
					wakes.Add(1)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(10500 * time.Millisecond)
		require.EqualValues(t, 3, wakes.Swap(0), "only the first look finds anything new")

		stopWatcher()
		// The folder is replaced, since the clock that would date a new file may not have moved.
		next := filepath.Join(t.TempDir(), "next")
		require.NoError(t, os.Mkdir(next, 0o700))
		require.NoError(t, os.Remove(dir))
		require.NoError(t, os.Rename(next, dir))
		time.Sleep(1500 * time.Millisecond)
		require.EqualValues(t, 2, wakes.Swap(0))
		time.Sleep(surePolls * time.Second)
		require.EqualValues(t, 2, wakes.Load())
	})
}
