package ledger

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Withheld lists, in order of relay, the nodes that serve and are given no right to write.
type Withheld []Withholding

// Withholding says that every right of a relay's node ends within Left of the entry's proposal, on any clock.
type Withholding struct {
	Relay int
	Left  time.Duration
}

// Of returns what is left of a relay's rights, and whether they are withheld.
func (w Withheld) Of(relay int) (left time.Duration, withheld bool) {
	i := slices.IndexFunc(w, func(one Withholding) bool { return one.Relay == relay })
	if i < 0 {
		return 0, false
	}
	return w[i].Left, true
}

// Has reports whether a relay's rights are withheld.
func (w Withheld) Has(relay int) bool {
	_, withheld := w.Of(relay)
	return withheld
}

// SameRelays reports whether two lists differ only in their times.
func (w Withheld) SameRelays(other Withheld) bool {
	return slices.EqualFunc(w, other, func(a, b Withholding) bool { return a.Relay == b.Relay })
}

func withholdingFields(c *codec.Codec, w *Withholding) {
	codec.Whole(c, &w.Relay)
	codec.Whole(c, &w.Left)
}
