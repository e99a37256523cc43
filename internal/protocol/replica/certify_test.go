package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// proposing returns the leader of term 4, whose disk is stalled on its first entry. One follower has signed that.
func proposing(t *testing.T) *stage {
	s := recovered(t)
	s.campaign(t)
	s.say(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
	s.stalled = true
	s.Propose(s.now, durable.DecodeEntry(entry()), false)
	s.signs(1)
	return s
}

func (s *stage) signs(fellow int) {
	ack := raftFrom(fellow, pb.MsgAppResp, 4, &pb.Message{Index: new(s.log.last())})
	ack.Signatures = &wire.Signatures{Vouchers: make([]link.Voucher, 1)}
	s.say(fellow, ack)
}

func TestALeaderIsNoPartOfTheMajorityUntilItsDiskHasTheEntry(t *testing.T) {
	s := proposing(t)
	require.Nil(t, s.Ahead())
	require.Nil(t, s.Certified())
	s.signs(2)
	proof := s.Certified()
	require.NotNil(t, proof)
	require.False(t, proof.Certificate.SignedBy(0))

	var notice wire.Notice
	proof.Notice(0, &notice)
	require.Len(t, notice.Vouchers, 1)
}

// The signature of the follower's last life still counts, and no disk may have the entry now.
func TestASignerThatHasLostItsDiskIsGivenTheEntryInFlight(t *testing.T) {
	s := proposing(t)
	shown, err := durable.Decode(s.recoveryAnswer(s.others[0]).State)
	require.NoError(t, err)
	require.Equal(t, s.flight.Certificate.Epoch, shown.LastIndex())
}

func TestATermsFirstEpochGoesWithItsEmptyEntry(t *testing.T) {
	s := recovered(t)
	s.campaign(t)
	s.say(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
	s.Propose(s.now, durable.DecodeEntry(entry()), false)
	s.deliver()
	sent := s.accepted(pb.MsgApp)
	require.Len(t, sent, 2)
	for _, m := range sent {
		require.Len(t, m.GetEntries(), 2)
		require.Equal(t, entry(), m.GetEntries()[1].GetData())
	}
}
