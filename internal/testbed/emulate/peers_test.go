package emulate_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func needs(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

func output(t *testing.T, program string, args ...string) string {
	text, err := exec.Command(program, args...).Output()
	require.NoError(t, err, "%s %v: %s", program, args, text)
	return string(text)
}

func benchRelay() (*emulate.Relay, *emulate.Bench) {
	bench := &emulate.Bench{Switched: func(plan.Group, node.Cause) {}}
	return emulate.NewRelay(emulate.RelaySpec{Groups: 6, Default: 6, Watchdog: true, Elements: bench}), bench
}

func listen(t *testing.T, serve func(io.ReadWriter) error) *emulate.Port {
	port, err := emulate.Listen("127.0.0.1:0", serve)
	require.NoError(t, err)
	t.Cleanup(port.Close)
	return port
}

// tap writes a server's traffic as text2pcap reads it, so that no capture rights are needed.
type tap struct {
	io.ReadWriter
	mutex sync.Mutex
	dump  strings.Builder
}

func (c *tap) note(direction string, b []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(b) > 0 {
		fmt.Fprintf(&c.dump, "%s\n000000 % x\n", direction, b)
	}
}

func (c *tap) Read(b []byte) (int, error) {
	n, err := c.ReadWriter.Read(b)
	c.note("I", b[:n])
	return n, err
}

func (c *tap) Write(b []byte) (int, error) {
	c.note("O", b)
	return c.ReadWriter.Write(b)
}

func TestTsharkDecodesEveryMMSPacket(t *testing.T) {
	needs(t, "tshark", "text2pcap")
	relay, bench := benchRelay()
	traffic := &tap{}
	port := listen(t, func(stream io.ReadWriter) error {
		traffic.ReadWriter = stream
		return relay.ServeMMS(traffic)
	})
	device := relay.Device(gateway.MMS, port.Address())
	name := func(point string) mms.Name {
		n, err := mms.ParseName(point)
		require.NoError(t, err)
		return n
	}
	client, err := mms.Dial(port.Address(), 5*time.Second)
	require.NoError(t, err)
	require.NoError(t, client.Write(name(device.Watchdog), mms.Value{Type: mms.Integer, N: 60000}))
	require.NoError(t, client.Write(name(device.Select), mms.Value{Type: mms.Unsigned, N: 3}))
	bench.Pickup.Store(true)
	require.ErrorIs(t, client.Write(name(device.Select), mms.Value{Type: mms.Unsigned, N: 2}), mms.AccessDenied)
	values, err := client.Read(name(device.Select), name(device.Pickup[0]))
	require.NoError(t, err)
	require.Equal(t, []mms.Value{{Type: mms.Unsigned, N: 3}, {Type: mms.Boolean, N: 1}}, values)
	_, err = client.Read(name("EMULATORPROT/LLN0$SP$SGCB"))
	require.ErrorIs(t, err, mms.TypeInconsistent)
	_, err = client.Read(name("EMULATORPROT/LLN0$SP$None"))
	require.ErrorIs(t, err, mms.NonExistent)
	require.NoError(t, client.Close())
	port.Close()

	dump, capture := filepath.Join(t.TempDir(), "dump"), filepath.Join(t.TempDir(), "mms.pcapng")
	require.NoError(t, os.WriteFile(dump, []byte(traffic.dump.String()), 0o600))
	output(t, "text2pcap", "-D", "-T", "40000,102", dump, capture)
	decoded := output(t, "tshark", "-n", "-r", capture, "-V")
	require.NotContains(t, decoded, "Malformed")
	require.NotContains(t, decoded, "BER Error")
	require.NotContains(t, decoded, "Expert Info")
	require.Equal(t, 14, strings.Count(decoded, "\nMMS\n"), "the initiate and six requests, each answered")
	for _, want := range []string{
		"aarq", "aare", "initiate-RequestPDU", "initiate-ResponsePDU", "itemId: LLN0$SP$SGCB$ActSG", "unsigned: 3",
		"integer: 60000", "boolean: True", "object-access-denied", "object-non-existent", "utc-time",
	} {
		require.Contains(t, decoded, want)
	}
}

// mbpoll reads one value, or writes the values given.
func mbpoll(t *testing.T, port *emulate.Port, table string, address int, values ...string) string {
	host, number, err := net.SplitHostPort(port.Address())
	require.NoError(t, err)
	args := append([]string{"-1", "-0", "-q", "-p", number, "-t", table, "-r", fmt.Sprint(address), host}, values...)
	words := strings.Fields(output(t, "mbpoll", args...))
	return words[len(words)-1]
}

func TestMbpollReadsAndWritesTheRelay(t *testing.T) {
	needs(t, "mbpoll")
	const discrete, input, holding = "1", "3", "4"
	relay, bench := benchRelay()
	port := listen(t, relay.ServeModbus)
	require.Equal(t, "6", mbpoll(t, port, input, 0))
	mbpoll(t, port, holding, 1, "60000")
	mbpoll(t, port, holding, 0, "2")
	require.Equal(t, plan.Group(2), relay.Group())
	require.True(t, relay.Panel(4))
	require.Equal(t, "4", mbpoll(t, port, input, 0))
	require.Equal(t, "2", mbpoll(t, port, holding, 0))
	require.Equal(t, "0", mbpoll(t, port, discrete, 0))
	bench.Pickup.Store(true)
	require.Equal(t, "1", mbpoll(t, port, discrete, 0))
}

// The addresses are worked out from the published model lengths, not from the package's constants.
func TestMbpollReadsAndWritesTheInverter(t *testing.T) {
	needs(t, "mbpoll")
	const holding, watts, controls = "4", 40070 + 14, 40002 + 68 + 52 + 32 + 46
	inverter := emulate.NewInverter(emulate.InverterSpec{})
	port := listen(t, inverter.ServeModbus)
	inverter.Offer(plan.Status{Connected: true, Output: 800})
	require.Equal(t, "0x5375", mbpoll(t, port, holding+":hex", 40000))
	require.Equal(t, "123", mbpoll(t, port, holding, controls))
	require.Equal(t, "800", mbpoll(t, port, holding, watts))
	mbpoll(t, port, holding, controls+5, "250", "0", "0", "0", "1")
	require.Equal(t, "250", mbpoll(t, port, holding, watts))
	mbpoll(t, port, holding, controls+4, "0")
	require.False(t, inverter.State().Output.Connected)
}
