package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// longestWatch, with the wait for an answer, leaves a few seconds of the minute in which silence must be shown.
	longestWatch = 50 * time.Second
	// longestQuietTimeout leaves some of that time between two polls.
	longestQuietTimeout = 30 * time.Second

	// These are of a usual cellular link and recloser.
	cellularTrip, modemWakes, recloserSwitches = 120 * time.Millisecond, 1300 * time.Millisecond, time.Second
	// modemRests is longer than such a modem stays awake.
	modemRests = 15 * time.Second
	// resendTakes is how long TCP needs to make up for a packet that such a link has lost.
	resendTakes = 500 * time.Millisecond
	// modemAnswers allows for both.
	modemAnswers = modemWakes + cellularTrip + resendTakes
)

// quiet says whether a relay is left alone between its events.
func (d Device) quiet() bool { return d.IntegrityS != 0 }

// eventGap is the least time between reads for events that change nothing.
func (d Device) eventGap() time.Duration {
	if d.quiet() {
		return time.Second
	}
	return usualPoll
}

// hurry ends a quiet relay's connection if an urgent reading outlasts its modem's waking, unless its result is called first.
//
// A quiet relay's connection may have died with no sign. So its first reading after an order for fire gets only a round trip more than 1.9 s, or than
// its slowest answer on that connection and a lost packet. The node then dials again, and asks for events with its first request.
//
//reference:devices Connections
func (v *visit) hurry(command device.Command) (answered func() bool) {
	if !command.Urgent || !v.device.quiet() {
		return func() bool { return true }
	}
	return time.AfterFunc(max(modemAnswers, v.slowest+resendTakes)+v.usualSample(), func() {
		v.gaveUp.Store(true)
		_ = v.conn.Close() // the reading fails, and says so
	}).Stop
}

// greet makes a connection's first reading, which tells the node of it. In a hurry, one that the node has asked for serves.
func (v *visit) greet() error {
	if v.conn.hurried && len(v.commands) > 0 && v.wantsRead.Load() {
		return v.carry(<-v.commands)
	}
	return v.poll()
}

// Ageing says how old the profile lets a relay's reading be.
func (d Device) Ageing() device.Ageing {
	latest := longestWatch - max(0, d.timeout()-device.QuietAnswer)
	return device.Ageing{Watch: min(time.Duration(d.IntegrityS)*time.Second, latest), Lag: time.Duration(d.FreshWithinS) * time.Second}
}

// SlowToFail reports whether a relay's silence must show in about 3 s, though a request to it may take over half a second to fail.
func (d Device) SlowToFail() bool { return !d.Ageing().Ages() && d.timeout() > time.Second/2 }

func (d Device) checkAges() error {
	switch {
	case d.Switch != nil && d.quiet():
		return errors.New("integrity_s: it is for a relay, and switchgear must be watched all the time")
	case d.Switch != nil && d.FreshWithinS != 0:
		return errors.New("fresh_within_s: it is for a relay, and no switch may close on an old reading")
	case d.FreshWithinS != 0 && d.Vouched():
		return errors.New("fresh_within_s: it is for a relay with neither direct nor alive, so remove one of them")
	case !d.quiet():
	case !d.Direct:
		return errors.New("integrity_s: it needs direct = true, since a converter can lose events with no sign")
	case d.Alive != "":
		return errors.New("integrity_s: alive keeps changing, so the relay would never be quiet; with direct it is not needed")
	case d.PollMS != 0:
		return errors.New("integrity_s: poll_ms turns events off, so remove one of them")
	case d.timeout() > longestQuietTimeout:
		return fmt.Errorf("timeout_ms: with integrity_s it is at most %d, so that silence is shown within a minute", longestQuietTimeout.Milliseconds())
	}
	return nil
}

// CheckZone says why the device cannot be a relay of a zone. Every lease must end once a person takes any of the zone's
// relays, or one shows another plan's stamp. A reading that may be a minute old would show that too late.
func (d Device) CheckZone(zone *plan.Zone) error {
	if !d.Ageing().Ages() || !zone.Leases() {
		return nil
	}
	key := "fresh_within_s"
	if d.quiet() {
		key = "integrity_s"
	}
	return fmt.Errorf(`%s: the plan leases relays of this feeder, and no lease may rest on an old reading of any of them; `+
		`plan with --scheme modes, or with gateway = "plain" for all of the feeder's relays, or give this one another profile`, key)
}

// Patient returns the device with a timeout long enough for CheckLink to show that its own is too short.
func (d Device) Patient() Device {
	d.TimeoutMS = int(max(d.timeout(), device.QuietAnswer).Milliseconds())
	return d
}

// CheckLink names a timeout or a write bound that a relay's link cannot meet. It goes by the quickest of some readings, since a
// busy machine may hold up any one. A quiet relay's is also timed after a rest. A relay that cannot be read is left to other tests.
func (d Device) CheckLink(writeBound time.Duration, sleepUntil func(node.Time), now func() node.Time, read func() bool) error {
	if !d.Direct || d.Alive != "" || d.Protocol != DNP3 {
		return nil // a reading is not one round trip
	}
	timed := func() time.Duration {
		began := now()
		if !read() {
			return node.Never
		}
		return now() - began
	}
	trip := min(timed(), timed(), timed(), timed())
	if trip == node.Never {
		return nil
	}
	slowest := trip
	if d.quiet() {
		sleepUntil(now() + modemRests)
		if woke := timed(); woke != node.Never {
			slowest = woke
		}
	}
	// Three round trips make up for a lost packet. With the usual timeout, that only costs a new connection.
	if needs := slowest + 3*trip; d.TimeoutMS != 0 && d.timeout() < needs {
		return fmt.Errorf("timeout_ms: it is %d, but an answer can take %d ms on this link, or %d if a packet is lost: raise it, or leave it out",
			d.timeout().Milliseconds(), slowest.Milliseconds(), needs.Milliseconds())
	} else if d.timeout() < slowest+trip {
		return fmt.Errorf("timeout_ms: an answer can take %d ms on this link, so give %d or more", slowest.Milliseconds(), needs.Milliseconds())
	}
	if writeBound < trip {
		return fmt.Errorf("its write bound is %v, and a round trip on this link takes %v, so no select would last until its operate: "+
			"plan again with a longer write_bound in its type", writeBound, trip.Round(time.Millisecond))
	}
	return nil
}

// Misgivings names what a quiet relay's profile or plan asks for, and a cellular link cannot give. Another link may, so none is an error.
func (d Device) Misgivings(writeBound time.Duration) (each []string) {
	if !d.quiet() {
		return nil
	}
	if watch := d.Ageing().Watch; watch < time.Duration(d.IntegrityS)*time.Second {
		each = append(each, fmt.Sprintf("integrity_s is %d, but they are polled every %.0f s, so that silence is shown within a minute", d.IntegrityS, watch.Seconds()))
	}
	if d.timeout() < modemAnswers {
		each = append(each, fmt.Sprintf("timeout_ms is %d, and a cellular modem that sleeps can take %d ms to answer: leave it out", d.TimeoutMS, modemAnswers.Milliseconds()))
	}
	switches := milliseconds(d.SwitchMS, int(recloserSwitches.Milliseconds()))
	if needs := switches + cellularTrip + resendTakes; writeBound < needs {
		each = append(each, fmt.Sprintf("their write bound is %v, and a relay that switches in %v needs %v on a cellular link: plan again with a longer write_bound in their type",
			writeBound, switches, needs))
	}
	return each
}
