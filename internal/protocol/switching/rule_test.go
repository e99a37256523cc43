package switching_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the leader's rules of the switching model. planted/rules_test.go takes each out in turn.

const (
	backup, primary = 0, 1
	second          = time.Second
	stagger         = second
)

// pair is what a leader knows of a backup and its primary, which have three groups each. The backup
// must be on the primary's group or higher, except that group 2 trails the default while the site is
// off. The primary's group 1 is valid only up to level 1.
type pair struct {
	*switching.Zone
	plan *plan.Zone
	now  node.Time
}

func elect() *pair {
	never, whileOff := plan.Conditions{{Bound: plan.Never}}, plan.Conditions{{AtMost: 0}}
	zone := &plan.Zone{
		Sites:  []plan.Site{{Control: plan.Permit, Bands: []uint16{500, plan.FullOutput}}},
		Bounds: []plan.Bound{{Terms: []plan.Term{{Amps: []int32{1, 2}}}}},
		Relays: []plan.Relay{
			{Ladder: make([]protection.Settings, 3), Valid: make([]plan.Conditions, 3), Lease: 3 * second, Stagger: stagger},
			{Ladder: make([]protection.Settings, 3), Valid: []plan.Conditions{{{AtMost: 1}}, nil, nil}, Lease: 4 * second, Stagger: stagger},
		},
		Pairs: []plan.Pair{{
			Primary: primary, Backup: backup, Ordered: true,
			Compatible: [][]plan.Conditions{{nil, nil, nil}, {never, nil, nil}, {never, whileOff, nil}},
		}},
	}
	return &pair{switching.New(time.Hour, zone), zone, time.Hour}
}

// hear takes in a report that was sent some time ago, with so much of its lease left.
func (p *pair) hear(r int, group plan.Group, left, ago time.Duration) *pair {
	p.Answered(r, &wire.RelayReport{Group: group, Assured: left, Remaining: left}, &link.Message{SentAfter: p.now - ago, Arrived: p.now})
	return p
}

func (p *pair) on(r int, group plan.Group, left time.Duration) *pair {
	return p.hear(r, group, left, 0)
}

func (p *pair) wait(d time.Duration) *pair { p.now += d; return p }

func (p *pair) table(level plan.Level) *plan.Table {
	t := p.plan.NewTable()
	t.Evaluate(plan.Envelope{level})
	return t
}

// may reports whether a relay may be granted a group, with the site at level 1.
func (p *pair) may(r int, group plan.Group) bool {
	_, ok := p.MayGrant(p.now, p.table(1), r, group)
	return ok
}

// lease is the longest that such a grant may run.
func (p *pair) lease(t *testing.T, r int, group plan.Group) time.Duration {
	limit, ok := p.MayGrant(p.now, p.table(1), r, group)
	require.True(t, ok)
	return limit - p.now
}

func TestOnlyAValidGroupIsGranted(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 3, 0)
	require.True(t, p.may(primary, 1))
	_, ok := p.MayGrant(p.now, p.table(2), primary, 1)
	require.False(t, ok)
}

func TestABackupSpeedsUpAfterItsPrimary(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 2, 4*second)
	require.False(t, p.may(backup, 1))
	require.True(t, p.may(backup, 2))
}

func TestAPrimarySlowsDownAfterItsBackup(t *testing.T) {
	p := elect().on(backup, 1, 2*second).on(primary, 1, 4*second)
	require.False(t, p.may(primary, 2))
	require.True(t, p.on(backup, 2, 2*second).may(primary, 2))
}

func TestABackupsLeaseEndsAStaggerBeforeItsPrimarys(t *testing.T) {
	lease := elect().on(backup, 3, 0).on(primary, 1, 4*second).lease(t, backup, 1)
	require.LessOrEqual(t, lease, 4*second-stagger)
	require.Greater(t, lease, 2*second)
}

func TestABackupCarriesNoLongLeaseToAFastGroup(t *testing.T) {
	require.False(t, elect().on(backup, 3, 3*second).on(primary, 1, 3*second).may(backup, 1))
	require.True(t, elect().on(backup, 3, second).on(primary, 1, 3*second).may(backup, 1))
}

func TestASilentBackupHasFallenBackOnlyAfterItsStagger(t *testing.T) {
	p := elect().on(backup, 1, second).on(primary, 1, 4*second)
	require.False(t, p.wait(second+stagger).may(primary, 3))
	require.True(t, p.wait(second/2).may(primary, 3))
}

func TestAMoveThatIsOnlyNoFasterExtendsNoLease(t *testing.T) {
	require.Negative(t, elect().on(backup, 1, 2*second).on(primary, 1, second).lease(t, backup, 2))
}

func TestAnUnansweredGrantMayHaveTakenEffect(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 1, 4*second)
	require.True(t, p.may(primary, 3))
	p.Granted(p.now, backup, 1, 1, p.now+2*second)
	require.False(t, p.may(primary, 3))
}

func TestAReportHidesNoGrantThatItDoesNotAnswer(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 1, 4*second)
	p.Granted(p.now, backup, 1, 1, p.now+2*second)
	require.False(t, p.on(backup, 3, 0).may(primary, 3))
}

func TestAPrimarysLeaseCountsFromWhenItsReportWasSent(t *testing.T) {
	lease := elect().on(backup, 3, 0).hear(primary, 1, 4*second, 2*second).lease(t, backup, 1)
	require.LessOrEqual(t, lease, 2*second-stagger)
}

func TestARestartedRelayMayHaveALongerLeaseThanWasKnown(t *testing.T) {
	p := elect().on(backup, 3, second).on(primary, 1, 3*second)
	p.Restarted(backup)
	require.False(t, p.on(backup, 3, 3*second).may(backup, 1))
}

func TestANewLeaderTakesAnUnheardRelayToBeOnAnyGroup(t *testing.T) {
	require.False(t, elect().on(primary, 1, 4*second).may(primary, 2))
}

func TestANewLeaderWaitsOutTheLeasesOfTheLast(t *testing.T) {
	p := elect().on(primary, 1, 4*second)
	require.False(t, p.wait(3*second+stagger).may(primary, 2))
	require.True(t, p.wait(second/2).may(primary, 2))
}

// A move to a faster group is tested against every waiting wish too, so other sites' changes cannot starve a rise. A feeder's
// branches move in parallel.
func TestAPermitWaitsForValidGroups(t *testing.T) {
	p := elect().on(backup, 3, 0).on(primary, 1, 4*second)
	require.False(t, p.MayPermit(p.now, p.table(2)))
	require.True(t, p.on(primary, 2, 4*second).MayPermit(p.now, p.table(2)))
}

func TestAPermitWaitsForTheLeasesThatItPutsInOrder(t *testing.T) {
	p := elect().on(backup, 2, 3*second).on(primary, 2, 2*second)
	require.True(t, p.MayPermit(p.now, p.table(0)))
	require.False(t, p.MayPermit(p.now, p.table(1)))
	require.True(t, p.wait(second).on(primary, 2, 4*second).MayPermit(p.now, p.table(1)))
}
