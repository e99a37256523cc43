package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the rules of the recovery model. planted/rules_test.go takes each rule out in turn.

// stage is agent 0 among fellows that say whatever a test tells them to.
type stage struct {
	*Replica
	now     node.Time
	own     *link.Link
	fellows []*link.Link
	boots   uint64
	// flying are the datagrams on their way, and heard the Raft messages that fellows have had.
	flying []flying
	heard  []heard
	// writing is set during a write, which ends at once unless the disk is stalled.
	writing, stalled bool
}

type flying struct {
	to    int
	bytes []byte
}

type heard struct {
	*pb.Message
	signed bool
}

type anyKeys struct{}

func (anyKeys) Shared(node.ID) ([32]byte, bool)             { return [32]byte{}, true }
func (anyKeys) Sign([]byte) node.Signature                  { return node.Signature{} }
func (anyKeys) Verify(node.ID, []byte, node.Signature) bool { return true }

func (s *stage) Emit(node.Event) {}
func (s *stage) Write([]byte)    { s.writing = true }
func (s *stage) Send(to node.ID, b []byte) {
	if to.Role() == node.RoleAgent {
		s.flying = append(s.flying, flying{to.Index(), bytes.Clone(b)})
	}
}

func (s *stage) config(agent int) node.Config {
	s.boots++
	return node.Config{ID: node.Agent(0, agent), Boot: s.boots, Keys: anyKeys{}, Outside: s}
}

// state is a disk in some term, whose log has so many entries of term 2.
func state(term uint64, entries int) []byte {
	d := &durable.Log{Term: term, Index: 1, LogTerm: 1}
	for range entries {
		d.Entries = append(d.Entries, durable.Entry{Term: 2, Data: entry()})
	}
	return codec.Append(nil, d)
}

func entry() []byte {
	return codec.Append(nil, &ledger.Entry{Groups: []plan.Group{1}, Floors: []plan.Group{0}})
}

// newStage starts agent 0 on a disk that has been rolled back to one entry of term 2.
func newStage(agents int) *stage {
	s := &stage{now: time.Second, fellows: make([]*link.Link, agents)}
	cfg := s.config(0)
	s.own = link.New(cfg)
	var err error
	s.Replica, err = Open(s.now, cfg, s.own, nil, agents, s, state(2, 1))
	must(err)
	for i := 1; i < agents; i++ {
		s.restart(i)
	}
	return s
}

func (s *stage) restart(fellow int) {
	s.now += time.Millisecond
	s.fellows[fellow] = link.New(s.config(fellow))
	s.say(fellow, nil)
}

// deliver carries datagrams and finishes writes until there are none.
func (s *stage) deliver() {
	for len(s.flying) > 0 || s.writing && !s.stalled {
		if len(s.flying) == 0 {
			s.writing = false
			s.Written(s.now, nil)
			continue
		}
		d := s.flying[0]
		if s.flying = s.flying[1:]; d.to == 0 {
			if m, ok := s.own.Open(s.now, d.bytes); ok {
				s.Receive(s.now, &m, wire.Read(&m))
				s.Step(s.now)
			}
		} else if s.fellows[d.to] != nil {
			m, _ := s.fellows[d.to].Open(s.now, d.bytes)
			if body, ok := wire.Read(&m).(*wire.Raft); ok {
				h := heard{new(pb.Message), body.Signatures != nil}
				must(proto.Unmarshal(body.Message, h.Message))
				s.heard = append(s.heard, h)
			}
		}
	}
}

// delay returns a fellow's message, sent now, for the test to deliver when it likes.
func (s *stage) delay(fellow int, v codec.Value) (deliver func()) {
	s.fellows[fellow].Send(s.now, node.Agent(0, 0), v)
	held := s.flying
	s.flying = nil
	return func() {
		s.flying = held
		s.deliver()
	}
}

// say delivers a fellow's message a moment after it has heard from agent 0.
func (s *stage) say(fellow int, v codec.Value) {
	s.now += time.Millisecond
	s.own.Send(s.now, node.Agent(0, fellow), nil)
	s.deliver()
	s.delay(fellow, v)()
}

func (s *stage) answer(body wire.Recovery, fellows ...int) {
	for _, fellow := range fellows {
		s.say(fellow, &body)
	}
}

func raftFrom(fellow int, kind pb.MessageType, term uint64, m *pb.Message) *wire.Raft {
	m.Type, m.From, m.To, m.Term = &kind, new(raftID(fellow)), new(raftID(0)), &term
	encoded, err := proto.Marshal(m)
	must(err)
	return &wire.Raft{Term: term, Message: encoded}
}

