package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func quietRecloser() Device {
	return Device{
		Protocol: DNP3, Address: "relay:20000", Select: "analog-output:0", Active: "counter:0", Pickup: []string{"binary:0"}, Local: "binary:1",
		Pulse: "binary-output:0", Direct: true, IntegrityS: 50,
	}
}

func TestAProfileWhoseReadingsAgeIsRefusedWhereThatIsUnsafe(t *testing.T) {
	plain := &plan.Relay{Ladder: make([]protection.Settings, 1)}
	behind := func(d *Device) { d.Direct, d.IntegrityS, d.FreshWithinS = false, 0, 10 }
	require.NoError(t, quietRecloser().CheckRelay(plain))
	for want, change := range map[string]func(*Device){
		"integrity_s: it needs direct":   func(d *Device) { d.Direct = false },
		"integrity_s: alive":             func(d *Device) { d.Alive = "counter:1" },
		"integrity_s: poll_ms":           func(d *Device) { d.PollMS = 100 },
		"integrity_s: -1 is not between": func(d *Device) { d.IntegrityS = -1 },
		"timeout_ms: with integrity_s":   func(d *Device) { d.TimeoutMS = 31_000 },
		"neither direct nor alive":       func(d *Device) { d.FreshWithinS = 10 },
		"fresh_within_s: 51 is not":      func(d *Device) { behind(d); d.FreshWithinS = 51 },
		"no switch may close":            nil,
	} {
		d := quietRecloser()
		if change == nil {
			behind(&d)
			d.Switch = new(SwitchPoints)
			require.ErrorContains(t, d.checkConnection(), want)
			continue
		}
		change(&d)
		require.ErrorContains(t, d.CheckRelay(plain), want)
	}
}

func TestAPollAndItsTimeoutFitInAMinute(t *testing.T) {
	for _, timeout := range []int{0, 500, 20_000} {
		d := quietRecloser()
		d.IntegrityS, d.TimeoutMS = 3600, timeout
		require.LessOrEqual(t, d.Ageing().Watch+d.timeout(), node.MeteredSilence-4*time.Second)
	}
}

func TestWhatACellularLinkCannotMeetIsNamed(t *testing.T) {
	d := quietRecloser()
	require.Empty(t, d.Misgivings(2*time.Second))
	d.IntegrityS, d.TimeoutMS = 300, 500
	each := d.Misgivings(50 * time.Millisecond)
	require.Len(t, each, 3)
	for i, key := range []string{"every 50 s", "timeout_ms is 500", "write bound is 50ms"} {
		require.Contains(t, each[i], key)
	}
}

func TestCommissioningNamesWhatItsLinkCannotMeet(t *testing.T) {
	check := func(timeout int, writeBound time.Duration) error {
		d, now, last := quietRecloser(), time.Hour, time.Hour
		d.TimeoutMS = timeout
		return d.CheckLink(writeBound, func(at node.Time) { now = at }, func() node.Time { return now }, func() bool {
			if now-last >= 10*time.Second {
				now += modemWakes
			}
			now += cellularTrip
			last = now
			return true
		})
	}
	require.NoError(t, check(0, 2*time.Second))
	require.ErrorContains(t, check(1000, 2*time.Second), "timeout_ms: it is 1000, but an answer can take 1420 ms")
	require.ErrorContains(t, check(0, 50*time.Millisecond), "its write bound is 50ms, and a round trip on this link takes 120ms")
}
