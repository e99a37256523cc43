package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the rules of the absence model. Agent 1 is the partner.
var self, partner, third = node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)

func leaving(absent node.ID) *ledger.Entry {
	e := durable.DecodeEntry(entry())
	e.Absent = absent
	return e
}

// absences is a disk of term 3 whose committed state leaves one agent out, and whose next entry, if any, another.
func absences(committed node.ID, next ...node.ID) []byte {
	d := &durable.Log{Term: 3, Index: 3, LogTerm: 2, State: *leaving(committed)}
	for _, absent := range next {
		d.Entries = append(d.Entries, durable.Entry{Term: 2, Data: codec.Append(nil, leaving(absent))})
	}
	return codec.Append(nil, d)
}

func running(state []byte) wire.Recovery { return wire.Recovery{State: state, Recovered: true} }

// answered returns one of three agents that has had one answer from some fellows.
func answered(answer wire.Recovery, fellows ...int) *stage {
	s := newStage(3)
	s.answer(answer, fellows...)
	return s
}

func TestOneAnswerIsEnoughOnlyIfItShowsTheThirdOutForSure(t *testing.T) {
	require.True(t, answered(running(absences(third)), 1).Recovered())
	require.True(t, answered(running(absences(third, third)), 1).Recovered())
	for why, state := range map[string][]byte{
		"nobody is out": absences(0), "it is not committed": absences(0, third), "a return follows": absences(third, 0),
		"the asker is out": absences(self), "the answerer is out": absences(partner),
	} {
		require.False(t, answered(running(state), 1).Recovered(), why)
	}
}

// recoversOn reports whether an agent on some disk recovers from its partner's answer.
func recoversOn(disk []byte, answer wire.Recovery) bool {
	s := newStage(3)
	d, err := durable.Decode(disk)
	must(err)
	s.log = newLog(d, 3)
	s.answer(answer, 1)
	return s.Recovered()
}

func TestAPartnerThatHasNotRecoveredMustAgreeWithTheAskersDisk(t *testing.T) {
	restarted := wire.Recovery{State: absences(third)}
	require.True(t, recoversOn(absences(third), restarted))
	require.False(t, recoversOn(absences(0), restarted))
}

func TestAnAgentsOwnDiskDoesNotShowThatAnotherIsOut(t *testing.T) {
	require.False(t, recoversOn(absences(third), running(absences(0))))
}

func TestAPartnerThatHasPromisedABaseIsNotEnough(t *testing.T) {
	promised := &durable.Log{Term: 1 << 40, Index: 3, LogTerm: 2, State: *leaving(third)}
	require.False(t, answered(running(codec.Append(nil, promised)), 1).Recovered())
}

func TestAZoneWithASurvivorIsNotBegunAgain(t *testing.T) {
	for absent, unbegun := range map[node.ID]bool{self: false, 0: true} {
		s := newStage(3)
		s.Distrust()
		s.answer(running(absences(absent)), 1)
		s.answer(wire.Recovery{State: codec.Append(nil, durable.Blank())}, 2)
		require.False(t, s.Recovered())
		require.Equal(t, unbegun, s.Unbegun())
	}
}

func TestTheVoteOfAnAgentThatIsOutDoesNotCount(t *testing.T) {
	for _, state := range [][]byte{absences(third), absences(0, third), absences(third, 0)} {
		s := answered(running(state), 1, 2)
		s.standWithPartner()
		s.say(2, raftFrom(2, pb.MsgVoteResp, 4, new(pb.Message)))
		require.False(t, s.Leads())
		s.say(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
		require.True(t, s.Leads())
	}
}

func (s *stage) standWithPartner() {
	s.now += time.Second
	s.say(1, nil)
	s.say(1, raftFrom(1, pb.MsgPreVoteResp, 4, new(pb.Message)))
}

// leadingWith returns the leader of term 4 with its first entry in flight.
func leadingWith(state []byte, absent node.ID) *stage {
	s := answered(running(state), 1, 2)
	s.standWithPartner()
	s.say(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
	s.Propose(s.now, leaving(absent), false)
	return s
}

func (s *stage) acknowledges(fellow int) {
	ack := raftFrom(fellow, pb.MsgAppResp, 4, &pb.Message{Index: new(s.log.last())})
	ack.Signatures = &wire.Signatures{Vouchers: make([]link.Voucher, 1)}
	s.say(fellow, ack)
}

func TestBothSurvivorsMustSignAnAbsenceAndAReturn(t *testing.T) {
	for _, s := range []*stage{leadingWith(absences(0), third), leadingWith(absences(third), third), leadingWith(absences(third), 0)} {
		confirmed := s.Confirmed()
		s.acknowledges(2)
		s.say(2, raftFrom(2, pb.MsgVote, 4, new(pb.Message)))
		require.Nil(t, s.Certified())
		require.Equal(t, confirmed, s.Confirmed())
		s.acknowledges(1)
		require.NotNil(t, s.Certified())
	}
}

func TestOnlyOneAgentIsOutAtATime(t *testing.T) {
	s := leadingWith(absences(third), 0)
	s.now += time.Second
	s.say(2, nil)
	s.now += 2 * absentAfter
	s.leaderState.confirmed = s.now
	s.say(2, nil)
	require.True(t, s.presences.longSilent(s.now, partner))
	require.Zero(t, s.Absent(s.now, third))
}

func TestAnAgentThatIsOutDoesNotStand(t *testing.T) {
	s := answered(running(absences(self)), 1, 2)
	s.standWithPartner()
	s.say(1, raftFrom(1, pb.MsgHeartbeat, 3, new(pb.Message)))
	s.say(1, raftFrom(1, pb.MsgTimeoutNow, 3, new(pb.Message)))
	require.Empty(t, s.accepted(pb.MsgVote))
}

func TestAnAgentSignsNothingUntilItKnowsThatItIsBack(t *testing.T) {
	s := answered(running(absences(self)), 1, 2)
	for _, c := range []struct {
		index, termBefore, commit uint64
		signed                    bool
	}{{4, 2, 3, false}, {5, 3, 4, true}} {
		s.say(1, raftFrom(1, pb.MsgApp, 3, &pb.Message{
			Index: new(c.index - 1), LogTerm: &c.termBefore, Commit: &c.commit, Entries: []*pb.Entry{{Index: &c.index, Term: new(uint64(3)), Data: entry()}},
		}))
		require.Equal(t, c.signed, s.acknowledgement(t).signed)
	}
}
