package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestARelayThatHasGivenFlagsIsNotBelievedWithout(t *testing.T) {
	for name, meanwhile := range map[string]func(meeting){
		"on a new connection":  func(meeting) {},
		"after a node's start": func(m meeting) { m.restart(asItWas) },
	} {
		on("dnp3").meet(t, name, func(t *testing.T, m meeting) {
			m.showsItsDefault()
			m.turn("outstation refuses-flags")
			meanwhile(m)
			time.Sleep(time.Minute)
			require.Equal(t, device.Answer{Doubt: device.BadPoint}, m.read())
			m.turn("outstation sound")
			time.Sleep(time.Second)
			m.showsItsDefault()
		})
	}
}

func TestASlowRelayIsAskedForFlagsBetweenReadings(t *testing.T) {
	const takes, readings = 300 * time.Millisecond, 60
	on("dnp3", "outstation refuses-flags", "lag 300ms").meet(t, "", func(t *testing.T, m meeting) {
		time.Sleep(5*time.Minute + 5*time.Second) // until then it may be booting
		m.showsItsDefault()
		before := m.requests.Load()
		for range readings {
			asked := time.Now()
			m.showsItsDefault()
			require.Less(t, time.Since(asked), takes+10*time.Millisecond)
			time.Sleep(20*time.Second - takes)
		}
		require.InDelta(t, 4, m.requests.Load()-before-readings, 2, "questions about flags")
	})
}

func TestARelayThatIsReplacedByOneWithNoFlagsIsBelievedInTheEnd(t *testing.T) {
	on("dnp3").meet(t, "", func(t *testing.T, m meeting) {
		m.turn("outstation never-flagged")
		time.Sleep(4 * time.Minute)
		require.Equal(t, device.Answer{Doubt: device.BadPoint}, m.read())
		time.Sleep(time.Minute + time.Second)
		m.showsItsDefault()
		m.restart(asItWas)
		m.showsItsDefault()
	})
}
