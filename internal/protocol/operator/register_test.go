package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var forBoth = wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, Placed: 1, Terms: wire.Terms{Edition: 1, Zones: wire.SetOf(0, 1), Until: 5000}}

// owedToSecond reports whether a node that has just started, and has read two books, sends the second's zone anything.
func owedToSecond(first, second ledger.Book) bool {
	return operator.Register{}.Read(first, second)[forBoth.Edition].OwedTo(1, second)
}

func TestAnyNodePassesOnWhatALogHas(t *testing.T) {
	stands, cancelled := ledger.Book{forBoth}, ledger.Book{forBoth.Cancelling(wire.Author{})}
	require.True(t, owedToSecond(stands, nil))
	require.True(t, owedToSecond(cancelled, stands))
	require.False(t, owedToSecond(stands, stands))
	require.False(t, owedToSecond(stands, cancelled))
	require.False(t, owedToSecond(cancelled, nil))
}

func TestATimedEndIsNotPassedOn(t *testing.T) {
	ended := forBoth
	ended.Lifted, ended.Lapsed = 2, true
	require.False(t, owedToSecond(ledger.Book{ended}, ledger.Book{forBoth}))
	require.False(t, owedToSecond(ledger.Book{ended}, nil))
}

func TestAnOrderThatAHeldZoneKeepsForWeeksConcernsNoOther(t *testing.T) {
	var later ledger.Book
	for day := range uint64(100) {
		note, _ := later.Enter(wire.Note{Terms: wire.Terms{Edition: 2 + day}}.Cancelling(wire.Author{At: int64(day) * 86400}), 1)
		later = later.With(note)
	}
	require.Len(t, later, 16)
	require.False(t, operator.Register{}.Read(ledger.Book{forBoth}, later)[forBoth.Edition].Concerns(1, later))
}

// adas is an edition of Ada's order for both zones, given at a time.
func adas(edition uint64, said int64) wire.Note {
	order := forBoth
	order.Edition, order.ID, order.By, order.Said = edition, "x", "Ada", said
	return order
}

func cancelledAt(said int64) wire.Note { return adas(1, said).Cancelling(wire.Author{}) }

// logged is the book of a zone that is sent some words in turn.
func logged(words ...wire.Note) (book ledger.Book) {
	for _, word := range words {
		if note, outcome := book.Enter(word, 0); outcome == wire.Taken {
			book = book.With(note)
		}
	}
	return book
}

func TestOnlyALaterCancellingOfItsOwnersDropsAnOrderThatNoLogHas(t *testing.T) {
	kept := func(owner string, at int64, knownBefore bool) bool {
		other, r := cancelledAt(at), operator.Register{}
		other.By = owner
		if knownBefore {
			r = r.Read(ledger.Book{other})
		}
		r[2] = operator.Known{Note: adas(2, r.Said("x", 10)), Unsaved: true}
		return r.Read(ledger.Book{other})[2].Unsaved
	}
	require.False(t, kept("Ada", 11, false))
	require.True(t, kept("Ada", 10, false))
	require.True(t, kept("Bob", 11, false))
	require.True(t, kept("Ada", 11, true))
}

func TestACancellingKeepsOutWhatWasGivenBeforeIt(t *testing.T) {
	repeat := adas(1, 10)
	repeat.Words = wire.Words{{Key: 3}}
	require.Empty(t, logged(cancelledAt(11), adas(2, 10), repeat).Lasting())
	require.NotEmpty(t, logged(cancelledAt(9), adas(2, 10)).Lasting())
	require.NotEmpty(t, logged(cancelledAt(9), repeat).Lasting())
}

func TestARepeatedCancellingKeepsOutWhatWasGivenMeanwhile(t *testing.T) {
	require.Empty(t, logged(cancelledAt(9), cancelledAt(11), adas(2, 10)).Lasting())
}

func TestACancellingIsNotConfirmedBesideAnotherEdition(t *testing.T) {
	cancelling := cancelledAt(11)
	require.True(t, logged(adas(2, 10), cancelling).Outlasts([]wire.Note{cancelling}))
	require.False(t, logged(adas(1, 10)).Outlasts([]wire.Note{cancelling}))
}

func TestAKeptOrderThatItsWholeListOverrulesIsCancelled(t *testing.T) {
	listed, keeper := logged(cancelledAt(11)), logged(adas(2, 10))
	known := operator.Register{}.Read(listed, listed, keeper)[2]
	require.True(t, known.Cancelled() && known.OwedTo(2, keeper))
	require.False(t, operator.Register{}.Read(listed, nil, keeper)[2].Cancelled(), "the zone that is unheard may follow it")
}

func TestNoClockEndsAnOrderThatAFeederFollows(t *testing.T) {
	follower, other := logged(adas(2, 10)), logged(cancelledAt(11))
	known := operator.Register{}.Read(follower, other)[2]
	require.True(t, known.Orders() && known.OwedTo(1, other))
}

func TestAnOrderDoesNotReturnPastACancellingThatMissedNoneOfItsOwnList(t *testing.T) {
	cancelling := cancelledAt(11)
	cancelling.Zones = wire.SetOf(1)
	follower, other := logged(adas(2, 10)), logged(cancelling)
	known := operator.Register{}.Read(follower, other)[2]
	require.True(t, known.Orders())
	require.False(t, known.OwedTo(1, other))
}

func TestABookIsNewsOnlyIfItSaysMoreThanTheOthers(t *testing.T) {
	given, cancelled, lapsed := logged(adas(1, 10)), logged(adas(1, 10), cancelledAt(20)), logged(adas(1, 10))
	lapsed[0].Lifted, lapsed[0].Lapsed = 2, true
	known := operator.Register{}.Read(given)
	require.False(t, known.Lacks(given))
	for news, book := range map[string]ledger.Book{"a cancelling": cancelled, "an end": lapsed, "another order": logged(adas(2, 10))} {
		require.True(t, known.Lacks(book), news)
	}
	require.False(t, known.Read(given, cancelled).Lacks(given), "that zone only lags")
	require.True(t, operator.Register{1: {Note: given[0], Unsaved: true}}.Lacks(given), "it is saved now")
}
