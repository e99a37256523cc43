package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// modemSleeps is how long after a relay's last command its modem does.
const modemSleeps = 10 * time.Second

// modem is what a relay's link and its driver add to it.
type modem struct {
	quiet bool
	used  time.Duration
}

// Ageing is what the profile of a relay would say.
//
// A quiet relay is polled every 12 or 50 s. Its node is not told when its link dies. If it loses reports, it indicates an overflow
// only once that failure ends.
//
//reference:testbed The grid and its devices
func (w *World) Ageing(id node.ID) device.Ageing {
	drawn := w.config.Timeline.Scenario
	if w.PathOf(id) == scenario.FrontEnd {
		return device.Ageing{Lag: scenario.FrontEndLag}
	}
	random := timeline.Dice(drawn.Seed).For(-32).For(int(id)).Rand()
	if random.Float64() >= drawn.Links.Quiet || w.Zone(id.Zone(), id).Leases() { // deploy refuses that
		return device.Ageing{}
	}
	return device.Ageing{Watch: [...]time.Duration{12 * time.Second, 50 * time.Second}[random.IntN(2)]}
}

// whenAwake hands a command on, once any modem that sleeps has woken.
func (r *relayDevice) whenAwake(hand func()) {
	asleep := r.wakes > 0 && r.world.now-r.used >= modemSleeps
	r.used = r.world.now
	if !asleep {
		hand()
		return
	}
	r.world.chores.Add(r.world.now+r.wakes, func() { r.use(hand) })
}

// tellOfLink reports what has become of the relay's power, its link or its reports since it was in a state.
func (r *relayDevice) tellOfLink(wasUp bool, was deviceState) {
	changed := r.Up() != wasUp || r.disconnected != was.disconnected
	r.Send(device.Events{Incomplete: changed})
	if r.quiet {
		overflowed := was.failures.LosesReports && !r.failures.LosesReports
		changed = (changed || overflowed) && r.Up() && !r.disconnected
	}
	if changed {
		r.world.driver.Tell(r.id, Reply{Report: true})
	}
}
