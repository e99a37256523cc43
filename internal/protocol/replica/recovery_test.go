package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestOnlyEntriesThatTheirLeaderHasFollowedAreFolded(t *testing.T) {
	for want, entries := range map[int][]durable.Entry{
		0: {{Term: 2}, {Term: 2, Data: entry()}, {Term: 3}, {Term: 3, Data: entry()}},
		2: {{Term: 2}, {Term: 2, Data: entry()}, {Term: 2, Data: entry()}, {Term: 3}, {Term: 3, Data: entry()}},
		3: {{Term: 2, Data: entry()}, {Term: 3}, {Term: 3, Data: entry()}, {Term: 3, Data: entry()}},
	} {
		d := &durable.Log{Term: 3, Index: 1, LogTerm: 1, Entries: entries}
		small := d.Compact()
		require.Equal(t, []any{uint64(1 + want), entries[want:]}, []any{small.Index, small.Entries})
		require.Equal(t, []any{d.LastIndex(), d.LastTerm(), d.Head()}, []any{small.LastIndex(), small.LastTerm(), small.Head()})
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
	s, d := newStage(3), &durable.Log{Term: 2, Index: 1, LogTerm: 1}
	for range maxHeld {
		d.Entries = append(d.Entries, durable.Entry{Term: 2, Data: codec.Append(nil, &ledger.Entry{Floors: make([]plan.Group, 40<<10)})})
	}
	s.log = newLog(d, 3)
	s.serve(s.now, s.others[0], new(wire.Recover))
	require.InDelta(t, 75, len(s.flying), 5)
}

func TestOnlyAnswersThatFollowAWitnessCanShowThatALogIsOld(t *testing.T) {
	for _, old := range []bool{false, true} {
		s, witness := newStage(3), node.Relay(0, 0)
		s.ReplaceWitnesses(nil, []node.ID{witness})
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
