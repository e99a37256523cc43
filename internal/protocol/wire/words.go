package wire

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptWords is how many of each API's words an order keeps.
const keptWords = 32

// Word is one request that gave a standing order, or cancelled it.
type Word struct {
	// Key is the request's, and is the same at every API that its client tries.
	Key uint64 `json:"key"`
	// Said is by the clock of the API From, and only puts that API's own words in order.
	From node.ID `json:"from,omitzero"`
	Said int64   `json:"said"`
	// Ended is set in a cancelling, and in each giving that a cancelling has seen.
	Ended bool `json:"ended"`
}

// Words are those of one order. Copies of them can be joined in any order, so no two APIs need agree on which was
// the later. The list is never written to, so it can be shared.
type Words []Word

// With returns the words together with some more.
func (ws Words) With(more ...Word) (joined Words) {
	if len(more) == 0 || slices.Equal(ws, more) {
		return ws
	}
	all := slices.Concat(ws, more)
	for i := range all {
		all[i].Ended = slices.ContainsFunc(all, func(w Word) bool { return w.Key == all[i].Key && w.Ended })
	}
	slices.SortFunc(all, func(a, b Word) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Said, a.Said), cmp.Compare(a.Key, b.Key))
	})
	all = slices.Compact(all)
	for i, w := range all {
		if i < keptWords || all[i-keptWords].From != w.From {
			joined = append(joined, w)
		}
	}
	return joined
}

// Has reports whether a request is among them.
func (ws Words) Has(key uint64) bool {
	return slices.ContainsFunc(ws, func(w Word) bool { return w.Key == key })
}

// EndWith reports whether a request is among them, and none was said after it.
func (ws Words) EndWith(key uint64) bool {
	i := slices.IndexFunc(ws, func(w Word) bool { return w.Key == key })
	return i >= 0 && !slices.ContainsFunc(ws, func(w Word) bool { return w.Key != key && w.Said > ws[i].Said })
}

// stand reports whether there is a giving that no cancelling has seen, and that some other words lack.
func (ws Words) stand(beyond Words) bool {
	return slices.ContainsFunc(ws, func(w Word) bool { return !w.Ended && !beyond.Has(w.Key) })
}

// Ended returns the words as a cancelling that has seen them all leaves them.
func (ws Words) Ended() Words {
	ended := slices.Clone(ws)
	for i := range ended {
		ended[i].Ended = true
	}
	return ended
}

// CountedWords stand for the repeats of an order that an earlier version only counted.
func CountedWords(repeats uint32, ended bool) (ws Words) {
	for ; repeats > 0 && len(ws) < keptWords; repeats-- {
		ws = append(ws, Word{Key: uint64(repeats), Said: int64(repeats), Ended: ended})
	}
	return ws
}

func word(c *codec.Codec, w *Word) {
	codec.Whole(c, &w.Key)
	codec.Whole(c, &w.From)
	codec.Whole(c, &w.Said)
	codec.Flags(c, &w.Ended)
}
