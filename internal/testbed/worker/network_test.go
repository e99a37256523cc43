package worker

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

func TestEveryDatagramArrivesAndNoneEarly(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		loop, err := host.NewLoop()
		require.NoError(t, err)
		defer loop.Close()
		loop.At(host.Now()+20*time.Second, func() { loop.Stop(errors.New("some never arrived")) })

		const rounds = 200
		ids := []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Relay(0, 0)}
		addresses, awaited := map[node.ID]netip.AddrPort{}, 2*rounds*len(ids)*len(ids)
		hosts := hosttest.Subnet(t)
		for i, id := range ids {
			addresses[id] = netip.MustParseAddrPort(fmt.Sprintf("%s%d:6000", hosts, i+1))
		}
		for _, id := range ids {
			m := &member{id: id, Node: new(service.Node), process: &process{brief: new(Brief), log: new(Log), random: rand.New(rand.NewPCG(1, uint64(id)))}}
			m.tally, m.transit.timer = new(Tally), loop.NewTimer(m.release)
			m.recondition(world.Conditions{Network: scenario.Network{Delay: delay, Jitter: time.Millisecond, Duplicate: 1}})
			m.Node.Node, err = loop.Listen(id, addresses[id], m)
			require.NoError(t, err)
			for peer, at := range addresses {
				require.NoError(t, m.SetPeer(peer, at))
			}
			defer m.Node.Node.Close()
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
