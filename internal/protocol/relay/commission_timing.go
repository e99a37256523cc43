package relay

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// W counts from a node's last look at its clock, and a test sees the relay only a round trip at a time. On a slow link the two
// differ by as much as W has to spare. So the link and the relay are each timed, by whichever tries a busy machine has held up least.

const (
	// timedMoves is how many moves are timed. Each has its readings fall at other times, and an even number ends where it began.
	timedMoves = 4
	// heldTries is how often a write is held for just too long. A try that the machine holds up further is refused, and shows nothing.
	heldTries = 3
)

// linkTimes are the least that a test has seen.
type linkTimes struct {
	// reading is how long one has taken, and write how long the relay has taken to accept a write that had left.
	reading, write time.Duration
}

// trip is the link's round trip. A reading may take several, and a write also the relay's own time.
func (l *linkTimes) trip() time.Duration { return min(l.reading, l.write) }

// noteWrite takes in one that was accepted, and returns the latest that it can have left.
func (l *linkTimes) noteWrite(sent, answered node.Time, a device.Answer) (left node.Time) {
	accepted := cmp.Or(a.AcceptedAt, answered)
	l.write = min(l.write, accepted-cmp.Or(a.LeftAt, sent))
	return accepted - l.trip()
}

// timeSwitch returns the least that the relay takes from getting a selection to being on its group. It starts and ends on from.
func (c commissioning) timeSwitch(from, to plan.Group) (took time.Duration, _ error) {
	for move := range time.Duration(timedMoves) {
		gap := max(c.link.reading, c.WriteBound/50)
		pause := gap * move / timedMoves
		w, err := c.givePausing(device.Select, to, pause)
		if err != nil {
			return 0, err
		}
		if w.shown != nil && w.shown.Group == from {
			took = max(took, c.link.trip()+pause-c.Lag)
		}
		for asked := c.Now(); asked < w.left+c.WriteBound; asked = max(c.Now(), asked+gap) {
			c.SleepUntil(asked)
			found, _ := c.look() // it may show no group as it switches, and expectMove judges where it ends
			if found == to {
				break
			}
			if found == from {
				took = max(took, asked-w.left-c.Lag)
			}
		}
		if err := c.expectMove(w.sent, w.left, to); err != nil {
			return 0, err
		}
		from, to = to, from
	}
	return max(took, c.link.write-c.link.trip()), nil // some relays accept a write only once they have switched
}

// landsInTime holds a selection until it could only just miss the write bound, and requires that the relay refuses it. A lease
// allows only for that bound, and so does a node that takes over. So it must cover the select's timeout and the change of group together.
//
// For a relay that is leased or has a standby, `commission` times four moves and the link. It then holds a write for what those leave of W, and
// fails a relay that takes it. Behind a front end a move cannot be timed, so only the select timeout is held to W.
//
//reference:devices Commissioning and the pass
func (c commissioning) landsInTime(from, to plan.Group) error {
	if _, _, err := c.write(device.Select, from); err != nil {
		return err
	}
	switches, err := c.timeSwitch(from, to)
	if err != nil {
		return err
	}
	stall := max(1, node.AtMost(c.WriteBound)-switches-c.link.trip()/2)
	for range heldTries {
		c.Do(device.Command{Op: device.Select, Group: to, By: node.Never, Stall: stall})
		if found, err := c.lookAt(c.Now() + node.AtMost(c.WriteBound)); err != nil || found == to {
			return cmp.Or(err, errLandsLate)
		}
	}
	return nil
}
