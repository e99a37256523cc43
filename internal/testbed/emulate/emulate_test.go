package emulate_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// ask plays Modbus requests to a server, and returns its last PDU.
func ask(serve func(io.ReadWriter) error, pdu ...byte) []byte {
	var out bytes.Buffer
	_ = serve(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(append([]byte{0, 1, 0, 0, 0, byte(len(pdu) + 1), 1}, pdu...)), &out})
	return out.Bytes()[min(7, out.Len()):]
}

func TestWatchdogWaitsForDropout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, bench := benchRelay()
		knobs := relay.Knobs(bench)
		ask(relay.ServeModbus, 6, 0, 1, 0x03, 0xe8)
		require.NoError(t, knobs.Turn("slow 300ms"))
		ask(relay.ServeModbus, 6, 0, 0, 0, 2)
		time.Sleep(299 * time.Millisecond)
		require.Equal(t, plan.Group(6), relay.Group())
		time.Sleep(700 * time.Millisecond)
		require.Equal(t, plan.Group(2), relay.Group())
		require.NoError(t, knobs.Turn("pickup on"))
		require.Error(t, knobs.Turn("panel 1"))
		require.Equal(t, []byte{0x86, 6}, ask(relay.ServeModbus, 6, 0, 0, 0, 3))
		time.Sleep(time.Second)
		require.Equal(t, plan.Group(2), relay.Group())
		require.NoError(t, knobs.Turn("pickup off"))
		require.Equal(t, plan.Group(6), relay.Group())
	})
}

func TestInverterRevertsAfterTheLastWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inverter := emulate.NewInverter(emulate.InverterSpec{})
		require.NoError(t, inverter.Knobs().Turn("sun 0.9"))
		for range 2 {
			// From Conn_RvrtTms at 40203: off for 5 s, and limited to 10% for 14 s.
			ask(inverter.ServeModbus, 16, 0x9d, 0x0b, 0, 7, 14, 0, 5, 0, 0, 0, 100, 0, 0, 0, 14, 0, 0, 0, 1)
			time.Sleep(4 * time.Second)
			require.Equal(t, plan.Status{}, inverter.State().Output)
		}
		time.Sleep(9999 * time.Millisecond)
		require.Equal(t, plan.Status{Connected: true, Output: 100}, inverter.State().Output)
		time.Sleep(time.Millisecond)
		require.Equal(t, plan.Status{Connected: true, Output: 900}, inverter.State().Output)
	})
}

func TestKnobsRefuseBadLines(t *testing.T) {
	knobs := emulate.NewInverter(emulate.InverterSpec{}).Knobs()
	for line, want := range map[string]string{
		"": "drop, refuse, slow, sun", "wind 1": "give one of", "sun NaN": "from 0 to 1", "slow 3": "missing unit", "refuse yes": "on or off",
	} {
		require.ErrorContains(t, knobs.Turn(line), want)
	}
}

func FuzzModbusServers(f *testing.F) {
	f.Add([]byte{3, 0x9c, 0x40, 0, 2})
	f.Add([]byte{2, 0, 0, 0, 1})
	f.Add([]byte{16, 0x9d, 0x0d, 0, 1, 2, 0, 100})
	relay, _ := benchRelay()
	inverter := emulate.NewInverter(emulate.InverterSpec{})
	f.Fuzz(func(t *testing.T, pdu []byte) {
		if len(pdu) == 0 || len(pdu) > 253 {
			return
		}
		for _, serve := range []func(io.ReadWriter) error{relay.ServeModbus, inverter.ServeModbus} {
			require.Equal(t, pdu[0]|0x80, ask(serve, pdu...)[0]|0x80, "every request gets an answer or an exception")
		}
		require.True(t, relay.Group() >= 1 && relay.Group() <= 6)
		require.LessOrEqual(t, inverter.State().Limit, int16(plan.FullOutput))
	})
}
