package disk

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

// ProgressFile guards a folder's slots.
//
// A write that is killed on a frozen file system moves its file's time, and leaves nothing else. So does a copy that is put back in place.
// To tell the two apart, a Writer, or an agent's store that has none, notes in a third file how far it has come, before it confirms that.
// A late write changes one file. A copy either changes this one too, or leaves it ahead of the others. It needs no sync, since it only ever adds doubt.
//
// **`progress`, in a process's `writes-*` or the folder of an agent with a process of its own,** is one sector, laid out as a slot.
// It says how far the state there has come, so that an old copy is noticed. It may be missing.
//
//reference:formats Stored
const ProgressFile = "progress"

// progress is the number of the newest slot, and the end of its tail.
type progress struct {
	number uint64
	end    int
}

func (p progress) aheadOf(other progress) bool {
	return p.number > other.number || (p.number == other.number && p.end > other.end)
}

// foundProgress is ProgressFile as it was found. It has no seal if it is missing or damaged. Earlier releases left none.
type foundProgress struct {
	slotFile
	progress
}

func readProgress(path string) (foundProgress, error) {
	file, err := readSlot(path)
	found := foundProgress{slotFile: file}
	if slot := intact(file.slot); file.seal != nil && len(slot) == blobAt+sealSize+8 {
		found.number, found.end = binary.BigEndian.Uint64(slot[numberAt:]), int(binary.BigEndian.Uint64(slot[blobAt+sealSize:]))
	}
	return found, err
}

// untouched reports whether nothing but a flush has changed it. A loss of power can leave it older than the last, which has a seal too.
func (p *foundProgress) untouched(lastSeal []byte) bool {
	if p.seal == nil || lastSeal == nil {
		return false
	}
	asOfTheLast := slotFile{stat: p.stat, seal: append(p.seal[:8:8], lastSeal[8:]...)}
	return !p.sealBroken() || !asOfTheLast.sealBroken()
}

func (s *Store) notesProgress() bool { return s.shared || (s.precious && s.writer == nil) }

// dropOldProgress removes a note that the store does not keep up. It may be ahead of slots that have been written anew.
func (s *Store) dropOldProgress() error {
	if s.notesProgress() {
		return nil
	}
	return os.RemoveAll(s.path(ProgressFile))
}

// openProgress makes the file if need be.
func (s *Store) openProgress(found *foundProgress) error {
	if len(found.content) >= sectorSize {
		return s.attachProgress()
	}
	if err := files.KeepUnreadable(s.path(ProgressFile), found.damage); err != nil {
		return err
	}
	return s.makeProgress()
}

// makeProgress leaves the store without the file if that cannot be made, as on a full disk. The slots have their room already.
func (s *Store) makeProgress() error {
	if made := files.Replace(s.path(ProgressFile), make([]byte, sectorSize), files.Secret) == nil; made {
		return s.attachProgress()
	}
	return nil
}

func (s *Store) attachProgress() (err error) {
	if s.progress, err = os.OpenFile(s.path(ProgressFile), os.O_RDWR, 0); err != nil {
		return err
	}
	var stat unix.Stat_t
	err = unix.Fstat(int(s.progress.Fd()), &stat)
	s.progressInode = stat.Ino
	return err
}

// noteProgress follows a write that is on disk.
func (s *Store) noteProgress(p progress) error {
	if s.progress == nil {
		if err := s.makeProgress(); err != nil || s.progress == nil {
			return err
		}
	}
	write := func() error {
		slot := frame(nil, version, p.number, seal(s.progressInode, s.clock()), binary.BigEndian.AppendUint64(nil, uint64(p.end)))
		_, err := s.progress.WriteAt(spread(slot, 0), 0)
		return err
	}
	err := write()
	if coveredByTheLast := s.clock() <= s.dated[SlotOf(p.number)]+int64(sealSlack); coveredByTheLast || err != nil {
		return err
	}
	return errors.Join(write(), s.progress.Sync()) // the first may have been held up itself
}
