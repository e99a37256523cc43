package relay

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// W counts from a node's last look at its clock, and a test sees the relay only a round trip at a time. On a slow link the two
// differ by as much as W has to spare. So the link and the relay are each timed, by whichever tries a busy machine has held up least.

const (
	// timedMoves is enough to time a move to a 500th of the write bound. An even number ends where it began.
	timedMoves = 10
	// fewestMoves are made even if the first shows at once, since another may be slower.
	fewestMoves = 4
	// heldTries is how often a write is held for just too long. A try that the machine holds up further is refused, and shows nothing.
	heldTries = 3
	// With readings as quick as sharpReading, what is left in doubt is mostly the testing machine's own delays.
	sharpReading = 5 * time.Millisecond
)

// linkTimes are the least that a test has seen.
type linkTimes struct {
	// reading is how long one has taken, and write how long the relay has taken to accept a write that had left.
	reading, write time.Duration
	// arming is how long a write has taken to arm.
	arming time.Duration
}

// trip is the link's round trip. A reading may take several, and a write also the relay's own time.
func (l *linkTimes) trip() time.Duration { return min(l.reading, l.write) }

// noteWrite takes in one that was accepted, and returns the latest that it can have left.
func (l *linkTimes) noteWrite(sent, answered node.Time, a device.Answer) (left node.Time) {
	accepted := cmp.Or(a.AcceptedAt, answered)
	l.write = min(l.write, accepted-cmp.Or(a.LeftAt, sent))
	l.arming = min(l.arming, cmp.Or(a.Arming, node.Never))
	return accepted - l.trip()
}

// switchTime is between what a relay has been seen to take from getting a selection to being on its group.
type switchTime struct{ least, most time.Duration }

// timeSwitch bisects the pause after which a reading shows a move. It starts and ends on from.
// That takes all moves to be alike, so each is also followed by further readings, which are coarser. If those show a slower move, they count.
func (c commissioning) timeSwitch(from, to plan.Group) (switchTime, error) {
	var early, least time.Duration
	var slowest switchTime
	late := c.WriteBound
	for move := range timedMoves {
		pause := (early + late) / 2
		if move == 0 {
			pause = 0
		}
		w, err := c.givePausing(device.Select, to, pause)
		if err != nil {
			return switchTime{}, err
		}
		if w.shown != nil && w.shown.Group == to {
			late = pause
		} else {
			early = pause // it may show no group as it switches
			followed := c.followMove(w.left, from, to)
			slowest = switchTime{max(slowest.least, followed.least), max(slowest.most, followed.most)}
		}
		if w.shown != nil && w.shown.Group == from {
			least = max(least, c.link.trip()+pause-c.Lag)
		}
		if err := c.expectMove(w.sent, w.left, to); err != nil {
			return switchTime{}, err
		}
		if from, to = to, from; late == 0 && move%2 == 1 && move+1 >= fewestMoves {
			break
		}
	}
	accepts := c.link.write - c.link.trip() // some relays accept a write only once they have switched
	timed := switchTime{least: max(accepts, least), most: accepts + late + c.link.reading}
	if slowest.least > timed.most {
		return slowest, nil
	}
	return timed, nil
}

// followMove reads the relay until it shows a selection that had left by a time.
func (c commissioning) followMove(left node.Time, from, to plan.Group) (took switchTime) {
	gap := max(c.link.reading, c.WriteBound/50)
	for asked := c.Now(); asked < left+c.WriteBound; asked = max(c.Now(), asked+gap) {
		c.SleepUntil(asked)
		found, _ := c.look() // expectMove judges where it ends
		if found == to {
			break
		}
		if found == from {
			took.least = max(0, asked-left-c.Lag)
		}
	}
	took.most = c.Now() - left
	return took
}

// landsInTime requires that the relay refuses a selection which is held until it could only just miss the write bound. A lease
// allows only for that bound, and so does a node that takes over. So it must cover the select's timeout and the change of group together.
//
// For a relay that is leased or has a standby, `commission` times the link and up to ten moves. It then holds a write for what the move leaves of W, and
// fails a relay that takes it. If the moves differ, the slowest counts. Where a reading takes up to 5 ms, a move lasts until the last one that does not show it.
// Elsewhere, one that is quicker than a reading, or behind a front end, counts as lasting until a reading shows it. If the relay could pass
// only with a quicker one, the test goes by `switch_ms`, and cannot judge without it.
//
//reference:devices Commissioning and the pass
func (c commissioning) landsInTime(from, to plan.Group) error {
	if _, _, err := c.write(device.Select, from); err != nil {
		return err
	}
	timed, err := c.timeSwitch(from, to)
	if err != nil {
		return err
	}
	if showsMoves := c.link.reading <= sharpReading && c.Lag == 0; showsMoves {
		return c.refusesLate(to, timed.least)
	}
	if stated := c.Switches(); stated != 0 {
		return c.refusesLate(to, max(timed.least, min(stated, timed.most)))
	}
	if err := c.refusesLate(to, timed.most); !errors.Is(err, errLandsLate) {
		return err
	}
	if _, _, err := c.write(device.Select, from); err != nil {
		return err
	}
	return cmp.Or(c.refusesLate(to, timed.least), errUntimed)
}

// refusesLate holds a selection for what a time to switch leaves of the write bound. The relay's select timeout also runs for a round trip.
func (c commissioning) refusesLate(to plan.Group, switches time.Duration) error {
	stall := max(1, node.AtMost(c.WriteBound)-switches-min(c.link.trip(), c.link.arming))
	for range heldTries {
		c.Do(device.Command{Op: device.Select, Group: to, By: node.Never, Stall: stall})
		if found, err := c.lookAt(c.Now() + node.AtMost(c.WriteBound)); err != nil || found == to {
			return cmp.Or(err, errLandsLate)
		}
	}
	return nil
}

var errUntimed = fmt.Errorf("%w: its readings are too slow to show whether its select timeout leaves it time to switch: "+
	"give the maker's time to switch as switch_ms, or shorten that timeout", ErrUnjudged)
