package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A slot is the magic, a CRC-32C of all that follows it, the blob's length, the version, the
// write's number, and the blob. Numbers are big-endian. The rest is left over.
const (
	magic     = "ERSL"
	version   = 1
	sumAt     = len(magic)
	lengthAt  = sumAt + 4
	versionAt = lengthAt + 4
	numberAt  = versionAt + 4
	blobAt    = numberAt + 8

	// sectorsVersion is that of a file with a slot spread over its sectors. The blob then starts with a seal.
	sectorsVersion = 2
	// ticketVersion is that of a slot with a ticket after its seal. Earlier releases, which would not follow it, refuse it.
	ticketVersion = 3
)

var errLaterVersion = errors.New("this build does not read")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// SlotOf says which slot takes a write. Writes are numbered from 1, and a failed one is retried
// under the same number, so the slot with the last good blob is never touched.
func SlotOf(number uint64) int { return int(number % 2) }

// Encode returns a slot's content.
func Encode(number uint64, blob []byte) []byte { return frame(nil, version, number, blob) }

// frame makes a slot of a blob's parts, in room if that is large enough.
func frame(room []byte, version uint32, number uint64, parts ...[]byte) []byte {
	slot := slices.Grow(room[:0], blobAt)[:blobAt]
	for _, part := range parts {
		slot = append(slot, part...)
	}
	copy(slot, magic)
	binary.BigEndian.PutUint32(slot[lengthAt:], uint32(len(slot)-blobAt))
	binary.BigEndian.PutUint32(slot[versionAt:], version)
	binary.BigEndian.PutUint64(slot[numberAt:], number)
	binary.BigEndian.PutUint32(slot[sumAt:], checksum(slot))
	return slot
}

// Newest returns the later of the intact slots' blobs and its number, or nil and 0 if neither is
// intact. An intact slot of another version is an error, because starting would overwrite it.
func Newest(slots [2][]byte) (blob []byte, number uint64, err error) {
	for i, slot := range slots {
		if slot = intact(slot); slot == nil {
			continue
		}
		if v := binary.BigEndian.Uint32(slot[versionAt:]); v != version && v != ticketVersion {
			return nil, 0, fmt.Errorf("the stored state has version %d, which %w", v, errLaterVersion)
		}
		if n := binary.BigEndian.Uint64(slot[numberAt:]); n > number && SlotOf(n) == i {
			blob, number = slot[blobAt:], n
		}
	}
	return blob, number, nil
}

// intact returns a slot without what is left over, or nil if it is empty, torn or corrupt.
func intact(slot []byte) []byte {
	if len(slot) < blobAt || string(slot[:sumAt]) != magic {
		return nil
	}
	end := uint64(blobAt) + uint64(binary.BigEndian.Uint32(slot[lengthAt:]))
	if end > uint64(len(slot)) || checksum(slot[:end]) != binary.BigEndian.Uint32(slot[sumAt:]) {
		return nil
	}
	return slot[:end]
}

func checksum(slot []byte) uint32 {
	return crc32.Checksum(slot[lengthAt:], castagnoli)
}
