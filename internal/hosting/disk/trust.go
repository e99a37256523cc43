package disk

import (
	"encoding/binary"
	"errors"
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

// sealBroken reports whether a file was last changed by anything but the write that sealed it.
func (f *slotFile) sealBroken() bool {
	return f.seal != nil && changed(&f.stat, binary.BigEndian.Uint64(f.seal), int64(binary.BigEndian.Uint64(f.seal[8:])))
}

// changedByAWrite reports whether a sealed file is still the same, and has the one time for its content and itself that a write leaves.
func (f *slotFile) changedByAWrite() bool {
	return f.stat.Ino == binary.BigEndian.Uint64(f.seal) && f.stat.Mtim == f.stat.Ctim
}

func changed(file *unix.Stat_t, inode uint64, written int64) bool {
	return inode != file.Ino || file.Ctim.Nano() > written+int64(sealSlack)
}

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

// judge decides whether the newest intact slot can be trusted to be the last that was written. It fails if the slots may not be
// written yet, since a missing one would then be there and look sound.
func (s *Store) judge(found *Found) error {
	switch {
	case found.corrupt():
		s.doubt = "a slot is corrupt or missing"
		s.KeepDamaged(slices.Concat(found.slots[0].content, found.slots[1].content))
		if err := s.markOutdated(); err != nil {
			s.unkept.Store(true)
			if found.slots[0].content == nil || found.slots[1].content == nil {
				return err
			}
		}
		return s.keepUnreadable(found)
	case found.outdated:
		s.doubt = "it has been found old or damaged before"
		if taken, err := time.Parse(time.RFC3339, found.outdatedNote); err == nil {
			s.doubt, s.backup = "it was restored from a backup", &taken
		}
	case found.Copied():
		s.doubt = "it is a copy, or another program has changed it"
	case found.Lost != nil:
		s.doubt = found.Lost.Error()
		s.KeepDamaged([]byte(s.doubt + "\n"))
	}
	return nil
}

// A file of a node's state that cannot be opened or read is never taken for a damaged one, and is not overwritten. An agent then does
// not start, and tries again. If the disk fails to read the file for 10 s, it is renamed to end in `.unreadable`, and counts as lost.
//
//reference:deployment Data folders
func (s *Store) keepUnreadable(found *Found) error {
	for i := range found.slots {
		if file := &found.slots[i]; errors.Is(file.damage, files.ErrUnreadable) {
			if err := files.KeepUnreadable(s.path(SlotFile(i)), file.damage); err != nil {
				return err
			}
			*file = slotFile{missing: true}
		}
	}
	return nil
}

// Unreadable returns the damage of a slot that the disk lastingly fails to read, or nil.
func (f *Found) Unreadable() error {
	for _, file := range f.slots {
		if errors.Is(file.damage, files.ErrUnreadable) {
			return file.damage
		}
	}
	return nil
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
	kept, _ := files.Exists(s.path(DamagedFile)) // the next look tries again
	return s.unkept.Load() || kept
}

// PutBack writes the blob of a backup, if it has one, into a folder that no store has open, as one that is known to be old.
func PutBack(dir string, blob []byte, taken time.Time) error {
	err := files.Replace(filepath.Join(dir, outdatedFile), []byte(taken.Format(time.RFC3339)), files.Secret)
	for number := uint64(1); number <= 2 && err == nil; number++ {
		err = files.Replace(filepath.Join(dir, SlotFile(SlotOf(number))), Encode(number, blob), files.Secret)
	}
	return err
}

// Backup returns when the backup was taken, if the store had not been written since PutBack. Call it before the first write.
func (s *Store) Backup() (taken time.Time, is bool) {
	if s.backup == nil {
		return time.Time{}, false
	}
	return *s.backup, true
}

// Outdate has every later Open doubt what the store now holds.
func (s *Store) Outdate() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.recall()
	s.doubt, s.last = "the zone had gone further", nil
	return s.markOutdated()
}
