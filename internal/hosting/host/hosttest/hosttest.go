// Package hosttest gives tests that deploy on fixed ports addresses of their own.
package hosttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Subnet returns the start of some loopback addresses, such as "127.9.40.", which no other test in
// any process is given until this one ends. A socket on one of them holds the claim.
func Subnet(t testing.TB) string {
	t.Helper()
	var err error
	for range 100 {
		var claim net.PacketConn
		subnet := fmt.Sprintf("127.%d.%d.", 2+rand.IntN(60), rand.IntN(256))
		if claim, err = net.ListenPacket("udp", subnet+"254:6999"); err == nil {
			t.Cleanup(func() { _ = claim.Close() })
			return subnet
		}
	}
	t.Fatal("no loopback addresses are free:", err)
	return ""
}
