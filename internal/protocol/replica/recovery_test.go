package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestOnlyEntriesThatTheirLeaderHasFollowedAreFolded(t *testing.T) {
	for want, entries := range map[int][]storedEntry{
		0: {{2, nil}, {2, entry()}, {3, nil}, {3, entry()}},
		2: {{2, nil}, {2, entry()}, {2, entry()}, {3, nil}, {3, entry()}},
		3: {{2, entry()}, {3, nil}, {3, entry()}, {3, entry()}},
	} {
		d := &durable{term: 3, index: 1, logTerm: 1, entries: entries}
		small := d.compact()
		require.Equal(t, []any{uint64(1 + want), entries[want:]}, []any{small.index, small.entries})
		require.Equal(t, []any{d.lastIndex(), d.lastTerm(), d.head()}, []any{small.lastIndex(), small.lastTerm(), small.head()})
	}
}

func TestRecoveryAsksAgainSoonAfterAnswersThatWaitedOutAPause(t *testing.T) {
	s := newStage(3)
	for range 5 {
		s.own.Send(s.now, s.others[0], nil)
		s.deliver()
		answer := s.delay(1, nil)
		s.now += 45 * time.Second
		answer()
	}
	require.Greater(t, s.own.RoundTrip(s.others[0]), 40*time.Second)
	require.LessOrEqual(t, s.Step(s.now)-s.now, time.Second)
}

// A failing disk of 253d071 could gather such a log, since each order's entry had every note.
func TestALogOfManyLargeEntriesIsSentInAFewDatagrams(t *testing.T) {
	s, d := newStage(3), &durable{term: 2, index: 1, logTerm: 1}
	for range maxHeld {
		d.entries = append(d.entries, storedEntry{2, codec.Append(nil, &ledger.Entry{Floors: make([]plan.Group, 40<<10)})})
	}
	s.log = newLog(d, 3)
	s.serve(s.now, s.others[0], new(wire.Recover))
	require.InDelta(t, 75, len(s.flying), 5)
}

func TestOnlyAnswersThatFollowAWitnessCanShowThatALogIsOld(t *testing.T) {
	for _, old := range []bool{false, true} {
		s, witness := newStage(3), node.Relay(0, 0)
		s.AddWitnesses(witness)
		s.answer(forgetful, 1, 2)
		late := s.delay(1, &forgetful)
		s.answer(ofFollower, 1)
		s.now += time.Millisecond
		s.HearWitness(s.now, witness, &wire.Recovery{Progress: node.Progress{Term: 2, Epoch: 3}})
		late()
		require.Zero(t, s.oldestBase, "a late answer makes it give the log up")
		s.answer(map[bool]wire.Recovery{false: ofFollower, true: forgetful}[old], 1, 2)
		require.Equal(t, old, s.oldestBase > 0)
	}
}
