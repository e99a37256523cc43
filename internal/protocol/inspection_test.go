package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

var (
	holdTheTail    = wire.Ask{Place: []wire.Hold{tailHold}, ID: "job"}
	releaseTheTail = wire.Ask{Release: []wire.Hold{tailHold}}
)

func TestAReleaseWithNoIDLiftsAHoldOnlyIfNobodyCanHaveVisited(t *testing.T) {
	const visit = "panel-3 r0.2; run 100ms; hand-back r0.2"
	for story, lifts := range map[string]bool{
		"run 2m":                        true,
		"order fast-trip; run 3s":       true,
		"kill leader; run 3s":           true,
		"cut r0.2; run 9s; heal r0.2":   true,
		visit:                           false,
		visit + "; kill leader; run 3s": false,
		"cut r0.2; " + visit:            false,
		"start r0.2":                    false,
		"power-off r0.2; run 9s":        false,
		"cut r0.2; " + visit + "; run 9s; heal r0.2": false,
	} {
		for _, p := range []profile{{Path: model.Path{Events: true}}, quietRelays} {
			w := pathWorld(p)
			w.give(t, holdTheTail)
			w.play(t, story+"; run 2s")
			require.Equal(t, lifts, len(w.give(t, releaseTheTail).Holds) == 0, "%s, quiet: %v", story, p.quiet)
		}
	}
}

func TestAReleaseWithNoIDWaitsForAVisitWhoseReportIsLate(t *testing.T) {
	w := pathWorld(profile{Path: model.Path{Events: true, Held: time.Minute}, quiet: true})
	w.give(t, holdTheTail)
	w.play(t, "panel-4 r0.2; hand-back r0.2")
	require.Equal(t, []wire.Hold{tailHold}, w.give(t, releaseTheTail).Holds)
}

func TestAReleaseWithNoIDLiftsNoHoldOnAnOldOrStoredAnswer(t *testing.T) {
	for _, p := range []profile{frontEnd, {Path: model.Path{Unvouched: true}}} {
		w := pathWorld(p)
		w.give(t, holdTheTail)
		w.run(time.Minute)
		require.Equal(t, []wire.Hold{tailHold}, w.give(t, releaseTheTail).Holds)
	}
}

// rebooted is a relay's node whose clock has started again.
type rebooted struct {
	*relay.Node
	at node.Time
}

func (r rebooted) Receive(now node.Time, datagram []byte)  { r.Node.Receive(now-r.at, datagram) }
func (r rebooted) Answered(now node.Time, a device.Answer) { r.Node.Answered(now-r.at, a) }

func (r rebooted) Step(now node.Time) node.Time {
	return r.at + min(r.Node.Step(now-r.at), time.Hour)
}

func TestAReleaseWithNoIDLiftsNoHoldByTheClockOfAnotherBoot(t *testing.T) {
	w := pathWorld(profile{})
	w.give(t, holdTheTail)
	w.play(t, "kill r0.2; panel-3 r0.2; hand-back r0.2; run 1s")
	tail := w.members[firstWave]
	tail.machine, tail.driver, tail.due = rebooted{relay.Start(tick, tail.config(), relay.SpecOf(w.plan.Zones[0], 2), relay.NoPass, tail), w.now - tick}, nil, 0
	w.run(3 * time.Second)
	require.Equal(t, []wire.Hold{tailHold}, w.give(t, releaseTheTail).Holds)
}
