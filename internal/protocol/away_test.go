package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// away puts the site's inverter out of its node's reach, until the function that it returns is called.
func (w *world) away() (back func()) {
	m := w.members[solarSite]
	s, report := m.machine.(*site.Site), m.inverter.Report
	report(nil)
	m.away, m.inverter.Report = true, nil
	return func() {
		m.away, m.inverter.Report = false, report
		s.Changed(w.now, new(m.inverter.Shown()))
	}
}

// reached is an answer as the node gets it.
func (p plant) reached(a device.SiteAnswer) device.SiteAnswer {
	if p.away {
		return device.SiteAnswer{}
	}
	return a
}

// Its relays could otherwise be assigned groups that they cannot take, and wait for their leases to end.
func TestAnInverterThatGoesOutOfReachInMidFallCountsAtNameplate(t *testing.T) {
	w := newWorld(3)
	w.play(t, "output 900; run 1s")
	w.members[solarSite].inverter.Fail(model.Failures{Writes: model.WritesLost})
	w.play(t, "output 100; run 20ms")
	w.away()
	w.run(2100 * tick)
	require.True(t, w.view(t).Sites[0].Saved.Unbound, "it counts at its wish")
}

func TestAnInverterThatIsBackInReachLapsesNoMore(t *testing.T) {
	for phase := time.Duration(0); phase < 3*time.Second; phase += 500 * tick {
		w := newWorld(3)
		w.play(t, "output 100; run 5s")
		w.run(phase)
		back := w.away()
		w.run(2500 * tick)
		back()
		for w.view(t).Sites[0].Saved.Unbound {
			require.Less(t, w.now, time.Minute)
			w.run(100 * tick)
		}
		for range 30 {
			w.run(100 * tick)
			require.False(t, w.view(t).Sites[0].Saved.Unbound, "it lapses again, at phase %v", phase)
		}
	}
}
