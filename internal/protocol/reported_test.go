package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// remark gives the leader one that was made at a second, and reports whether its log has it.
func (w *world) remark(did string, second int64) (logged bool) {
	leader := w.members[w.leader]
	leader.due = 0
	_, logged = agent.HearRemark(leader.machine.(*agent.Agent), w.now, node.Act{Did: did, Of: "position", To: tie, Deed: node.Deed{At: time.Unix(second, 0)}})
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
