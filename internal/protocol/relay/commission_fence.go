package relay

import (
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A fence is judged by what the relay does, and not by its answer: logic behind an arm bit accepts a write, and then ignores it.

var (
	errNoFence   = errors.New("a write went with no select, so a converter could hold one: set the relay's controls to need a select, or give arm and direct = true")
	errTakenLate = errors.New("it took a write that was held for longer than the write bound: set its select timeout, or the timer for arm, to the write bound at most")
	errLandsLate = errors.New("it took a held write, and changed group after the write bound: shorten its select timeout, or the timer for arm, by the time that it takes to switch")
)

// hold arms a write, waits for longer than the write bound, and then sends it.
func (c commissioning) hold(op device.Op, group plan.Group) device.Answer {
	return c.Do(device.Command{Op: op, Group: group, By: node.Never, Stall: tooLate(c.WriteBound)})
}

// fencesLeases holds each write that a lease uses, since each may be a point of its own.
func (c commissioning) fencesLeases() error {
	for group := plan.Group(1); group <= c.Default; group++ {
		if err := retry(benchTries, func() error { return c.refusesSelection(group) }); err != nil {
			return fmt.Errorf("selecting group %d: %w", group, err)
		}
	}
	if err := retry(benchTries, c.refusesPulse); err != nil {
		return fmt.Errorf("pulsing: %w", err)
	}
	return retry(benchTries, func() error { return c.landsInTime(c.Default, 1) })
}

// refusesSelection tries a leased group from the default, and the default from a leased group.
func (c commissioning) refusesSelection(group plan.Group) error {
	from, staysUntil := c.Default, node.Never
	if group == c.Default {
		from = 1
	}
	_, _, err := c.write(device.Select, from)
	if err == nil && group == c.Default {
		// The wait for that write has used some of the timer up.
		var sent node.Time
		sent, _, err = c.give(device.Pulse, from)
		staysUntil = sent + node.AtLeast(c.Timeout)
	}
	if err != nil {
		return err
	}
	if c.hold(device.Select, group).Unfenced {
		return errNoFence
	}
	c.SleepUntil(c.Now() + node.AtMost(c.WriteBound))
	switch found, err := c.look(); {
	case err != nil || found == from:
		return err
	case c.Now() > staysUntil:
		return errLate
	}
	return errTakenLate
}

// refusesPulse holds one in the middle of a timeout, and expects the fallback as if there had been none.
func (c commissioning) refusesPulse() error {
	selected, answered, err := c.write(device.Select, 1)
	if err != nil {
		return err
	}
	fallen := answered + node.AtMost(c.WriteBound+c.Timeout)
	c.SleepUntil(selected + c.Timeout/2 - c.WriteBound/2)
	// A pulse that was taken would keep the group until then.
	keptUntil := c.Now() + c.WriteBound + node.AtLeast(c.Timeout)
	if c.hold(device.Pulse, 1).Unfenced {
		return errNoFence
	}
	inTime := c.Now() < selected+node.AtLeast(c.Timeout)
	c.SleepUntil(fallen)
	switch found, err := c.look(); {
	case err != nil:
		return err
	case found != c.Default:
		return errTakenLate
	case !inTime || c.Now() > keptUntil:
		return errLate
	}
	return nil
}

// fencesMode holds the selection of a default, from another. A relay that is never leased needs no fence: its node waits
// for a write that a converter may hold. But the relay is taken to keep to its write bound, so a select that it has must work.
func (c commissioning) fencesMode(group plan.Group) error {
	if !c.forLeases && c.Direct() && !c.Paired() {
		return nil
	}
	from, err := c.look()
	if err != nil || from == group {
		return err
	}
	unfenced := c.hold(device.Select, group).Unfenced
	switch found, err := c.lookAt(c.Now() + node.AtMost(c.WriteBound)); {
	case err != nil:
		return err
	case unfenced && c.forLeases:
		return errNoFence
	case !unfenced && found != from:
		return errTakenLate
	}
	return nil
}
