package emulate_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

var solar = plan.Site{Control: plan.Permit, Bands: []uint16{250, 500, 750, 1000}, Zones: []int{0}}

type siteBench struct {
	*leader
	*emulate.Inverter
	device  gateway.Device
	report  wire.SiteReport
	dropped atomic.Bool
}

// newSiteBench returns a site that has promised to keep to the band of its output. Every
// report of a promise is checked against the inverter's true limit.
func newSiteBench(t *testing.T, plain bool, output int16) *siteBench {
	t.Parallel()
	b := &siteBench{leader: newLeader(t, node.Site(0))}
	b.Inverter = emulate.NewInverter(emulate.InverterSpec{Plain: plain, Changed: func(s emulate.InverterState) {
		if s.Limit < 0 {
			b.dropped.Store(true)
		}
	}})
	b.sun(output)
	b.device = b.Device(listen(t, b.ServeModbus).Address())
	b.device.SwitchMS, b.device.TimeoutMS = 400, 5000
	b.Slow(300 * time.Millisecond)
	b.hear = func(v codec.Value) {
		report, ok := v.(*wire.SiteReport)
		if ok {
			b.report = *report
		}
		if ok && report.Remaining > 0 {
			require.LessOrEqual(t, b.State().Limit, append([]int16{-1}, 250, 500, 750, 1000)[report.Cap], "cap %d is not in force", report.Cap)
		}
	}
	b.boot()
	b.meet()
	b.send(&wire.SiteGrant{Term: 1, Renew: true, Stamp: host.Now(), Ask: true, Certificate: b.certify(1)})
	b.until("it promises", func() bool { return b.report.Remaining > 0 })
	return b
}

func (b *siteBench) boot() {
	b.start(func(h gateway.Host, cfg node.Config) (runner, error) {
		return gateway.NewSite(h, cfg, site.Spec{Site: solar, Agents: []int{3}}, b.device)
	})
}

func (b *siteBench) sun(output int16) { b.Offer(plan.Status{Connected: true, Output: output}) }

func (b *siteBench) permit(wish plan.Level) {
	b.until("it wishes", func() bool { return b.report.Wish == wish })
	require.Less(b.t, b.report.Cap, wish)
	b.send(&wire.SiteGrant{Term: 1, WishNumber: b.report.WishNumber, Permit: wish, Ask: true})
	b.until("it takes the permit", func() bool { return b.report.Cap == wish })
}

func (b *siteBench) gives(output int16) {
	b.until("the output is reached", func() bool { return b.State().Output.Output == output })
}

func TestAFallIsInForceBeforeItIsReported(t *testing.T) {
	b := newSiteBench(t, false, 700)
	b.sun(100)
	b.until("it falls", func() bool { return b.report.Cap == 1 })
	b.Offer(plan.Status{})
	b.until("it leaves", func() bool { return b.report.Cap == 0 })
	b.sun(900)
	b.until("it wishes", func() bool { return b.report.Wish == 4 })
	require.False(t, b.State().Output.Connected)
	b.permit(4)
	b.gives(900)
}

func TestAnInverterThatHidesItsAvailablePowerClimbsBandByBand(t *testing.T) {
	b := newSiteBench(t, true, 100)
	b.sun(600)
	for level, limit := range []int16{250, 500} {
		b.gives(limit)
		b.permit(plan.Level(level + 2))
	}
	b.gives(600)
	b.until("the output is reported", func() bool { return b.report.Status.Output == 600 })
	require.Equal(t, plan.Level(3), b.report.Wish)
}

func TestARestartKeepsThePromiseAndThePlantRunning(t *testing.T) {
	b := newSiteBench(t, false, 100)
	promised := b.stamp + b.report.Remaining
	b.kill()
	b.sun(900)
	b.boot()
	freed := b.until("the plant is free", func() bool { return b.State().Output.Output > 250 })
	require.GreaterOrEqual(t, freed, promised)
	require.False(t, b.dropped.Load())
}
