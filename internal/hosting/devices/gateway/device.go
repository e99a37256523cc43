package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Protocol is how a device is reached.
type Protocol string

// The protocols.
const (
	MMS     Protocol = "mms"
	Modbus  Protocol = "modbus"
	SunSpec Protocol = "sunspec"
)

// Device says where a relay or an inverter is, and what a relay's points are called. An MMS
// point is a name such as PROT/LLN0$SP$SGCB$ActSG. A Modbus point is TABLE:ADDRESS, or
// TABLE:ADDRESS.BIT, with addresses as they are sent, from 0.
type Device struct {
	Protocol Protocol `toml:"protocol" json:"protocol"`
	Address  string   `toml:"address" json:"address"`
	// Unit is the Modbus unit ID; the default is 1.
	Unit uint8 `toml:"unit,omitempty" json:"unit,omitempty"`

	// Select is written to change group.
	Select string `toml:"select,omitempty" json:"select,omitempty"`
	// Active gives the group in force. With MMS the default is Select.
	Active string `toml:"active,omitempty" json:"active,omitempty"`
	// ZeroBased says that the device calls its first group 0.
	ZeroBased bool `toml:"zero_based,omitempty" json:"zero_based,omitempty"`
	// Pickup lists the start signals of the relay's elements.
	Pickup []string `toml:"pickup,omitempty" json:"pickup,omitempty"`
	// Watchdog is a countdown in milliseconds. While it is at zero and nothing is picked up,
	// the relay must put itself on its default group.
	Watchdog string `toml:"watchdog,omitempty" json:"watchdog,omitempty"`

	// Deadband is the least change of an inverter's output that is saved for its own sake, in
	// thousandths of nameplate.
	Deadband int `toml:"deadband,omitempty" json:"deadband,omitempty"`

	// SwitchMS is the longest that the device takes to obey a write that it has accepted.
	SwitchMS  int `toml:"switch_ms,omitempty" json:"switch_ms,omitempty"`
	PollMS    int `toml:"poll_ms,omitempty" json:"poll_ms,omitempty"`
	TimeoutMS int `toml:"timeout_ms,omitempty" json:"timeout_ms,omitempty"`
}

func (d Device) withDefaults() Device {
	d.Unit = cmp.Or(d.Unit, 1)
	d.SwitchMS = cmp.Or(d.SwitchMS, 1000)
	d.TimeoutMS = cmp.Or(d.TimeoutMS, 500)
	if d.Protocol == SunSpec {
		d.PollMS, d.Deadband = cmp.Or(d.PollMS, 100), cmp.Or(d.Deadband, 10)
	}
	d.PollMS = cmp.Or(d.PollMS, 20)
	if d.Protocol == MMS {
		d.Active = cmp.Or(d.Active, d.Select)
	}
	return d
}

func (d Device) timeout() time.Duration { return time.Duration(d.TimeoutMS) * time.Millisecond }

func (d Device) switchTime() time.Duration { return time.Duration(d.SwitchMS) * time.Millisecond }

func (d Device) checkConnection() error {
	if host, _, err := net.SplitHostPort(d.Address); err != nil || host == "" {
		return fmt.Errorf("address: %q is not HOST:PORT", d.Address)
	}
	for _, limit := range [...]struct {
		key         string
		value, most int
	}{{"poll_ms", d.PollMS, 250}, {"timeout_ms", d.TimeoutMS, 5000}, {"switch_ms", d.SwitchMS, 5000}, {"deadband", d.Deadband, plan.FullOutput}} {
		if limit.value < 0 || limit.value > limit.most {
			return fmt.Errorf("%s: %d is not between 1 and %d", limit.key, limit.value, limit.most)
		}
	}
	return nil
}

// CheckRelay says why the device cannot be a relay with a ladder of that many groups.
func (d Device) CheckRelay(groups int) error {
	_, err := d.withDefaults().relayDialer(groups)
	return err
}

func (d Device) relayDialer(groups int) (func() (relayPort, error), error) {
	switch err := d.checkConnection(); {
	case d.Protocol != MMS && d.Protocol != Modbus:
		return nil, fmt.Errorf("protocol: a relay speaks %q or %q, not %q", MMS, Modbus, d.Protocol)
	case err != nil:
		return nil, err
	case len(d.Pickup) == 0:
		return nil, errors.New("pickup: list at least one start signal")
	case d.Watchdog == "" && groups > 1:
		// Sites go free when a zone falls silent, so only the default is right for ever.
		return nil, fmt.Errorf(`watchdog: none is given, so a dead gateway would strand the relay on one of its %d groups; give one, or plan the relay with gateway = "plain"`, groups)
	case d.Protocol == MMS:
		return mmsDialer(d)
	}
	return modbusDialer(d)
}

// CheckSite says why the device cannot be a site's inverter.
func (d Device) CheckSite(control plan.Control) error {
	if d.Protocol != SunSpec {
		return fmt.Errorf("protocol: a site speaks %q, not %q", SunSpec, d.Protocol)
	}
	if d.Select+d.Active+d.Watchdog != "" || len(d.Pickup) > 0 || d.ZeroBased {
		return errors.New("select, active, zero_based, pickup and watchdog are for relays")
	}
	if control == plan.Permit && d.SwitchMS == 0 {
		// Inverters differ too much for any default to be safe, and no register tells.
		return errors.New("switch_ms: give the longest that the inverter takes to obey a new limit")
	}
	return d.checkConnection()
}
