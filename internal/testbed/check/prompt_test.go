package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestAMoveThatWaitsForARefusedTieIsTimedFromTheEndOfItsOperatorsLeave(t *testing.T) {
	tie := node.Site(2)
	isPrompt := func(after time.Duration, attended ...node.ID) bool {
		s := begin(t, withModes, func(p *plan.Plan) {
			p.Sites = append(p.Sites, plan.Site{Index: 2, Name: "tie", Transfer: true, Control: plan.Switched, Bands: []uint16{1000}, Zones: []int{0}})
			z := p.Zones[0]
			z.Sites, z.Relays[0].Others = p.Sites, append(z.Relays[0].Others, definite(200, 0.5))
			z.Modes = append(z.Modes, plan.Mode{Name: "tie", Kind: plan.Restoration, Switch: 2, Moves: []plan.Move{{To: 4}}})
		})
		s.header.Attended = attended
		s.rise(ms).add(history.Record{Kind: history.Change, Node: tie, Status: high}).commit(4, 2).grant(head, 4).wait(ms)
		leave := s.next(4, 2)
		leave.Modes = node.Modes{In: 3, Serves: tie, Away: true}
		s.certify(leave).wait(ms).emit(tie, node.Declined{})
		s.add(history.Record{Kind: history.Ordered, Text: plan.FastTrip}).wait(2 * second)
		s.add(history.Record{Kind: history.Change, Node: tie}).wait(after)
		return s.commit(2, 2).grant(head, 2).commit(3, 3).grant(tail, 3).grant(head, 3).wait(ms).end().P4Parts.Settle.Held
	}
	require.True(t, isPrompt(499*ms, tie))
	require.False(t, isPrompt(501*ms, tie), "it was late after the leave had been given back")
	require.False(t, isPrompt(ms), "a tie with switchgear has no operator to wait for")
}
