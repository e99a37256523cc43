package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func TestADelayRunsFromTheKernelsStamp(t *testing.T) {
	p, at := testProcess(t), netip.MustParseAddrPort(hosttest.Subnet(t)+"1:6000")
	s := host.Socket(testMember(t, p, node.Relay(0, 0), at, scenario.Network{}).socket.fd)
	itself, err := host.NewAddress(at, at)
	require.NoError(t, err)
	require.NoError(t, s.Send(itself, []byte("x")))
	count, read := p.inbox.Fill(s)
	for count == 0 {
		count, read = p.inbox.Fill(s)
	}
	stamp := p.inbox.stamps[0]
	require.EqualValues(t, unix.SCM_TIMESTAMPNS, stamp.Type)
	p.inbox.wall = time.Unix(stamp.wall.Unix()).Add(time.Second)
	require.Equal(t, "x", string(p.inbox.Datagram(0)))
	require.Equal(t, read-time.Second, p.inbox.reached(read))
	require.Equal(t, read+1, p.inbox.reached(read+1), "a bounce that the host makes later has not waited")
}
