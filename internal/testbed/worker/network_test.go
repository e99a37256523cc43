package worker

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// stopwatch is a machine that is sent times, and tells how long each took.
type stopwatch func(took time.Duration)

func (s stopwatch) Step(node.Time) node.Time { return node.Never }

func (s stopwatch) Receive(_ node.Time, datagram []byte) {
	var sent time.Duration
	if _, err := fmt.Sscan(string(datagram), &sent); err != nil {
		panic(err)
	}
	s(host.Now() - sent)
}

func testProcess(t *testing.T) *process {
	base, err := service.NewProcess()
	require.NoError(t, err)
	t.Cleanup(base.Close)
	return newChild(service.Loops{base}).loops[0]
}

func testMember(t *testing.T, p *process, id node.ID, at netip.AddrPort, network scenario.Network) *member {
	p.brief, p.log, p.tallies = new(Brief), new(Log), &Tallies{Slots: make([]Tally, 1)}
	m := p.newMember(id, &Order{Conditions: world.Conditions{Network: network}})
	n, err := p.Listen(id, at, m)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	m.surround(&service.Node{Node: n})
	m.join()
	return m
}

// With `--serve` the receiver always plays the network. The datagrams of one bundle are delayed, dropped or doubled together,
// and wait at most 0.05 ms more.
func TestABundleHasOneFateAndEachOfItsDatagramsTheUsualOdds(t *testing.T) {
	p, at := testProcess(t), netip.MustParseAddrPort(hosttest.Subnet(t)+"1:6000")
	p.transit.salt = 1
	lte := scenario.Network{Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.1}
	first, second := testMember(t, p, node.Relay(0, 0), at, lte), testMember(t, p, node.Relay(0, 1), at, lte)
	const bundles = 20_000
	var lost, lostTwice, lastLost int
	var total time.Duration
	for i := range bundles {
		reached := time.Hour + time.Duration(i)*time.Microsecond
		p.transit.held = nil
		require.Nil(t, first.Receiving([]byte("x"), reached))
		require.Nil(t, second.Receiving([]byte("y"), reached))
		if held := p.transit.held; len(held) > 0 {
			require.Len(t, held, 2)
			require.Equal(t, held[0].due, held[1].due)
			total += held[0].due - reached
			continue
		}
		if lastLost == i-1 {
			lostTwice++
		}
		lost, lastLost = lost+1, i
	}
	require.InEpsilon(t, lte.Loss*bundles, lost, 0.1)
	require.InEpsilon(t, lte.Loss*lte.Loss*bundles, lostTwice, 0.25)
	require.InEpsilon(t, lte.Delay+lte.Jitter/2, total/time.Duration(bundles-lost), 0.01)
}

// No datagram is early. One may wait 0.5 ms more, to share a wake-up.
func TestEveryDatagramArrivesAndNoneEarly(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		p := testProcess(t)
		loop := p.Loop
		loop.At(host.Now()+20*time.Second, func() { loop.Stop(errors.New("some never arrived")) })

		const rounds = 200
		ids := []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Relay(0, 0)}
		addresses, awaited := map[node.ID]netip.AddrPort{}, 2*rounds*len(ids)*len(ids)
		hosts := hosttest.Subnet(t)
		for i, id := range ids {
			addresses[id] = netip.MustParseAddrPort(fmt.Sprintf("%s%d:6000", hosts, i+1))
		}
		for _, id := range ids {
			m := testMember(t, newChild(service.Loops{p.Process}).loops[0], id, addresses[id], scenario.Network{Delay: delay, Jitter: time.Millisecond, Duplicate: 1})
			for peer, at := range addresses {
				require.NoError(t, m.SetPeer(peer, at))
			}
			require.NoError(t, m.Start(stopwatch(func(took time.Duration) {
				require.GreaterOrEqual(t, took, delay)
				if awaited--; awaited == 0 {
					loop.Stop(nil)
				}
			})))
			// Ever further apart, so that datagrams find their receiver both dozing and not. Each round
			// counts from the last, or those that a freeze held up would together overflow a socket.
			var send func(round int)
			send = func(round int) {
				for _, to := range ids {
					m.Send(to, fmt.Append(nil, int64(host.Now())))
				}
				if round++; round < rounds {
					loop.At(host.Now()+time.Duration(2*round-1)*12*time.Microsecond, func() { send(round) })
				}
			}
			loop.At(host.Now(), func() { send(0) })
		}
		require.NoError(t, loop.Run())
	}
}
