package disk

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

const waitingVersion = 2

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
	if len(blob) == 0 || blob[0] < waitingVersion { // no release wrote an earlier one
		return w, nil
	}
	if blob[0] != waitingVersion {
		return Waiting{}, fmt.Errorf("the waiting writes have version %d, which %w", blob[0], errLaterVersion)
	}
	var stored storedWaiting
	if err := codec.Decode(blob[1:], &stored); err != nil {
		return Waiting{}, err
	}
	var last []byte
	for _, entry := range stored.entries {
		if entry.shared > len(last) {
			return Waiting{}, fmt.Errorf("the waiting write of %q is malformed", entry.name)
		}
		last = append(bytes.Clone(last[:entry.shared]), entry.blob...)
		w.blobs[string(entry.name)] = last
	}
	if !doubted {
		w.series = stored.series
	}
	return w, nil
}

// encode reuses the room of an earlier encoding. Every flush writes all of it, so blobs that start alike share their start.
func (w *Waiting) encode(room []byte) []byte {
	stored := storedWaiting{series: w.series, entries: make([]waitingEntry, 0, len(w.blobs))}
	for name, blob := range w.blobs {
		stored.entries = append(stored.entries, waitingEntry{name: []byte(name), blob: blob})
	}
	slices.SortFunc(stored.entries, func(a, b waitingEntry) int { return bytes.Compare(a.blob, b.blob) })
	for i := len(stored.entries) - 1; i > 0; i-- {
		entry := &stored.entries[i]
		entry.shared = sharedStart(stored.entries[i-1].blob, entry.blob)
		entry.blob = entry.blob[entry.shared:]
	}
	return codec.Append(append(room[:0], waitingVersion), &stored)
}

// sharedStart counts the first bytes in which two blobs agree, in whole words.
func sharedStart(a, b []byte) (n int) {
	const word = 8
	for n+word <= min(len(a), len(b)) && [word]byte(a[n:]) == [word]byte(b[n:]) {
		n += word
	}
	return n
}

type storedWaiting struct {
	series  uint64
	entries []waitingEntry
}

// waitingEntry leaves out the first shared bytes of its blob, which are those of the one before.
type waitingEntry struct {
	name, blob []byte
	shared     int
}

func (s *storedWaiting) Fields(c *codec.Codec) {
	codec.Whole(c, &s.series)
	codec.Plain(c, &s.entries, func(c *codec.Codec, entry *waitingEntry) {
		codec.Bytes(c, &entry.name)
		codec.Whole(c, &entry.shared)
		codec.Bytes(c, &entry.blob)
	})
}
