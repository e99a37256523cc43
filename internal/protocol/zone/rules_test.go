package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// promising is a site that has said that it keeps to level 1 for 10 s.
func promising() *siteState {
	s := &siteState{plan: &plan.Site{Control: plan.Permit, Bands: []uint16{300, 600, plan.FullOutput}}, promised: 10 * time.Second}
	s.report.Cap = 1
	return s
}

func TestAPermitCountsFromWhenItIsSent(t *testing.T) {
	s := promising()
	s.permit = 2
	require.EqualValues(t, 2, connect(&tenure{zone: new(plan.Zone)}, new(ledger.Entry)).sites.cap(0, s))
}

func TestAPromiseCountsOnlyIfItOutlastsANewLease(t *testing.T) {
	l := connect(&tenure{zone: new(plan.Zone)}, new(ledger.Entry))
	l.leases.horizon = 6 * time.Second
	require.EqualValues(t, 1, l.sites.cap(4*time.Second, promising()))
	require.EqualValues(t, 3, l.sites.cap(4*time.Second+1, promising()))
}

func TestAReportCountsOnlyInItsOwnTerm(t *testing.T) {
	for term, counts := range map[uint64]bool{1: false, 2: true} {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.term, l.leases.relays[0].Answered = 2, false
		l.leases.hear(&link.Message{From: node.Relay(0, 0), Newest: true}, &wire.RelayReport{Term: term, Group: 2})
		require.Equal(t, counts, l.leases.relays[0].Answered)
	}
}
