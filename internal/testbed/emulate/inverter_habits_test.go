package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func (p *plant) turn(line string) { require.NoError(p.t, p.Knobs().Turn(line)) }

func TestAnInverterThatRestartsIsSeenToHaveLostItsLimit(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		for _, line := range []string{"restart 1s", "replace 1s"} {
			p.sets(1, device.UsualRevert, 250)
			p.turn(line)
			require.Equal(t, 1000, p.limit())
			p.hears(line, func(r device.SiteReading) bool { return r.Level == top && r.Output == giving(900) })
		}
	})
}

func TestAnInverterThatGainsStorageIsNoLongerLimited(t *testing.T) {
	eachInverter(t, func(t *testing.T, p *plant) {
		p.sets(1, device.UsualRevert, 250)
		p.turn("storage on")
		p.turn("charge 0.6")
		time.Sleep(15 * time.Second)
		require.Equal(t, device.Refused, p.write(1, device.UsualRevert).Outcome)
		p.hears("it charges", func(r device.SiteReading) bool { return r.Level == top && r.Output == giving(-600) })
	})
}

func TestAWriteThatIsLostIgnoredOrAnsweredLateIsNotDone(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"writes lost", "writes ignored", "answer-after 6s"} {
		besideOthers(t, line, func(t *testing.T, n network) {
			p := unhurried(t, n, newInverter(t, n))
			p.sets(3, device.UsualRevert, 750)
			p.turn(line)
			require.NotEqual(t, device.Done, p.write(1, device.UsualRevert).Outcome, line)
			require.Equal(t, 750, p.limit())
			p.stop()
			time.Sleep(time.Minute) // for the late answers
		})
	}
}

func TestControlsWhoseHeaderFailsOneReadAreStillFound(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n)
		conn, err := n.Dial(t.Context(), "tcp", bench.Address())
		require.NoError(t, err)
		defer func() { _ = conn.Close() }()
		require.NoError(t, bench.Knobs().Turn("fail-read 1"))
		for _, want := range []error{modbus.DeviceFailure, nil} {
			_, err = (&modbus.Client{Conn: conn, Unit: 1, Timeout: time.Second}).Read(modbus.Holding, 40002, 2)
			require.ErrorIs(t, err, want)
		}
		require.NoError(t, bench.Knobs().Turn("fail-read 123"))
		p := unhurried(t, n, bench)
		time.Sleep(15 * time.Second)
		p.sets(1, device.UsualRevert, 250)
	})
}

// An inverter may give no values while asleep. It is not limited until it has once given `WMax`.
func TestAnInverterThatGivesNoWMaxAsleepIsLimitedOnceItWakes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		bench := newInverter(t, n, emulate.NoWMaxAsleep)
		require.NoError(t, bench.Knobs().Turn("sun off"))
		p := unhurried(t, n, bench)
		answer := p.write(1, device.UsualRevert)
		require.Equal(t, device.Refused, answer.Outcome)
		require.NotNil(t, answer.Reading)
		p.turn("sun 0.9")
		time.Sleep(15 * time.Second)
		p.sets(1, device.UsualRevert, 250)
	})
}

func TestAnOwnersTimedDisconnectionLastsItsTime(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, n network) {
		p := unhurried(t, n, newInverter(t, n))
		p.turn("owner-off 5s")
		time.Sleep(4 * time.Second)
		require.Equal(t, device.Refused, p.write(1, device.UsualRevert).Outcome)
		require.Equal(t, -1, p.limit())
		time.Sleep(2 * time.Second)
		require.Equal(t, 1000, p.limit())
	})
}
