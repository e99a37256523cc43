package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// inPieces gives the first half of a fellow's answer now, and returns what gives the rest.
func (s *stage) inPieces(fellow int, body wire.Recovery) (finish func()) {
	whole, number := codec.AppendMessage(nil, &body), s.pieces.fetching[fellow].number
	half := len(whole) / 2
	s.say(fellow, &wire.Piece{Fetch: number, Bytes: whole[:half]})
	return func() { s.say(fellow, &wire.Piece{Fetch: number, Offset: half, Bytes: whole[half:], Last: true}) }
}

func TestAnAnswerInPiecesIsAsOldAsItsFirstQuestion(t *testing.T) {
	for _, early := range []bool{false, true} {
		s := newStage(5)
		if !early {
			s.now += pastTheWindow
			clear(s.pieces.fetching)
		}
		s.now += time.Second
		s.Step(s.now)
		finish := s.inPieces(3, ofLeader)
		s.now += pastTheWindow
		s.answer(ofFollower, 1, 2)
		finish()
		require.Equal(t, !early, s.Recovered(), "begun while an old campaign could still be won: %t", early)
	}
}

func TestANewBootVoidsAnAnswerThatIsHalfFetched(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newStage(3)
		s.now += time.Second
		s.Step(s.now)
		finish := s.inPieces(1, ofFollower)
		if restarts {
			s.restart(2)
		}
		s.answer(ofFollower, 2)
		finish()
		require.Equal(t, !restarts, s.Recovered())
	}
}
