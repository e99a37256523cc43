package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// withholdingFive returns a leader that has committed five entries with its partner alone.
func withholdingFive(t *testing.T) *stage {
	s := leadingWith(absences(0), 0)
	s.acknowledges(1)
	s.acknowledges(2)
	require.NotNil(t, s.Certified())
	s.leaderState.withholding.run, s.heard = run{to: raftID(2), since: s.now}, nil
	for range 5 { // not by Propose, which withholds only while the processes beat
		must(s.raft.Propose(entry()))
		s.Step(s.now)
		s.acknowledges(1)
	}
	require.Equal(t, s.log.last(), s.log.committed)
	require.Equal(t, -1, s.entriesTo(2))
	return s
}

// entriesTo counts the entries in the first message of the log that a fellow has had, or is -1.
func (s *stage) entriesTo(fellow int) int {
	i := slices.IndexFunc(s.heard, func(h heard) bool { return h.GetType() == pb.MsgApp && h.GetTo() == raftID(fellow) })
	if i < 0 {
		return -1
	}
	return len(s.heard[i].GetEntries())
}

func TestAnAgentKeepsUpUntilItFailsToStoreWhatWasWithheld(t *testing.T) {
	s := withholdingFive(t)
	require.True(t, s.KeepsUp(s.now, 2))
	s.leaderState.withholding.send(s.now)
	require.False(t, s.KeepsUp(s.now, 2))
}

func TestAHandoverFirstSendsWhatWasWithheld(t *testing.T) {
	for _, heir := range []node.ID{partner, third} {
		s := withholdingFive(t)
		s.handOver(s.now, heir)
		s.deliver()
		require.Equal(t, 5, s.entriesTo(2))
	}
}

// Slow links to the relays shorten the tick, so that a run can be long before it is old.
func TestTheLogKeepsAWholeRun(t *testing.T) {
	for _, size := range []int{10, longEntry + 1} {
		var w withholding
		for !w.isFull(0) {
			w.add(make([]byte, size), true)
		}
		require.Less(t, w.run.entries, keptEntries)
		require.True(t, size <= longEntry || w.run.entries <= keptLong)
	}
}
