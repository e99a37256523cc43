package host

import (
	"log/slog"
	"net/netip"
	"time"
)

const (
	// lastUnbundledVersion is that of the last release whose datagrams named no receiver. Each started with its version.
	lastUnbundledVersion = 4
	unbundledEvery       = time.Minute
)

// noteUnbundled says why such a release's datagrams are dropped. A later release's reach a link, which refuses them by name.
//
// f9ef0a8 and earlier versions get no answer. A process that hears one logs that at `WARN` once a minute, with its address.
// To an API, such a machine is only silent.
//
//reference:deployment Logs
func (p *port) noteUnbundled(packet []byte, source netip.AddrPort, now time.Duration) {
	unbundled := len(packet) > 0 && packet[0] > 0 && packet[0] <= lastUnbundledVersion
	if !unbundled || now < p.nextUnbundled {
		return
	}
	p.nextUnbundled = now + unbundledEvery
	slog.Warn("a datagram seems to come from another version of epochrelay, and is refused", "from", source, "version", packet[0])
}
