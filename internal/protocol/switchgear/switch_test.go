package switchgear

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/requests"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

type deaf struct{ node.Outside }

func (deaf) Emit(node.Event) {}

// fakeSite numbers statuses and wishes as a site's node does.
type fakeSite struct {
	permits         *Permits
	seq, wishNumber uint64
	// saved is the last status that every zone has.
	saved  uint64
	status plan.Status
}

func (f *fakeSite) Seq() uint64                 { return f.seq }
func (f *fakeSite) Saved(int) uint64            { return f.saved }
func (f *fakeSite) WishNumber() uint64          { return f.wishNumber }
func (f *fakeSite) NextWish()                   { f.wishNumber++ }
func (f *fakeSite) RoundTrip(int) time.Duration { return 0 }
func (f *fakeSite) SpokenTo() bool              { return false }

func (f *fakeSite) Set(_ node.Time, status plan.Status) {
	if f.status.Connected && !status.Connected {
		f.NextWish()
	}
	f.status = status
	f.seq++
	f.permits.EndRoll()
}

func remote(planned plan.Site, isolates ...bool) *Switch {
	f := new(fakeSite)
	f.permits = NewPermits(f, len(planned.Zones), isolates)
	return New(0, &node.Config{Outside: deaf{}}, &planned, requests.NewJudge(0), f.permits)
}

// save has every zone save the last status.
func (s *Switch) save() { s.site.(*fakeSite).saved = s.site.Seq() }

var island = plan.Site{Transfer: true, Island: true, Control: plan.Switched, Bands: []uint16{plan.FullOutput}, Zones: []int{0}}

func TestAnOperatorsWordIsNoPermitToCloseAgain(t *testing.T) {
	for _, position := range []plan.Position{plan.Home, plan.Away} {
		s, asks := remote(island), position == plan.Away
		s.tell(0, asks, true)
		require.Equal(t, position, s.Position())
		s.tell(0, asks, false)
		require.Equal(t, plan.Open, s.Position())
	}
}

func TestOnceAPermitHasComeARepeatedRequestChangesNothing(t *testing.T) {
	s := remote(island)
	s.tell(0, true, true)
	s.permits.zones[0].Permits = wire.Permits{Away: true}
	s.Operate(0)
	s.permits.zones[0].Permits = wire.Permits{}
	s.tell(0, true, false)
	require.Equal(t, plan.Away, s.Position())
}

func TestEachWithdrawalNeedsItsOwnLeaveToClose(t *testing.T) {
	for _, isolates := range []bool{false, true} {
		s := remote(island, isolates)
		grant := func(p wire.Permits) plan.Position {
			s.permits.zones[0].Permits = p
			s.save()
			s.Operate(0)
			s.permits.zones[0].Cleared = s.permits.roll.number
			s.Operate(0)
			return s.Position()
		}
		s.tell(0, false, false)
		require.Equal(t, plan.Home, grant(wire.Permits{Home: true}))
		s.tell(0, false, false)
		require.Equal(t, plan.Open, s.Position(), "its permit is from before the order")
		require.Equal(t, plan.Open, grant(wire.Permits{Barred: true}))
	}
}
