package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// The tests tell a fallback at the end of a short lease from one at the end of a long lease,
// which leaves seconds of room for a busy machine.
const shortLease, longLease = 1500 * time.Millisecond, plan.LongestHold

type relayBench struct {
	*leader
	*emulate.Relay
	elements *emulate.Bench
	port     *emulate.Port
	device   gateway.Device
	report   wire.RelayReport
	// promised is the latest deadline that any report has claimed.
	promised node.Time
}

func eachProtocol(t *testing.T, test func(*testing.T, *relayBench)) {
	t.Parallel()
	for _, protocol := range []gateway.Protocol{gateway.MMS, gateway.Modbus} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			b := &relayBench{leader: newLeader(t, node.Relay(0, 0))}
			b.Relay, b.elements = benchRelay()
			serve := b.ServeModbus
			if protocol == gateway.MMS {
				serve = b.ServeMMS
			}
			b.port = listen(t, serve)
			b.device = b.Device(protocol, b.port.Address())
			b.device.SwitchMS, b.device.TimeoutMS = 300, 5000
			b.hear = func(v codec.Value) {
				if report, ok := v.(*wire.RelayReport); ok {
					b.report, b.promised = *report, max(b.promised, b.stamp+report.Remaining)
				}
			}
			b.boot()
			b.meet()
			test(t, b)
		})
	}
}

func (b *relayBench) boot() {
	b.start(func(h gateway.Host, cfg node.Config) (runner, error) {
		return gateway.NewRelay(h, cfg, relay.Spec{Agents: 3, Default: 6, Hold: longLease, Stagger: 3 * time.Second, Primary: true}, b.device)
	})
}

// grant returns the deadline that it gives.
func (b *relayBench) grant(group plan.Group, hold time.Duration) node.Time {
	now, certificate := host.Now(), b.certify(group)
	b.send(&wire.Grant{Term: 1, Number: b.epoch, Group: group, Stamp: now, Hold: hold, Certificate: certificate})
	return now + hold
}

func (b *relayBench) confirms(group plan.Group) {
	b.until("the group is confirmed", func() bool { return b.report.Group == group && !b.report.Unsure })
	require.Equal(b.t, group, b.Group())
}

func (b *relayBench) lease(group plan.Group, hold time.Duration) node.Time {
	b.wait(100 * time.Millisecond) // for the selection at the start to be dealt with
	deadline := b.grant(group, hold)
	b.confirms(group)
	return deadline
}

func (b *relayBench) fallsBackAt(deadline node.Time) {
	fell := b.until("the relay falls back", func() bool { return b.Group() == 6 })
	require.GreaterOrEqual(b.t, fell, deadline)
	require.Less(b.t, fell, deadline+time.Second)
	require.GreaterOrEqual(b.t, deadline, b.promised, "a report claimed a lease that the relay did not have")
}

func TestADeadGatewaysRelayFallsBackAtItsDeadline(t *testing.T) {
	eachProtocol(t, func(_ *testing.T, b *relayBench) {
		deadline := b.lease(2, shortLease)
		b.kill()
		b.fallsBackAt(deadline)
	})
}

func TestARefusedMoveUpDoesNotStretchTheOldGroupsLease(t *testing.T) {
	eachProtocol(t, func(_ *testing.T, b *relayBench) {
		deadline := b.lease(1, shortLease)
		b.Refuse(true)
		b.grant(4, longLease)
		b.fallsBackAt(deadline)
		b.Refuse(false)
		b.confirms(4)
	})
}

func TestARenewalThatCannotReachTheRelayIsNotAcknowledged(t *testing.T) {
	eachProtocol(t, func(_ *testing.T, b *relayBench) {
		deadline := b.lease(2, shortLease)
		b.port.Drop(time.Hour)
		b.grant(2, longLease)
		b.fallsBackAt(deadline)
		b.port.Drop(0)
		b.until("the lease is taken up again", func() bool { return b.Group() == 2 })
	})
}

func TestARestartNeitherStretchesNorCutsTheLease(t *testing.T) {
	eachProtocol(t, func(t *testing.T, b *relayBench) {
		deadline := b.lease(2, shortLease)
		b.kill()
		b.boot()
		b.until("the gateway speaks or the relay falls back", func() bool { return b.met || b.Group() == 6 })
		require.Equal(t, plan.Group(6), b.Group())
		b.fallsBackAt(deadline)
		b.meet()
		b.lease(3, shortLease)
	})
}

func TestASlowSwitchIsNotConfirmedEarly(t *testing.T) {
	eachProtocol(t, func(_ *testing.T, b *relayBench) {
		b.Slow(200 * time.Millisecond)
		b.lease(2, longLease)
		b.lease(5, longLease)
	})
}

func TestAChangeAtThePanelIsReportedAndUndone(t *testing.T) {
	eachProtocol(t, func(t *testing.T, b *relayBench) {
		b.lease(3, longLease)
		b.Refuse(true)
		require.True(t, b.Panel(1))
		b.until("the zone is told", func() bool { return b.report.Group == 1 && b.report.Unsure })
		b.Refuse(false)
		b.confirms(3)
	})
}

func TestAPickupIsReportedAndHoldsOffAGrant(t *testing.T) {
	eachProtocol(t, func(t *testing.T, b *relayBench) {
		b.lease(3, longLease)
		b.elements.Pickup.Store(true)
		b.until("the pickup is reported", func() bool {
			b.grant(3, longLease)
			return b.report.Busy
		})
		b.grant(5, longLease)
		b.until("the grant is answered", func() bool { return b.report.Answered == b.epoch })
		require.Equal(t, plan.Group(3), b.report.Group)
		b.elements.Pickup.Store(false)
		b.until("the dropout is reported", func() bool { return !b.report.Busy })
		b.lease(5, longLease)
	})
}
