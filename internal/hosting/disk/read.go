package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Found is a store's folder as it was found.
type Found struct {
	// Blob is that of the newest intact slot, or a later one from its Writer, or nil.
	Blob []byte
	// Lost is set if a later blob went to a Writer, and may be missing there.
	Lost   error
	number uint64
	ticket ticket
	// seal is the blob's. Earlier releases left none.
	seal     []byte
	slots    [2]slotFile
	outdated bool
}

// slotFile is a slot as it was found.
type slotFile struct {
	content, slot   []byte
	stat            unix.Stat_t
	missing, spread bool
}

// Read looks into a store's folder, which it neither locks nor changes. Only a later release's slot is an error.
func Read(dir string) (Found, error) { return ReadIn(nil, dir) }

// ReadIn is Read in a process that has w, which may be nil.
func ReadIn(w *Writer, dir string) (Found, error) {
	found, err := readSlots(dir)
	if err == nil {
		err = found.redeem(dir, w)
	}
	return found, err
}

func readSlots(dir string) (found Found, err error) {
	for i := range found.slots {
		found.slots[i] = readSlot(filepath.Join(dir, SlotFile(i)))
	}
	if found.Blob, found.number, err = Newest([2][]byte{found.slots[0].slot, found.slots[1].slot}); err != nil {
		return Found{}, err
	}
	newest := &found.slots[SlotOf(found.number)]
	if newest.spread && len(found.Blob) >= sealSize {
		found.seal, found.Blob = found.Blob[:sealSize], found.Blob[sealSize:]
	}
	if found.number > 0 && binary.BigEndian.Uint32(newest.slot[versionAt:]) == ticketVersion {
		if found.ticket, found.Blob, err = cutTicket(found.Blob); err != nil {
			return Found{}, err
		}
	}
	_, err = os.Stat(filepath.Join(dir, outdatedFile))
	found.outdated = err == nil
	return found, nil
}

// readSlot returns what the disk holds, which the cache may not: the last process can have died
// before its sync, or had it fail. A file that cannot be opened is as one that has been emptied.
func readSlot(path string) (found slotFile) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe in its place must not block
	if err != nil {
		return slotFile{missing: errors.Is(err, fs.ErrNotExist)}
	}
	defer file.Close() //nolint:errcheck // read only
	if unix.Fstat(int(file.Fd()), &found.stat) != nil || found.stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return slotFile{}
	}
	_ = file.Sync() // pages that it fails to write count as clean, and so are dropped next
	uncache(file)
	// Read-ahead leaves large pages in the cache, and a write would have to flush a whole one.
	defer uncache(file)
	found.content = readAll(file, found.stat.Size)
	found.slot, found.spread = gather(found.content)
	return found
}

func uncache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// readAll takes a slot with a bad sector for one of zeros, which is damaged, and is written whole.
func readAll(file io.Reader, size int64) []byte {
	content, err := io.ReadAll(file)
	if err != nil {
		slog.Error("a slot of the stored state cannot be read", "error", err)
		return make([]byte, size)
	}
	return content
}

// Damaged reports whether the slots have lost a write, or may have.
func (f *Found) Damaged() bool { return f.outdated || f.corrupt() }

// corrupt reports whether a slot is in a state that no write leaves, whole or cut short.
func (f *Found) corrupt() bool {
	for i, file := range f.slots {
		torn := sound(file.content) && i == SlotOf(f.number+1)
		gone, spoilt := file.missing && f.number > 0, !file.missing && intact(file.slot) == nil && !torn
		if gone || spoilt {
			return true
		}
	}
	return false
}

// Copied reports whether Blob's file is a copy, or has been changed by another program. It may then be an old one.
func (f *Found) Copied() bool {
	return f.seal != nil && copied(f.seal, &f.slots[SlotOf(f.number)].stat)
}
