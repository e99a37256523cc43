package disk

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

const waitingVersion = 1

// Waiting is what a Writer has on disk: the blobs that have yet to reach their own stores, by name.
type Waiting struct {
	// series names an unbroken run of writes. It changes whenever one may have been lost, and 0 is no series.
	series uint64
	blobs  map[string][]byte
}

// ReadWaiting looks into a Writer's folder, which it neither locks nor changes. What may be old has no series.
func ReadWaiting(dir string) (Waiting, error) {
	found, err := Read(dir)
	if err != nil {
		return Waiting{}, err
	}
	return decodeWaiting(found.Blob, found.Damaged() || found.Copied())
}

// Find returns a name's blob, or nil. It is sure only if no write of the series can have been lost.
func (w *Waiting) Find(name string, series uint64) (blob []byte, sure bool) {
	return w.blobs[name], series == w.series
}

func decodeWaiting(blob []byte, doubted bool) (Waiting, error) {
	w := Waiting{blobs: map[string][]byte{}}
	if len(blob) == 0 {
		return w, nil
	}
	if blob[0] != waitingVersion {
		return Waiting{}, fmt.Errorf("the waiting writes have version %d, which %w", blob[0], errLaterVersion)
	}
	var stored storedWaiting
	if err := codec.Decode(blob[1:], &stored); err != nil {
		return Waiting{}, err
	}
	for _, entry := range stored.entries {
		w.blobs[string(entry.name)] = entry.blob
	}
	if !doubted {
		w.series = stored.series
	}
	return w, nil
}

// encode reuses the room of an earlier encoding.
func (w *Waiting) encode(room []byte) []byte {
	stored := storedWaiting{series: w.series, entries: make([]waitingEntry, 0, len(w.blobs))}
	for name, blob := range w.blobs {
		stored.entries = append(stored.entries, waitingEntry{[]byte(name), blob})
	}
	return codec.Append(append(room[:0], waitingVersion), &stored)
}

type storedWaiting struct {
	series  uint64
	entries []waitingEntry
}

type waitingEntry struct{ name, blob []byte }

func (s *storedWaiting) Fields(c *codec.Codec) {
	codec.Whole(c, &s.series)
	codec.Plain(c, &s.entries, func(c *codec.Codec, entry *waitingEntry) {
		codec.Bytes(c, &entry.name)
		codec.Bytes(c, &entry.blob)
	})
}
