package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/files"
)

const temporaryTrial = "epochrelay-trial-*"

// trialFolder clears what killed trials have left, and makes a folder for the next. That is in the site if it can be, since its secrets lie there already.
//
// `backup` tries a restore of all that it writes. That takes up to twice the room of `site`, in a hidden folder there. If `site` is
// full or read-only, it uses `TMPDIR`, and puts no key, token or password there.
//
//reference:deployment Backups
func trialFolder(site string) (string, error) {
	dir := filepath.Join(site, ".trial"+files.Staging)
	left, _ := filepath.Glob(filepath.Join(os.TempDir(), temporaryTrial))
	for _, old := range append(left, dir) {
		if info, err := os.Lstat(old); err == nil && info.IsDir() {
			_ = files.Locked(old, func() error { return os.RemoveAll(old) }) // it may be in use, or another user's
		}
	}
	if hasRoom(site) && os.MkdirAll(dir, 0o700) == nil {
		return dir, nil
	}
	return os.MkdirTemp("", temporaryTrial)
}

// hasRoom reports whether a folder's disk could take it three times more. A trial needs two, and other commands need theirs.
func hasRoom(dir string) bool {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil {
		return false
	}
	var blocks int64
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error { // copying it will show a failure
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			blocks += 1 + info.Size()/max(1, disk.Bsize)
		}
		return nil
	})
	return uint64(3*blocks) <= disk.Bavail
}
