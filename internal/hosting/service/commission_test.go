package service

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// Every call is answered, as by a converter, so the idle connection shows nothing.
func TestADNP3RelayThatIndicatesNoRestartHasStayedUp(t *testing.T) {
	quiet, spec := slog.New(slog.DiscardHandler), relay.Spec{Default: 2, Timeout: time.Second, WriteBound: 50 * time.Millisecond}
	emulator := emulate.NewBench(emulate.SpecFor(spec), quiet)
	defer emulator.Close()
	front, err := emulator.Serve(gateway.DNP3, "127.0.0.1:0", "")
	require.NoError(t, err)
	profile := front.Device()
	profile.TimeoutMS = 5000
	b, err := OpenBench(&Config{Relay: &spec, Device: &profile, Listen: "127.0.0.1:0", Dir: t.TempDir()}, quiet)
	require.NoError(t, err)
	defer b.Close()
	await := func(read bool) {
		for b.Do(device.Command{Op: device.Read}).Reading != nil != read {
			time.Sleep(time.Millisecond)
		}
	}
	turn := func(line string) { require.NoError(t, emulator.Knobs().Turn(line)) }

	b.Ask = func() {}
	for _, outage := range [][2]string{{"drop 1h", "drop 0s"}, {"power off", "power on"}} {
		await(true)
		b.CyclePower()
		turn(outage[0])
		await(false)
		turn(outage[1])
		await(true)
		b.calls.unreached.Store(0) // on a busy machine a call may have been given up
		require.Equal(t, outage[0] != "power off", b.StayedUp(), outage[0])
	}

	// Only a doubt in which pulses are refused may be a converter's.
	for _, writes := range []string{"writes sound", "writes refused"} {
		b.CyclePower()
		turn("service off")
		turn(writes)
		await(false)
		for range 5 {
			b.Do(device.Command{Op: device.Pulse, By: node.Never})
		}
		turn("service sound")
		await(true)
		b.calls.unreached.Store(0)
		require.Equal(t, writes == "writes sound", b.StayedUp(), writes)
	}
}

func TestANoteOfARelaysDefaultLastsUntilItIsBack(t *testing.T) {
	n := noteOf(&Config{Node: node.Relay(0, 0), Dir: t.TempDir(), Data: filepath.Join(t.TempDir(), "missing")}, slog.New(slog.DiscardHandler))
	for _, c := range []struct {
		back bool
		want plan.Group
	}{{false, 3}, {true, plan.Inactive}} {
		n.Leave(3)(c.back)
		left, _ := n.Left()
		require.Equal(t, c.want, left)
	}
}

func TestANoteOutlastsACopyOfTheMachinesFolderButNotItsPlan(t *testing.T) {
	c, log := &Config{Node: node.Relay(0, 0), Dir: t.TempDir(), Data: t.TempDir(), Plan: "a"}, slog.New(slog.DiscardHandler)
	noteOf(c, log).Leave(3)(false)
	c.Dir = t.TempDir()
	left, _ := noteOf(c, log).Left()
	require.EqualValues(t, 3, left)
	c.Plan = "b"
	left, _ = noteOf(c, log).Left()
	require.Equal(t, plan.Inactive, left)
}
