package host

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// BenchmarkIdleWake sleeps, wakes and sends a datagram, as an idle node does: on the loop, and in
// the usual way with package net. Run it with -cpu 1.
func BenchmarkIdleWake(b *testing.B) {
	const period = 20300 * time.Microsecond
	local := netip.MustParseAddrPort("127.0.0.1:0")
	listen := func() *net.UDPConn {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(local))
		require.NoError(b, err)
		b.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	sink, datagram := listen().LocalAddr().(*net.UDPAddr).AddrPort(), make([]byte, 80)
	measure := func(name string, wakes func(count int) (late time.Duration)) {
		b.Run(name, func(b *testing.B) {
			var before, after unix.Timespec
			_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before)
			late := wakes(b.N)
			_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after)
			b.ReportMetric(float64(after.Nano()-before.Nano())/1e3/float64(b.N), "cpu-µs/wake")
			b.ReportMetric(float64(late.Microseconds())/float64(b.N), "late-µs/wake")
		})
	}
	measure("loop", func(count int) (late time.Duration) {
		loop, err := NewLoop()
		require.NoError(b, err)
		defer loop.Close()
		n, err := loop.Listen(node.Agent(0, 0), local, nil)
		require.NoError(b, err)
		require.NoError(b, n.SetPeer(peer, sink))
		defer n.Close()
		for i := range count {
			due := Now() + time.Duration(i+1)*period
			loop.At(due, func() {
				late += Now() - due
				if n.Send(peer, datagram); i == count-1 {
					loop.Stop(nil)
				}
			})
		}
		require.NoError(b, loop.Run())
		return late
	})
	measure("net", func(count int) (late time.Duration) {
		conn := listen()
		for range count {
			due := time.Now().Add(period)
			_ = conn.SetReadDeadline(due)
			_, _ = conn.Read(datagram)
			late += time.Since(due)
			_, _ = conn.WriteToUDPAddrPort(datagram, sink)
		}
		return late
	})
}
