package disk

import (
	"encoding/binary"
	"errors"
)

// The newest slot of a Writer's store has a tail: later writes, each framed and sealed like a slot, in blocks of its own.
// A write never touches a block that an earlier one needs, so it can tear only itself.
//
// Blocks that an earlier turn of the slot left behind are told apart by the slot's number and seal, which each frame repeats.
const (
	blockSize = 4096
	// tailWindow is how soon after the last seal a tail may grow. A torn write has moved the file's time, and has left no seal.
	// Within the window the last seal covers that time too, so a power cut does not make the file look like a copy.
	// A write that is held up can still land later: see ProgressFile.
	tailWindow = sealSlack / 2
)

var errTailBroken = errors.New("another program has changed the file")

// tail is where a store's newest slot can be extended. end is 0 if it cannot.
type tail struct {
	end int
	// head is the slot's own seal.
	head []byte
}

// blocksFor is how many bytes of a file some data takes.
func blocksFor(data int) int {
	const perBlock = blockSize / sectorSize * sectorData
	return (data + perBlock - 1) / perBlock * blockSize
}

// mayExtend reports whether a blob fits the tail, and may go there now.
func (s *Store) mayExtend(size int) bool {
	age := s.clock() - s.dated[SlotOf(s.number)]
	return s.tail.end > 0 && s.tailFits(size) && age >= 0 && age < int64(tailWindow)
}

func (s *Store) tailFits(size int) bool {
	return s.tail.end+blocksFor(blobAt+2*sealSize+size) <= s.sizes[SlotOf(s.number)]
}

// extend returns once a blob is on disk in the tail. After an error the tail is closed, until the next Write starts another.
// Only a store's one writing goroutine may call it, and only if mayExtend.
func (s *Store) extend(blob []byte) error {
	slot, at := SlotOf(s.number), s.tail.end
	s.tail.end = 0
	r, done := s.takeRoom()
	defer done()
	err := s.seal(slot, func(seal []byte) error {
		r.slot = frame(r.slot, version, s.number, s.tail.head, seal, blob)
		r.file = inSectors(r.file, at, blocksFor(len(r.slot)), nil, r.slot)
		_, err := s.slots[slot].WriteAt(r.file, int64(at))
		return err
	})
	if err != nil {
		s.sound[slot] = false
		return err
	}
	if !s.attached() {
		return errors.Join(errTailBroken, s.detach())
	}
	if err := s.noteProgress(progress{s.number, at + len(r.file)}); err != nil {
		return err
	}
	s.tail.end = at + len(r.file)
	return nil
}

// foundTail is a slot's tail as it was found.
type foundTail struct {
	tail
	blobs [][]byte
	// whole is false if one of them may be missing.
	whole bool
}

// readTail returns what follows a file's slot, and takes the last write's seal for the file's.
func (f *slotFile) readTail() *foundTail {
	if f.seal == nil {
		return new(foundTail)
	}
	slot := intact(f.slot)
	own := binary.BigEndian.Uint64(slot[numberAt:])
	t := &foundTail{tail: tail{end: blocksFor(len(heading) + len(slot)), head: f.seal}, whole: sound(f.content)}
	for at := t.end; at < len(f.content); at += blockSize {
		write := intact(f.slot[at/sectorSize*sectorData-len(heading):])
		if len(write) < blobAt+2*sealSize {
			continue
		}
		number, parts := binary.BigEndian.Uint64(write[numberAt:]), write[blobAt:]
		belongs := number == own && string(parts[:sealSize]) == string(t.head)
		switch {
		case belongs && at == t.end:
			f.seal, t.blobs = parts[sealSize:2*sealSize], append(t.blobs, parts[2*sealSize:])
			t.end += blocksFor(len(write))
		case belongs || number > own: // it follows a gap, or the writer overtook whoever read the file
			t.whole = false
		}
	}
	return t
}
