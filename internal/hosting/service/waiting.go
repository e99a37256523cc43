package service

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// usualWaiting has room for a relay's facts.
const usualWaiting = 384

// waitingFacts is a memory's blob in its process's writer, whose version covers it. The names come
// first, since the writer stores a start that its blobs share only once.
type waitingFacts struct {
	names  [][]byte
	values []uint64
	ticket uint64
	key    keys.Point
}

func (w *waitingFacts) Fields(c *codec.Codec) {
	codec.Plain(c, &w.names, codec.Bytes)
	codec.Plain(c, &w.values, codec.Whole)
	codec.Whole(c, &w.ticket)
	codec.Fixed(c, w.key[:])
	c.Require(len(w.names) == len(w.values))
}

func encodeWaiting(t *ticket, key keys.Point, facts map[node.Fact]uint64) []byte {
	names := slices.AppendSeq(make([]node.Fact, 0, len(facts)), maps.Keys(facts))
	slices.Sort(names)
	w := waitingFacts{names: make([][]byte, len(names)), values: make([]uint64, len(names)), ticket: t.Number, key: key}
	for i, name := range names {
		w.names[i], w.values[i] = []byte(name), facts[name]
	}
	return codec.Append(make([]byte, 0, usualWaiting), &w)
}

// after returns the memory with the facts of a blob that waits. One under another ticket is void.
func (m *storedMemory) after(blob []byte) (storedMemory, error) {
	var w waitingFacts
	later, err := *m, codec.Decode(blob, &w)
	if err != nil || w.ticket != m.Ticket.Number {
		return later, err
	}
	later.Key, later.Facts = w.key, map[node.Fact]uint64{}
	for i, name := range w.names {
		later.Facts[node.Fact(name)] = w.values[i]
	}
	return later, nil
}