// accepted returns, and forgets, the messages of a kind that agent 0 has sent and that are no refusals.
func (s *stage) accepted(kind pb.MessageType) (all []heard) {
	for _, h := range s.heard {
		if h.GetType() == kind && !h.GetReject() {
			all = append(all, h)
		}
	}
	s.heard = nil
	return all
}

// votes reports whether agent 0 votes for a candidate whose log has so many entries.
func (s *stage) votes(term uint64, entries int) bool {
	s.say(1, raftFrom(1, pb.MsgVote, term, &pb.Message{Index: new(uint64(1 + entries)), LogTerm: new(uint64(2))}))
	return len(s.accepted(pb.MsgVoteResp)) > 0
}

var (
	forgetful  = wire.Recovery{State: state(2, 1)}
	ofFollower = wire.Recovery{State: state(3, 2), Recovered: true}
	ofLeader   = wire.Recovery{State: state(3, 2), Recovered: true, Leads: true}
)

// recovered returns one of three agents that has recovered term 3 and two entries.
func recovered(t *testing.T) *stage {
	s := newStage(3)
	s.answer(ofFollower, 1, 2)
	require.True(t, s.Recovered())
	return s
}

func TestAnAgentVotesOnlyOnceItHasRecovered(t *testing.T) {
	s := newStage(3)
	require.False(t, s.votes(4, 2))
	s.answer(ofFollower, 1, 2)
	require.True(t, s.votes(5, 2))
}

func TestRecoveryWaitsForTheLastOfTheOthers(t *testing.T) {
	s := newStage(5)
	s.answer(forgetful, 1, 2, 3)
	require.False(t, s.Recovered())
	s.answer(ofFollower, 4)
	require.True(t, s.Recovered())
}

func TestANewBootVoidsEveryEarlierAnswer(t *testing.T) {
	s := newStage(3)
	s.answer(ofFollower, 1)
	late := s.delay(1, &ofFollower)
	s.restart(2)
	s.answer(forgetful, 2)
	require.False(t, s.Recovered(), "on an answer that had arrived")
	late()
	require.False(t, s.Recovered(), "on an answer that was on its way")
	s.answer(ofFollower, 1)
	require.True(t, s.Recovered())
}

// majorityOfFive has three fellows answer after a wait, the last as given.
func majorityOfFive(wait time.Duration, third, last wire.Recovery) bool {
	s := newStage(5)
	s.now += wait
	s.answer(ofFollower, 1)
	s.answer(third, 2)
	s.answer(last, 3)
	return s.Recovered()
}

const pastTheWindow = 2 * campaignWindow

func TestOnlyRecoveredAgentsMakeAMajority(t *testing.T) {
	require.True(t, majorityOfFive(pastTheWindow, ofFollower, ofLeader))
	require.False(t, majorityOfFive(pastTheWindow, forgetful, ofLeader))
}

func TestAMajorityMustHaveTheLeaderOfItsHighestTerm(t *testing.T) {
	require.False(t, majorityOfFive(pastTheWindow, ofFollower, ofFollower))
	require.False(t, majorityOfFive(pastTheWindow, wire.Recovery{State: state(4, 2), Recovered: true}, ofLeader))
}

func TestAMajorityMustAnswerAfterOldCampaignsHaveRunOut(t *testing.T) {
	require.False(t, majorityOfFive(campaignWindow-time.Second, ofFollower, ofLeader))
}

func TestRecoveryAdoptsTheLongestLog(t *testing.T) {
	require.False(t, recovered(t).votes(4, 1))
	require.True(t, recovered(t).votes(4, 2))
}

func TestRecoveryAdoptsTheHighestTerm(t *testing.T) {
	s := newStage(3)
	s.answer(ofFollower, 1)
	s.answer(wire.Recovery{State: state(7, 1)}, 2)
	require.False(t, s.votes(6, 2))
	require.True(t, s.votes(8, 2))
}

func TestAnAgentDoesNotVoteInTheTermThatItRecovers(t *testing.T) {
	require.False(t, recovered(t).votes(3, 2))
}

// campaign has agent 0 ask for votes in term 4.
func (s *stage) campaign(t *testing.T) {
	s.now += time.Second
	s.say(2, nil)
	s.say(2, raftFrom(2, pb.MsgPreVoteResp, 4, new(pb.Message)))
	require.NotEmpty(t, s.accepted(pb.MsgVote))
}

