package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

const (
	// DamagedFile keeps what a corrupt slot held. The alarm stands until a person removes it.
	DamagedFile = "state.damaged"
	// outdatedFile says that the slots are known to be old, and has the time of their backup, if any. The next write removes it.
	outdatedFile = "state.outdated"

	// A seal is the file's inode, and the time just before the write. The kernel's own time of
	// change cannot be set, so a copy that is put back breaks the seal.
	sealSize = 16
	// sealSlack is far more than a write takes to begin.
	sealSlack = time.Second
)

func fileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME, &now) // it fails only for an unknown clock
	return now.Nano()
}

func seal(inode uint64, now int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, inode), uint64(now))
}

// copied reports whether a file was last changed by anything but the write that has this seal.
func copied(seal []byte, file *unix.Stat_t) bool {
	return changed(file, binary.BigEndian.Uint64(seal), int64(binary.BigEndian.Uint64(seal[8:])))
}

func changed(file *unix.Stat_t, inode uint64, written int64) bool {
	return inode != file.Ino || file.Ctim.Nano() > written+int64(sealSlack)
}

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

// judge decides whether the newest intact slot can be trusted to be the last that was written.
func (s *Store) judge(found *Found) {
	switch {
	case found.corrupt():
		s.doubt = "a slot is corrupt or missing"
		s.KeepDamaged(slices.Concat(found.slots[0].content, found.slots[1].content))
		if s.markOutdated() != nil { // a missing slot is about to be there, and look sound
			s.unkept.Store(true)
		}
	case found.outdated:
		s.doubt = "it has been found old or damaged before"
		if _, restored := s.Backup(); restored {
			s.doubt = "it was restored from a backup"
		}
	case found.Copied():
		s.doubt = "it is a copy, or another program has changed it"
	case found.Lost != nil:
		s.doubt = found.Lost.Error()
		s.KeepDamaged([]byte(s.doubt + "\n"))
	}
}

func (s *Store) markOutdated() error { return files.Replace(s.path(outdatedFile), nil, files.Secret) }

// Doubt says why the blob that Open returned may not be the last that was written, or is empty.
// Call it before the first write.
func (s *Store) Doubt() string { return s.doubt }

// KeepDamaged keeps what a corrupt file of the folder held, as DamagedFile.
func (s *Store) KeepDamaged(content []byte) {
	s.unkept.Store(files.Replace(s.path(DamagedFile), content, files.Secret) != nil)
}

// Damaged reports whether a file has been found corrupt, and no person has yet removed DamagedFile.
func (s *Store) Damaged() bool {
	_, err := os.Stat(s.path(DamagedFile))
	return s.unkept.Load() || !errors.Is(err, fs.ErrNotExist)
}

// PutBack writes the blob of a backup, if it has one, into a folder that no store has open, as one that is known to be old.
func PutBack(dir string, blob []byte, taken time.Time) error {
	err := files.Replace(filepath.Join(dir, outdatedFile), []byte(taken.Format(time.RFC3339)), files.Secret)
	for number := uint64(1); number <= 2 && err == nil; number++ {
		err = files.Replace(filepath.Join(dir, SlotFile(SlotOf(number))), Encode(number, blob), files.Secret)
	}
	return err
}

// Backup returns when the backup was taken, if the store has not been written since PutBack.
func (s *Store) Backup() (taken time.Time, is bool) {
	text, _ := os.ReadFile(s.path(outdatedFile))
	taken, err := time.Parse(time.RFC3339, string(text))
	return taken, err == nil
}

// Outdate has every later Open doubt what the store now holds.
func (s *Store) Outdate() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.recall()
	s.doubt, s.last = "the zone had gone further", nil
	return s.markOutdated()
}
