package disk

import (
	"bytes"
	"cmp"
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
	// sorted has the same, in the order of their bytes. Every flush writes them all, so those that start alike share their start.
	sorted []waitingEntry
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
	var stored Waiting
	if err := codec.Decode(blob[1:], &stored); err != nil {
		return Waiting{}, err
	}
	for _, entry := range stored.sorted {
		w.put(string(entry.name), entry.blob)
	}
	if !doubted {
		w.series = stored.series
	}
	return w, nil
}

// encode reuses the room of an earlier encoding.
func (w *Waiting) encode(room []byte) []byte {
	return codec.Append(append(room[:0], waitingVersion), w)
}

// Fields implements codec.Value.
func (w *Waiting) Fields(c *codec.Codec) {
	var last []byte
	codec.Whole(c, &w.series)
	codec.Plain(c, &w.sorted, func(c *codec.Codec, entry *waitingEntry) {
		rest := entry.blob[entry.shared:]
		codec.Bytes(c, &entry.name)
		codec.Whole(c, &entry.shared)
		codec.Bytes(c, &rest)
		c.Require(entry.shared <= len(last))
		if c.Reading() {
			entry.blob = slices.Concat(last[:min(entry.shared, len(last))], rest)
		}
		last = entry.blob
	})
}

// waitingEntry is stored without the first shared bytes of its blob, which are those of the one before.
type waitingEntry struct {
	name, blob []byte
	shared     int
}

func (w *Waiting) put(name string, blob []byte) {
	w.drop(name)
	entry := waitingEntry{name: []byte(name), blob: blob}
	i := w.placeOf(entry)
	w.blobs[name], w.sorted = blob, slices.Insert(w.sorted, i, entry)
	w.share(i)
	w.share(i + 1)
}

func (w *Waiting) drop(name string) {
	blob, has := w.blobs[name]
	if !has {
		return
	}
	i := w.placeOf(waitingEntry{name: []byte(name), blob: blob})
	delete(w.blobs, name)
	w.sorted = slices.Delete(w.sorted, i, i+1)
	w.share(i)
}

func (w *Waiting) placeOf(entry waitingEntry) int {
	i, _ := slices.BinarySearchFunc(w.sorted, entry, func(a, b waitingEntry) int {
		return cmp.Or(bytes.Compare(a.blob, b.blob), bytes.Compare(a.name, b.name))
	})
	return i
}

// share follows a change of the entry before the one at i.
func (w *Waiting) share(i int) {
	switch {
	case i == len(w.sorted):
	case i == 0:
		w.sorted[i].shared = 0
	default:
		w.sorted[i].shared = sharedStart(w.sorted[i-1].blob, w.sorted[i].blob)
	}
}

// sharedStart counts the first bytes in which two blobs agree, in whole words.
func sharedStart(a, b []byte) (n int) {
	const word = 8
	for n+word <= min(len(a), len(b)) && [word]byte(a[n:]) == [word]byte(b[n:]) {
		n += word
	}
	return n
}
