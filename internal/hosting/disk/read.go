package disk

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Found is a store's folder as it was found.
type Found struct {
	// Blob is that of the newest intact slot, or a later one from its Writer, or nil.
	Blob []byte
	// Lost is set if a later blob went to a Writer, and may be missing there.
	Lost   error
	number uint64
	ticket ticket
	slots  [2]slotFile
	// outdated is set if outdatedFile is there, and outdatedNote is its content.
	outdated     bool
	outdatedNote string
	progress     foundProgress
	// tail is set for a Writer's folder.
	tail *foundTail
}

// slotFile is a slot as it was found.
type slotFile struct {
	content, slot   []byte
	stat            unix.Stat_t
	missing, spread bool
	// seal is that of the last write that is intact in the file. Earlier releases left none.
	seal []byte
	// damage says why a file that is there has no content.
	damage error
}

// Read looks into a store's folder, which it neither locks nor changes. It fails for a later release's slot, and with
// files.ErrUnread if it cannot tell what the folder holds.
func Read(dir string) (Found, error) { return ReadIn(nil, dir) }

// ReadIn is Read in a process that has w, which may be nil.
func ReadIn(w *Writer, dir string) (Found, error) { return (&Reader{writer: w}).Read(dir) }

// Reader looks into the folders of many stores, and reads the folder of their Writer only as often as it must. What it finds
// is no older than its first reading. The zero Reader is ready.
type Reader struct {
	writer *Writer
	// read has the entries of each Writer's folder.
	read map[string]map[uint64]entry
}

// Read is the function of that name.
func (r *Reader) Read(dir string) (Found, error) {
	found, err := readSlots(dir)
	if err == nil {
		err = found.redeem(dir, r)
	}
	return found, err
}

func readSlots(dir string) (found Found, err error) {
	// First, or in a folder that is in use it would be ahead.
	if found.progress, err = readProgress(filepath.Join(dir, ProgressFile)); err != nil {
		return Found{}, err
	}
	for i := range found.slots {
		if found.slots[i], err = readSlot(filepath.Join(dir, SlotFile(i))); err != nil {
			return Found{}, err
		}
	}
	if found.Blob, found.number, err = Newest([2][]byte{found.slots[0].slot, found.slots[1].slot}); err != nil {
		return Found{}, err
	}
	newest := found.newest()
	if found.number > 0 {
		found.Blob = found.Blob[len(newest.seal):]
	}
	if found.number > 0 && binary.BigEndian.Uint32(newest.slot[versionAt:]) == ticketVersion {
		if found.ticket, found.Blob, err = cutTicket(found.Blob); err != nil {
			return Found{}, err
		}
	}
	note, err := files.ReadFromDisk(filepath.Join(dir, outdatedFile))
	if errors.Is(err, files.ErrUnread) {
		return Found{}, err
	}
	found.outdated, found.outdatedNote = !errors.Is(err, fs.ErrNotExist), string(note.Content)
	return found, nil
}

// readSlot fails only with files.ErrUnread.
func readSlot(path string) (slotFile, error) {
	stored, err := files.ReadFromDisk(path)
	switch {
	case errors.Is(err, files.ErrUnread):
		return slotFile{}, err
	case errors.Is(err, fs.ErrNotExist):
		return slotFile{missing: true}, nil
	}
	found := slotFile{content: stored.Content, stat: stored.Stat, damage: err}
	found.slot, found.spread = gather(found.content)
	if slot := intact(found.slot); found.spread && len(slot) >= blobAt+sealSize {
		found.seal = slot[blobAt:][:sealSize]
	}
	return found, nil
}

func (f *Found) newest() *slotFile { return &f.slots[SlotOf(f.number)] }

func (f *Found) older() *slotFile { return &f.slots[SlotOf(f.number+1)] }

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

// Copied reports whether a file is a copy, or has been changed by another program. Blob may then be an old one.
//
// A write that is cut short moves its file's time, and leaves no seal. In a node's folder that can only be the older file.
func (f *Found) Copied() bool {
	newest, older := f.newest(), f.older()
	olderWidened := f.tail != nil && len(older.content) > older.sizeWhenWritten()
	newestBroken, olderBroken := newest.sealBroken(), older.sealBroken() && !olderWidened
	switch {
	case newestBroken && !newest.changedByAWrite(), olderBroken && !older.changedByAWrite():
		return true
	case f.progress.seal == nil, f.tail == nil && (newestBroken || f.number == 0): // slots that a person has removed are no copy
		return newestBroken
	case f.progress.aheadOf(f.reached()):
		return true
	}
	return (newestBroken || olderBroken) && !f.progress.untouched(newest.seal)
}

// reached is how far the files go.
func (f *Found) reached() progress {
	if f.tail == nil {
		return progress{number: f.number}
	}
	return progress{f.number, f.tail.end}
}
