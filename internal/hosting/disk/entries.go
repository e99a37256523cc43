package disk

import (
	"encoding/binary"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// A slot in a file of more than writerReserve starts with sizedVersion and that file's size, so that a cut in its tail shows.
const entriesVersion, sizedVersion = 1, 2

// trust is what a Writer's folder had been through when an entry was read from it.
type trust uint8

const (
	trustWhole trust = iota
	trustCopied
	trustDamaged
)

// entry is the last blob of one store, under one ticket.
type entry struct {
	// ticket is that ticket's number, and serial counts the writes under it.
	ticket, serial uint64
	trust          trust
	// name is the store's. It serves only to forget entries whose folders were removed.
	name, blob []byte
}

// entries is what a Writer writes: all of them in a slot, or those of one flush in its tail.
type entries []entry

// Fields implements codec.Value.
func (list *entries) Fields(c *codec.Codec) {
	codec.Plain(c, (*[]entry)(list), func(c *codec.Codec, e *entry) {
		codec.Whole(c, &e.ticket)
		codec.Whole(c, &e.serial)
		codec.Whole(c, &e.trust)
		codec.Bytes(c, &e.name)
		codec.Bytes(c, &e.blob)
	})
}

func (list *entries) encode(room []byte) []byte {
	return codec.Append(append(room[:0], entriesVersion), list)
}

// sizeHead is what comes before the states, in a file of some size.
func sizeHead(size int) []byte {
	if size <= writerReserve {
		return nil
	}
	return binary.BigEndian.AppendUint64([]byte{sizedVersion}, uint64(size))
}

// cutSize takes a sizeHead off.
func cutSize(sized []byte) (blob []byte, size int) {
	const head = 1 + 8
	if len(sized) < head || sized[0] != sizedVersion {
		return sized, writerReserve
	}
	return sized[head:], int(binary.BigEndian.Uint64(sized[1:]))
}

// sizeWhenWritten is the least that a writer's file has had since the last write to its first sector, even a torn one.
func (f *slotFile) sizeWhenWritten() int {
	_, size := cutSize(f.slot[min(len(f.slot), blobAt+sealSize):])
	return size
}

func decodeEntries(blob []byte) (list entries, err error) {
	if len(blob) == 0 {
		return nil, nil
	}
	if blob[0] != entriesVersion {
		return nil, fmt.Errorf("the shared writes have version %d, which %w", blob[0], errLaterVersion)
	}
	return list, codec.Decode(blob[1:], &list)
}

// readEntries returns the last entry of each ticket in a Writer's folder, which it neither locks nor changes.
func readEntries(dir string) (map[uint64]entry, error) {
	// A read that meets a write can see half of a sector. Damage is there each time.
	const tries = 3
	for try := 1; ; try++ {
		found, err := readShared(dir)
		if err != nil {
			return nil, err
		}
		if err := found.Unreadable(); err != nil { // only its writer can tell that from a disk that is away
			return nil, files.Unread(dir, err)
		}
		if found.trust() != trustDamaged || try == tries {
			return found.replay()
		}
	}
}

// readShared is readSlots for a Writer's folder.
func readShared(dir string) (Found, error) {
	found, err := readSlots(dir)
	if err == nil {
		found.older().readTail()
		found.tail = found.newest().readTail()
	}
	return found, err
}

// trust says what a Writer's folder has been through.
func (f *Found) trust() trust {
	// A file that is cut within its slot would otherwise pass for a torn write.
	cut := func(file *slotFile) bool { return len(file.content) < file.sizeWhenWritten() }
	olderCut := intact(f.older().slot) == nil && cut(f.older())
	switch {
	case f.Damaged() || !f.tail.whole || cut(f.newest()) || olderCut:
		return trustDamaged
	case f.Copied():
		return trustCopied
	}
	return trustWhole
}

// replay returns the last entry of each ticket in a Writer's folder.
func (f *Found) replay() (map[uint64]entry, error) {
	states, _ := cutSize(f.Blob)
	last, least := map[uint64]entry{}, f.trust()
	for _, blob := range append([][]byte{states}, f.tail.blobs...) {
		list, err := decodeEntries(blob)
		if err != nil {
			return nil, err
		}
		for _, e := range list {
			e.trust = max(e.trust, least)
			last[e.ticket] = e
		}
	}
	return last, nil
}
