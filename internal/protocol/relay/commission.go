package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Bench is a bypassed relay whose node is stopped, and the person beside it. Each method returns
// once it is done, in real time or virtual.
type Bench interface {
	Now() node.Time
	SleepUntil(node.Time)
	Do(device.Command) device.Answer
	// CyclePower asks for the relay's supply to be cut and restored at once. It does not wait.
	CyclePower()
}

const (
	// benchLead is how long before the earliest fallback a relay is checked to be still on its group.
	benchLead = 30 * time.Millisecond
	// benchTries is how often a fallback is timed before giving up. On a busy machine most tries are late.
	benchTries = 25
	// benchPatience is how long the person has to cycle the power, and the relay to boot.
	benchPatience = 5 * time.Minute
)

// Commission watches a relay do all that a lease relies on: in each leased group, stay while pulsed,
// and fall back a timeout after the last pulse, no sooner; and power up on its default. It tells of each
// step. Unless it returns an error, Spec.Pass may be logged.
func Commission(spec Spec, bench Bench, tell func(step string)) error {
	if !spec.Leased() {
		return errors.New("the plan never leases this relay, so it needs no commissioning")
	}
	c := commissioning{spec, bench}
	err := c.run(tell)
	if err != nil {
		_, _, restoreErr := c.write(device.Select, spec.Default)
		if restoreErr != nil {
			return fmt.Errorf("%w; put it on group %d by hand before it returns to service", err, spec.Default)
		}
	}
	return err
}

type commissioning struct {
	Spec
	Bench
}

func (c commissioning) run(tell func(string)) error {
	for group := plan.Group(1); group < c.Default; group++ {
		tell(fmt.Sprintf("group %d: staying while pulsed, then falling back", group))
		err := errLate
		for try := 0; try < benchTries && errors.Is(err, errLate); try++ {
			err = c.fallsBack(group)
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	tell("powering up on the default")
	if err := c.powersUp(); err != nil {
		return fmt.Errorf("power-up: %w", err)
	}
	return nil
}

// write returns when it was sent and answered, having seen the relay on the group a write bound later.
func (c commissioning) write(op device.Op, group plan.Group) (sent, answered node.Time, err error) {
	sent = c.Now()
	if c.Do(device.Command{Op: op, Group: group, By: node.Never}).Outcome != device.Done {
		return 0, 0, errors.New("the relay did not accept a write")
	}
	answered = c.Now()
	return sent, answered, c.expect(answered+node.AtMost(c.WriteBound), group, "a write bound after a write")
}

func (c commissioning) expect(at node.Time, group plan.Group, when string) error {
	c.SleepUntil(at)
	switch r := c.Do(device.Command{Op: device.Read}).Reading; {
	case r == nil:
		return errors.New("the relay cannot be read")
	case r.Local || r.PickedUp:
		return errors.New("the relay is in local control, or picked up")
	case r.Group != group:
		return fmt.Errorf("%s, the relay was on group %d and not %d", when, r.Group, group)
	}
	return nil
}

// errLate says that a reading came too late to show anything.
var errLate = errors.New("the relay answered too late to time its fallback")

func (c commissioning) fallsBack(group plan.Group) error {
	selected, _, err := c.write(device.Select, group)
	if err != nil {
		return err
	}
	c.SleepUntil(selected + c.Timeout/2)
	sent, answered, err := c.write(device.Pulse, group)
	if err != nil {
		if answered > selected+node.AtLeast(c.Timeout) {
			return errLate
		}
		return err
	}
	earliest, latest := sent+node.AtLeast(c.Timeout), answered+node.AtMost(c.WriteBound+c.Timeout)
	if err := c.expect(earliest-benchLead, group, "just short of the timeout after a pulse"); err != nil {
		if c.Now() > earliest {
			return errLate
		}
		return err
	}
	if err := c.expect(latest, c.Default, "a timeout after the last pulse"); err != nil {
		return err
	}
	if c.Now() > latest+c.WriteBound {
		return errLate
	}
	return nil
}

// powersUp keeps the relay on a leased group until it goes away, and looks at once when it is back,
// before its timer could hide where it came up.
func (c commissioning) powersUp() error {
	if _, _, err := c.write(device.Select, 1); err != nil {
		return err
	}
	c.CyclePower()
	gone := node.Never
	for end := c.Now() + benchPatience; c.Now() < end; c.SleepUntil(c.Now() + retryInterval) {
		op, at := device.Pulse, c.Now()
		if gone != node.Never {
			op = device.Read
		}
		switch r := c.Do(device.Command{Op: op, By: node.Never}).Reading; {
		case r == nil:
			gone = min(gone, at)
		case gone == node.Never && r.Group == 1:
		case r.Group != c.Default:
			return fmt.Errorf("the relay came up on group %d and not %d", r.Group, c.Default)
		case gone == node.Never:
			return errors.New("the relay left its group without being seen to lose power")
		case c.Primary && c.Now()-gone < c.Timeout:
			return fmt.Errorf("the relay was back in under %v, which its backups rely on", c.Timeout)
		default:
			return nil
		}
	}
	return fmt.Errorf("the relay did not restart within %v", benchPatience)
}
