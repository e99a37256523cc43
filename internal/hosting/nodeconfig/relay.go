package nodeconfig

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// Pass is what the log holds once a relay's device has been commissioned as it is configured.
func (c *Config) Pass() uint64 { return c.Relay.Pass(c.Device.Identity()) }

// Spec is a relay's, less a stamp that its profile cannot read, and with the age that its profile allows a reading.
func (c *Config) Spec() relay.Spec {
	spec := *c.Relay
	spec.Ageing, spec.SlowToFail, spec.ReadsTag = c.Device.Ageing(), c.Device.SlowToFail(), c.Device.Tag != ""
	if !c.Device.ReadsStamp() {
		spec.Stamp = plan.NoStamp
	}
	return spec
}

// Unleased says why a relay that has several groups must stay on its default, or is empty.
func (c *Config) Unleased() string {
	switch {
	case c.Relay == nil || c.Device == nil || c.Relay.Default == 1:
		return ""
	case !c.Relay.Leased():
		return "its plan has no heartbeat for it, as in one made for a countdown: plan again, and roll the new plan out"
	}
	return c.Device.Unleased()
}
