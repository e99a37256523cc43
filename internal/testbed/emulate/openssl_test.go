package emulate_test

import (
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestARelayIsMovedThroughOpenSSL(t *testing.T) {
	needs(t, "openssl")
	dir, host := t.TempDir(), hosttest.Subnet(t)+"1"
	file := func(name string) string { return filepath.Join(dir, name) }
	for _, name := range []string{"relay", "node"} {
		output(t, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN="+name,
			"-addext", "subjectAltName=IP:"+host, "-out", file(name+".crt"), "-keyout", file(name+".key"))
	}
	for _, c := range []struct{ wiring, version, port string }{{"dnp3", "-tls1_2", "19999"}, {"mms", "-tls1_3", "3782"}, {"modbus", "-tls1_3", "8802"}} {
		t.Run(c.wiring, func(t *testing.T) {
			n, bench := sockets(t), newBench(t, time.Hour)
			d := n.serve(t, bench, wirings[c.wiring].protocol, "").Device()
			plain, err := net.Dial("tcp", d.Address)
			require.NoError(t, err)
			d.Address, d.TimeoutMS = net.JoinHostPort(host, c.port), 10_000
			d.CA, d.Certificate, d.Key = file("relay.crt"), file("node.crt"), file("node.key")

			server := exec.CommandContext(t.Context(), "openssl", "s_server", "-quiet", c.version, "-accept", d.Address,
				"-cert", file("relay.crt"), "-key", file("relay.key"), "-CAfile", file("node.crt"), "-Verify", "1", "-verify_return_error")
			server.Stdin, server.Stdout = plain, plain
			require.NoError(t, server.Start())
			t.Cleanup(func() {
				_ = plain.Close()
				_ = server.Wait() // it has been killed
			})

			w := drive(t, n, bench, d)
			w.hears(device.Reading{Group: 4})
			w.moves(2)
			w.turn("pickup on")
			w.hears(device.Reading{Group: 2, PickedUp: true})
		})
	}
}
