package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// SwitchPoints are those of the controller of a transfer's or an island's switches.
type SwitchPoints struct {
	// A pulse on ToHome, ToOpen or ToAway moves the switchgear to that position.
	ToHome string `toml:"to_home" json:"to_home"`
	ToOpen string `toml:"to_open" json:"to_open"`
	ToAway string `toml:"to_away" json:"to_away"`
	// The signal AtHome, AtOpen or AtAway is on while it is in that position.
	AtHome string `toml:"at_home" json:"at_home"`
	AtOpen string `toml:"at_open" json:"at_open"`
	AtAway string `toml:"at_away" json:"at_away"`
	// Request is on while it should be away. A pulse on Ask turns that on, and one on Withdraw off.
	Request  string `toml:"request" json:"request"`
	Ask      string `toml:"ask" json:"ask"`
	Withdraw string `toml:"withdraw" json:"withdraw"`
}

// each yields every point with its key.
func (s *SwitchPoints) each(yield func(key string, point *string) bool) {
	for field, value := range reflect.ValueOf(s).Elem().Fields() {
		if !yield("switch."+field.Tag.Get("toml"), value.Addr().Interface().(*string)) {
			return
		}
	}
}

// keyOf is the first key that has a point, if any does.
func (s *SwitchPoints) keyOf(text string) string {
	if s == nil {
		return ""
	}
	for key, point := range s.each {
		if strings.TrimPrefix(*point, "!") == text {
			return key
		}
	}
	return ""
}

// Switchgear is driven as a relay that has a bit for each group: its three positions, in their order, and then these.
const (
	askBit plan.Group = 4 + iota
	withdrawBit
)

// asRelay gives switchgear's points a relay's names. Its request stands in for a pickup.
func (d Device) asRelay() Device {
	if s := d.Switch; s != nil {
		d.SelectBits = []string{s.ToHome, s.ToOpen, s.ToAway, s.Ask, s.Withdraw}
		d.ActiveBits, d.Pickup = []string{s.AtHome, s.AtOpen, s.AtAway}, []string{s.Request}
	}
	return d
}

// WriteBound is how soon switchgear obeys a write, if ever.
func (d Device) WriteBound() time.Duration { return milliseconds(d.SwitchMS, 0) }

// CheckSwitch says why the device cannot be the switchgear of a transfer or an island.
func (d Device) CheckSwitch() error {
	err := d.checkSwitchPoints()
	if err == nil && !d.Vouched() {
		return errUnvouchedSwitch
	}
	return err
}

// errUnvouchedSwitch refuses a profile. A node that an earlier release gave one still starts, since others may share its process,
// but believes no reading, and so makes no move.
var errUnvouchedSwitch = doubt{errors.New("switchgear needs alive or direct, or a converter's store could show a closed tie as open: " +
	"give alive a point that keeps changing, or direct = true if no converter or concentrator stands before it"), device.Stale}

func (d Device) checkSwitchPoints() error {
	switch {
	case d.Switch == nil:
		return errors.New("switch: a transfer or an island needs a profile that has this table")
	case d.ReadsStamp() || d.Select+d.Active+d.Pulse+d.WasLeased+d.Watchdog+d.Tag != "" || len(d.SelectBits)+len(d.ActiveBits)+len(d.Pickup) > 0 || d.ZeroBased || d.ActiveEarly:
		return errors.New("switch: of a relay's points, switchgear has only local, arm, healthy and alive")
	case d.Local == "":
		return errors.New("local: none is given, so a switch that a person or its protection has opened would be closed again")
	case d.SwitchMS == 0:
		return errors.New("switch_ms: give the longest that the switchgear takes to make a move")
	}
	for key, point := range d.Switch.each {
		if *point == "" {
			return fmt.Errorf("%s: none is given", key)
		}
		if first := d.Switch.keyOf(strings.TrimPrefix(*point, "!")); first != key {
			return fmt.Errorf("%s: %q is in %s already", key, *point, first)
		}
	}
	_, err := d.asRelay().relayOpener()
	return cmp.Or(d.checkKeys(), err)
}

// SwitchDriver is a device.Switch with real switchgear behind it.
type SwitchDriver struct {
	relay *RelayDriver
	// local is from the last reading, and withheld says that the command under way was therefore not sent.
	local, withheld bool
}

// NewSwitchDriver returns a driver that is not yet connected. Run must be started too.
func NewSwitchDriver(host Host, d Device) (*SwitchDriver, error) {
	if err := d.checkSwitchPoints(); err != nil {
		return nil, err
	}
	relay, err := NewRelayDriver(host, d.asRelay())
	return &SwitchDriver{relay: relay}, err
}

// Do implements device.Switch.
func (s *SwitchDriver) Do(c device.SwitchCommand) {
	command := device.Command{Op: device.Select, Group: plan.Group(c.To) + 1, By: c.By}
	switch s.withheld = c.Writes() && s.local; {
	case s.withheld || !c.Writes():
		command = device.Command{Op: device.Read}
	case c.Ask && c.To == plan.Away:
		command.Group = askBit
	case c.Ask:
		command.Group = withdrawBit
	}
	s.relay.Do(command)
}

// Run talks to the switchgear for a node until the context ends.
func (s *SwitchDriver) Run(ctx context.Context, to device.SwitchNode) {
	s.relay.Run(ctx, switchAnswers{to, s})
}

// switchAnswers is a device.RelayNode in front of a switch's node.
type switchAnswers struct {
	device.SwitchNode
	driver *SwitchDriver
}

func (s switchAnswers) Answered(now node.Time, a device.Answer) {
	answer := device.SwitchAnswer{Outcome: a.Outcome, Local: a.Local, Travels: a.Doubt == device.NoGroup, Unfenced: a.Unfenced || a.BySelect}
	answer.Events.Visited = a.Events.Visited
	for position := range answer.Events.Reached {
		answer.Events.Reached[position] = a.Events.Groups.Has(plan.Group(position + 1))
	}
	if last := a.Events.Last; last != plan.Inactive {
		answer.Events.Last = plan.Position(last - 1)
	}
	if s.driver.withheld {
		answer.Outcome = device.Refused
	}
	if r := a.Reading; r != nil {
		answer.Reading, s.driver.local = &device.SwitchReading{Position: plan.Position(r.Group - 1), Asks: r.PickedUp, Local: r.Local}, r.Local
	}
	s.SwitchNode.Answered(now, answer)
}
