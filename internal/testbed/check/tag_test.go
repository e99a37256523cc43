package check_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestOnlyANodeThatRestartsMayTakeWLongerToReportATag(t *testing.T) {
	after := func(failure func(*story)) string {
		s := begin(t, func(p *plan.Plan) {
			r := &p.Zones[0].Relays[0]
			r.WriteBound, r.Lease, p.Zones[0].Pairs[0].Ordered = 1070*ms, plan.LongestLease, false
			p.Zones[0].Pairs[0].Compatible[1][0] = nil
		})
		failure(s.fail("tag", head))
		return fmt.Sprint(s.wait(check.Patience + 50*ms).end().Broken())
	}
	require.Contains(t, after(func(s *story) { s.cut(head).wait(second).heal() }), "Untagged")
	require.NotContains(t, after(func(s *story) { s.do(history.Down, head).wait(second).do(history.Start, head) }), "Untagged")
}
