package disk

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// fullBook has all the notes that a zone admits and remembers. Texts are as long as they may be, and four APIs have repeated each order.
func fullBook() (book ledger.Book) {
	author := wire.Author{By: strings.Repeat("🔥", 60), Reason: strings.Repeat("🔥", 200)}
	var words wire.Words
	for i := range 200 {
		words = words.With(wire.Word{Key: math.MaxUint64 - uint64(i), From: node.Operator(i % 4), Said: 1 << 41})
	}
	take := func(note wire.Note, outcome wire.Outcome) {
		if outcome == wire.Taken {
			book = book.With(note)
		}
	}
	for i := range 2 * ledger.MostHolds {
		id := fmt.Sprintf("%060d", i)
		hold := wire.Note{Hold: wire.Hold{Subject: wire.OneSite, Index: i}, Author: author, ID: id}
		order := wire.Note{Author: author, ID: id, Words: words, Terms: wire.Terms{Edition: uint64(i + 1), Mode: "fast-trip-head", Zones: wire.SetOf(i%2, 4999)}}
		order.Subject = wire.StandingOrder
		take(book.Place(hold))
		if i < 2*ledger.KeptPast {
			take(book.Lift(hold.Hold, id, author, true))
			order.Lifted, order.Lifter = 1, author
		}
		take(book.Enter(order, 0))
	}
	return book
}

// A slot cannot grow on a full disk. So an agent sets 1.5 MiB aside as it starts, unless the disk is nearly full by then.
func TestEveryStateThatAZoneAdmitsFitsItsSlots(t *testing.T) {
	book, dir := fullBook(), t.TempDir()
	require.Greater(t, len(book), ledger.MostHolds+ledger.KeptPast+ledger.MostOrders)
	state, flight := &ledger.Entry{Notes: book}, &ledger.Entry{Notes: book.StandingOrders()[:ledger.MostOrders]}
	needed := len(spread(Encode(1, codec.Append(codec.Append(nil, state), flight)), 0))

	store, _, err := Open(dir)
	require.NoError(t, err)
	for number := range uint64(2) {
		var file unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(dir, SlotFile(SlotOf(number+1))), &file))
		require.LessOrEqual(t, needed, int(file.Blocks)*512, "the slot must grow")
	}
	require.NoError(t, store.Close())
}
