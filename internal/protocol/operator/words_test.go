package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// givenAgain is an order after one more request at an API.
func givenAgain(order wire.Note, api int, key uint64) wire.Note {
	order.Words = order.Words.With(wire.Word{Key: key, From: node.Operator(api), Said: int64(key)})
	return order
}

func TestPartedCentresAgreeWhateverTheOrderOfTheirWords(t *testing.T) {
	east, west := givenAgain(adas(1, 10), 0, 1), givenAgain(adas(1, 10), 1, 2).Cancelling(wire.Author{})
	for _, words := range [][]wire.Note{{east, west}, {west, east}} {
		require.NotEmpty(t, logged(words...).Lasting())
		known := operator.Register{}.Read(logged(words[0]), logged(words[1]))[1]
		require.True(t, known.Orders())
		require.Empty(t, logged(words[0], words[1], known.Cancelling(wire.Author{}), east).Lasting())
	}
}

func TestAGivingThatWasCancelledAtOneAPIIsSpentAtAnother(t *testing.T) {
	require.Empty(t, logged(givenAgain(adas(1, 10), 0, 7).Cancelling(wire.Author{}), givenAgain(adas(1, 11), 1, 7)).Lasting())
}

func TestAnOrderKeepsFewWordsAndNoOldCopyRevivesIt(t *testing.T) {
	first := givenAgain(givenAgain(adas(1, 10), 1, 1), 0, 2)
	last := first
	for key := range uint64(100) {
		last = givenAgain(last, 0, 3+key)
	}
	require.Len(t, last.Words, 33)
	require.Empty(t, logged(last.Cancelling(wire.Author{}), first).Lasting())
}

func TestRepeatsThatAnEarlierVersionCountedKeepTheirMeaning(t *testing.T) {
	stored := func(lifted, repeats byte) (book ledger.Book) {
		head := []byte{1, byte(wire.StandingOrder), 0, 0, 0, 0, 0, 1, lifted, 0, 0, 0}
		require.NoError(t, codec.Decode(append(head, 1, 0, 1, 3, 0, 0, 0, 0, repeats, 0, 0), &book))
		return book
	}
	for _, given := range []byte{0, 1, 2, 100} {
		for _, seen := range []byte{0, 1, 2, 100} {
			require.Equal(t, given <= seen, operator.Register{}.Read(stored(0, given), stored(2, seen))[1].Cancelled())
		}
	}
}

func TestNoClockKeepsAnUnsavedWaiverPastACancellingThatItNeverSaw(t *testing.T) {
	waiver, book := adas(2, 1000), ledger.Book{cancelledAt(11)}
	waiver.Turn = 1
	for seen, r := range map[bool]operator.Register{false: {}, true: operator.Register{}.Read(book)} {
		r[2] = operator.Known{Note: waiver, Unsaved: true}
		require.Equal(t, seen, r.Read(book)[2].Unsaved)
	}
}
