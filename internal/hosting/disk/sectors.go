package disk

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A zone's agents write at the same moment, so one power cut can tear a write on each. That must not
// pass for damage, which makes the zone wait for a person. A disk writes each sector whole or not at all, so
// each has its own checksum: sound sectors that make no intact slot are a write that was never confirmed.
const (
	sectorSize = 512
	sectorData = sectorSize - 4
)

// heading starts the first sector. It is an empty slot of the next version, which earlier releases refuse.
var heading = frame(nil, sectorsVersion, 0)

// spread lays a slot out in sectors that fill at least size bytes.
func spread(slot []byte, size int) []byte { return spreadIn(nil, slot, size, sectorSize) }

// spreadIn is spread to a whole number of units, in room if that is large enough.
func spreadIn(room, slot []byte, size, unit int) []byte {
	size = max(size, (len(heading)+len(slot)+sectorData-1)/sectorData*sectorSize)
	return inSectors(room, 0, (size+unit-1)/unit*unit, heading, slot)
}

// inSectors lays out size bytes of a file, from an offset on. The first sector has room for all of head.
func inSectors(room []byte, offset, size int, head, data []byte) []byte {
	part := append(room[:0], make([]byte, size)...)
	filled := copy(part, head)
	for at := 0; at < size; at += sectorSize {
		data = data[copy(part[max(at, filled):at+sectorData], data):]
		binary.BigEndian.PutUint32(part[at+sectorData:], sectorSum(part[at:], offset+at))
	}
	return part
}

// sectorSum covers a sector's offset too, so one that was written to the wrong place is not sound.
func sectorSum(sector []byte, offset int) uint32 {
	return crc32.Update(uint32(offset), castagnoli, sector[:sectorData])
}

// gather returns the slot in a file, and whether that is in sectors. Earlier releases wrote it bare.
func gather(file []byte) (slot []byte, spread bool) {
	if !bytes.HasPrefix(file, heading) {
		return file, false
	}
	for sector := range slices.Chunk(file, sectorSize) {
		slot = append(slot, sector[:min(len(sector), sectorData)]...)
	}
	return slot[len(heading):], true
}

// sound reports whether a file is all sectors, and each is as some write left it.
func sound(file []byte) bool {
	for at := 0; at < len(file); at += sectorSize {
		if at+sectorSize > len(file) || sectorSum(file[at:], at) != binary.BigEndian.Uint32(file[at+sectorData:]) {
			return false
		}
	}
	return len(file) > 0
}
