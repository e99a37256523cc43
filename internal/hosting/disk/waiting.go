package disk

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

const waitingVersion = 2

// Waiting is what the writer of an earlier release left when it was killed. Nothing writes it any more.
type Waiting struct {
	// series names an unbroken run of writes, and 0 is no series.
	series uint64
	blobs  map[string][]byte
}

// ReadWaiting looks into such a writer's folder, which it neither locks nor changes. What may be old has no series.
func ReadWaiting(dir string) (Waiting, error) {
	found, err := readSlots(dir)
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
	if err := codec.Decode(blob[1:], &w); err != nil {
		return Waiting{}, err
	}
	if doubted {
		w.series = 0
	}
	return w, nil
}

// Fields implements codec.Value, for reading. A blob is stored without the first bytes that it shares with the one before.
func (w *Waiting) Fields(c *codec.Codec) {
	var (
		last  []byte
		names [][]byte
	)
	codec.Whole(c, &w.series)
	codec.Plain(c, &names, func(c *codec.Codec, name *[]byte) {
		var (
			shared int
			rest   []byte
		)
		codec.Bytes(c, name)
		codec.Whole(c, &shared)
		codec.Bytes(c, &rest)
		c.Require(shared <= len(last))
		last = slices.Concat(last[:min(shared, len(last))], rest)
		w.blobs[string(*name)] = last
	})
}
