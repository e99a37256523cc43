package disk

import (
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// greatest holds every note that a zone admits, with an entry in flight. A slot could not grow to that on a full disk.
	greatest = 768 << 10
	// leftFree is kept for files that are needed now. A small file system keeps half.
	leftFree = 64 << 20
)

// earmark sets aside the blocks that a slot may come to need. It writes none, and leaves the file's size alone.
// It changes the file's time, so a seal must follow.
func earmark(slot *os.File, size int) {
	var use unix.Statfs_t
	var file unix.Stat_t
	if unix.Fstat(int(slot.Fd()), &file) != nil || file.Blocks*512 >= int64(size) || unix.Fstatfs(int(slot.Fd()), &use) != nil {
		return
	}
	block := uint64(use.Bsize)
	if use.Bavail*block < uint64(size)+min(leftFree, use.Blocks*block/2) {
		return
	}
	if err := unix.Fallocate(int(slot.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(size)); err != nil {
		slog.Debug("no room is set aside for the state to grow", "file", slot.Name(), "error", err)
	}
}
