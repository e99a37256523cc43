package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// remark gives the leader one that was made at a second, and reports whether its log has it.
func (w *world) remark(did string, second int64) (logged bool) {
	leader := w.members[w.leader]
	leader.due = 0
	_, logged = agent.HearRemark(leader.machine.(*agent.Agent), w.now, node.Operator(0), node.Act{Did: did, Of: "position", To: tie, Deed: node.Deed{At: time.Unix(second, 0)}})
	return logged
}

func TestAReportOfAClosedTieStandsUntilALaterWithdrawal(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	reported := func() bool { return w.view(t).Sites[tie.Index()].Reported }
	groups := w.groups()
	w.play(t, "kill s2")
	require.False(t, w.remark("transfer", 20), "it has yet to be certified")
	w.run(time.Second)
	require.True(t, w.remark("transfer", 20))

	w.members[w.leader].cut = true
	w.run(3 * time.Second)
	w.remark("withdraw", 10)
	require.True(t, reported())
	require.Equal(t, groups, w.groups(), "no relay moves on that word")

	w.remark("withdraw", 30)
	w.remark("transfer", 20)
	require.False(t, reported())

	w.play(t, "heal a0.0 a0.1 a0.2; run 3s")
	w.members[w.leader].cut = true
	w.run(3 * time.Second)
	w.remark("transfer", 25)
	require.False(t, reported(), "the next leader knows of the withdrawal too")
}

func TestANodesOldRemarkDoesNotOutweighItsPosition(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	ask(t, w, &wire.Tell{Number: 3, Status: new(plan.Status), Given: w.now}, func(*wire.Told) bool { return true }, tie)
	w.run(3 * time.Second)
	closing := node.Act{Did: "transfer", Of: "position", To: tie, Deed: node.Deed{At: time.Unix(20, 0)}}
	agent.HearRemark(w.members[w.leader].machine.(*agent.Agent), w.now, tie, closing)
	require.False(t, w.view(t).Sites[tie.Index()].Reported)
}

func TestAReportFromBeforeALostLogIsOutdated(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	w.wipe(w.agents()...)
	_, err := w.beginAt(time.Unix(1000, 0))
	require.NoError(t, err)
	w.day.Latest = time.Unix(3000, 0)
	w.run(time.Second)
	w.remark("transfer", 900)
	require.False(t, w.view(t).Sites[tie.Index()].Reported)
	w.remark("transfer", 2000)
	require.True(t, w.view(t).Sites[tie.Index()].Reported)
}

func TestARemarkDatedInTheFutureOutdatesNone(t *testing.T) {
	w := besideAHandOperatedTie(t, false)
	reported := func() bool { return w.view(t).Sites[tie.Index()].Reported }
	w.day.Latest = time.Unix(3000, 0)
	w.remark("withdraw", 6600)
	w.remark("transfer", 2000)
	require.True(t, reported())
	w.remark("withdraw", 6600)
	require.True(t, reported(), "it may have been made before the report")

	w.remark("withdraw", 2100)
	w.remark("transfer", 6600)
	w.run(time.Second)
	require.True(t, w.remark("transfer", 6600))
	require.True(t, reported())
	w.remark("withdraw", 2200)
	require.False(t, reported())
}
