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

func TestOnlyALaterCancellingOfItsOwnersDropsAnOrderThatNoLogHas(t *testing.T) {
	waiting := operator.Known{Note: forBoth, Unsaved: true}
	waiting.Edition, waiting.Author = 2, wire.Author{By: "Ada", At: 10}
	kept := func(owner string, cancelledAt int64, knownBefore bool) bool {
		other, r := forBoth.Cancelling(wire.Author{At: cancelledAt}), operator.Register{}
		other.By = owner
		if knownBefore {
			r = r.Read(ledger.Book{other})
		}
		r[waiting.Edition] = waiting
		return r.Read(ledger.Book{other})[waiting.Edition].Unsaved
	}
	require.False(t, kept("Ada", 11, false))
	require.True(t, kept("Ada", 10, false))
	require.True(t, kept("Bob", 11, false))
	require.True(t, kept("Ada", 11, true))
}