func TestAVoteFromBeforeTheCampaignDoesNotCount(t *testing.T) {
	s, vote := recovered(t), raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message))
	forTheLastLife := s.delay(1, vote)
	s.campaign(t)
	forTheLastLife()
	require.False(t, s.Leads())
	s.say(1, vote)
	require.True(t, s.Leads())
}

func TestAVoteFromAfterTheWindowDoesNotCount(t *testing.T) {
	s := recovered(t)
	s.campaign(t)
	late := s.delay(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
	s.now += pastTheWindow
	late()
	require.False(t, s.Leads())
}

func TestAVoteThatHasGrownOldIsAskedForAgain(t *testing.T) {
	s := newStage(5)
	s.answer(ofFollower, 1, 2, 3, 4)
	grant := func(fellow int, kind pb.MessageType) { s.say(fellow, raftFrom(fellow, kind, 4, new(pb.Message))) }
	s.now += time.Second
	s.say(2, nil)
	s.stalled = true
	for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		grant(1, kind)
		grant(2, kind)
	}
	require.Len(t, s.accepted(pb.MsgVote), 4)
	s.now, s.stalled = s.now+pastTheWindow, false
	s.deliver()
	require.False(t, s.Leads())
	require.Len(t, s.accepted(pb.MsgVote), 2)
	grant(1, pb.MsgVoteResp)
	require.False(t, s.Leads(), "on one recent vote")
	grant(2, pb.MsgVoteResp)
	require.True(t, s.Leads())
}

// appending returns an agent whose disk is stalled on an entry from the leader of term 3.
func appending(t *testing.T) *stage {
	s := recovered(t)
	s.stalled = true
	s.say(1, raftFrom(1, pb.MsgApp, 3, &pb.Message{
		Index: new(uint64(3)), LogTerm: new(uint64(2)), Entries: []*pb.Entry{{Index: new(uint64(4)), Term: new(uint64(3)), Data: entry()}},
	}))
	return s
}

func (s *stage) acknowledgement(t *testing.T) heard {
	s.stalled = false
	s.deliver()
	all := s.accepted(pb.MsgAppResp)
	require.Len(t, all, 1)
	return all[0]
}

func TestAnEntryIsSignedOnlyOnceItIsOnDisk(t *testing.T) {
	s := appending(t)
	require.Empty(t, s.accepted(pb.MsgAppResp))
	require.True(t, s.acknowledgement(t).signed)
}

func TestAnEntryIsSignedOnlyInItsOwnTerm(t *testing.T) {
	s := appending(t)
	s.say(2, raftFrom(2, pb.MsgHeartbeat, 4, new(pb.Message)))
	require.False(t, s.acknowledgement(t).signed)
}

// numberedKeys sign with their generation, and accept no other.
type numberedKeys struct {
	anyKeys
	generation uint64
}

func (k *numberedKeys) Generation() uint64                                { return k.generation }
func (*numberedKeys) AlsoShared(node.ID) ([32]byte, bool)                 { return [32]byte{}, false }
func (k *numberedKeys) Sign([]byte) node.Signature                        { return node.Signature{byte(k.generation)} }
func (k *numberedKeys) Verify(_ node.ID, _ []byte, s node.Signature) bool { return s == k.Sign(nil) }

func TestAnEntryIsSignedAgainUnderANewKey(t *testing.T) {
	s, keys := appending(t), new(numberedKeys)
	s.cfg.Keys = keys
	s.acknowledgement(t)
	keys.generation++
	require.Equal(t, keys.Sign(nil), s.sign(s.now, 4, 3).Signature)
}

func TestAnAcknowledgementUnderARetiredKeyDoesNotCount(t *testing.T) {
	s, keys := recovered(t), &numberedKeys{generation: 1}
	s.cfg.Keys = keys
	s.campaign(t)
	s.say(1, raftFrom(1, pb.MsgVoteResp, 4, new(pb.Message)))
	s.Propose(s.now, durable.DecodeEntry(entry()), false)
	for _, key := range []byte{0, 1} {
		ack := raftFrom(1, pb.MsgAppResp, 4, &pb.Message{Index: new(s.log.last())})
		ack.Signatures = &wire.Signatures{Signature: node.Signature{key}, Vouchers: make([]link.Voucher, 1)}
		s.say(1, ack)
		require.Equal(t, key == 1, s.raft.Status().Progress[raftID(1)].Match == s.log.last())
	}
	require.NotNil(t, s.Certified())
}
