package disk

import (
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

const (
	// greatest holds every note that a zone admits, with an entry in flight. A slot could not grow to that on a full disk.
	greatest = 768 << 10
	// leftFree is kept for files that are needed now. A small file system keeps half.
	leftFree = 64 << 20
)

// create makes a slot, with its room to grow. It takes its name only once it is whole, since an empty slot or one of zeros is damage.
func (s *Store) create(slot int, content []byte) error {
	out, err := files.Create(s.path(SlotFile(slot)), files.Secret)
	if err != nil {
		return err
	}
	earmark(out.File(), s.growth)
	_, _ = out.Write(content) // Commit returns its error
	return out.Commit()
}

// earmark sets aside the blocks that a slot may come to need. It writes none, and leaves the file's size alone.
// It changes the file's time, which breaks any seal.
func earmark(slot *os.File, size int) {
	var file unix.Stat_t
	if size == 0 || unix.Fstat(int(slot.Fd()), &file) != nil || file.Blocks*512 >= int64(size) || !canSpare(slot, size) {
		return
	}
	if err := unix.Fallocate(int(slot.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(size)); err != nil {
		slog.Debug("no room is set aside for the state to grow", "file", slot.Name(), "error", err)
	}
}

// canSpare reports whether a slot's file system has so many bytes that nothing needs now.
func canSpare(slot *os.File, size int) bool {
	var use unix.Statfs_t
	if unix.Fstatfs(int(slot.Fd()), &use) != nil {
		return false
	}
	block := uint64(use.Bsize)
	return use.Bavail*block >= uint64(size)+min(leftFree, use.Blocks*block/2)
}

// widen gives the slot that is written next a file of some size at least, if it can. The larger file takes the slot's name
// only once it is whole, so a power cut leaves no sector of zeros, which would be damage.
func (s *Store) widen(size int) {
	slot := SlotOf(s.number + 1)
	if s.folder == nil || s.sizes[slot] >= size || !s.sound[slot] || !canSpare(s.slots[slot], size) {
		return
	}
	path := s.path(SlotFile(slot))
	content, err := os.ReadFile(path)
	if err != nil || !sound(content) {
		return
	}
	content = append(content, inSectors(nil, len(content), max(0, size-len(content)), nil, nil)...)
	if err := files.Replace(path, content, files.Secret); err != nil {
		slog.Debug("the shared writes get no more room", "file", path, "error", err)
		return
	}
	_ = s.slots[slot].Close() // every write that counts has been synced
	if s.openSlot(slot, &slotFile{content: content}) != nil {
		_ = s.detach() // the write opens both anew, or says why it cannot
	}
}
