package describe

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Relay is what a zone's leader last heard from a relay.
type Relay struct {
	Name    string  `json:"name"`
	Node    node.ID `json:"node"`
	Zone    string  `json:"zone"`
	Machine string  `json:"machine,omitempty"`
	// Stale says that the zone is not live or its leader does not hear the relay, or its answers may be stored ones, so it may have left Group.
	Stale bool `json:"stale"`
	// Metered says that it can be silent for a minute before it is Stale. AgeS is how long ago it was last known to be on Group, if it is that or its reading is outdated.
	AgeS    *float64 `json:"age_s,omitempty"`
	Metered bool     `json:"metered"`
	// Group is nil if it has reported none, and Epoch if it holds none.
	Group    *plan.Group `json:"group"`
	Assigned plan.Group  `json:"assigned"`
	Default  plan.Group  `json:"default"`
	Groups   plan.Group  `json:"groups"`
	Epoch    *uint64     `json:"epoch"`
	Since    time.Time   `json:"since,omitzero"`
	// SinceDoubt is set if Since may be wrong by more than the links' delay.
	SinceDoubt string `json:"since_doubt,omitempty"`
	// LeaseS is the least time for which it keeps a group other than its default.
	LeaseS     float64  `json:"lease_s"`
	RoundTripS *float64 `json:"round_trip_s"`
	Silent     bool     `json:"silent"`
	Busy       bool     `json:"busy"`
	Pinned     bool     `json:"pinned"`
	Held       bool     `json:"held"`
	Fuse       bool     `json:"fuse"`
	Local      bool     `json:"local"`
	Unwritable bool     `json:"unwritable"`
	// Commissioning is empty if it needs none. Pass is the digest that was logged for it, in hex.
	Commissioning string `json:"commissioning,omitempty"`
	Pass          string `json:"pass,omitempty"`
	// Settings is what its stamp has shown, and Stamp what the plan gives it. A fuse has neither.
	Settings string     `json:"settings,omitempty"`
	Stamp    plan.Stamp `json:"stamp,omitempty"`
	// InControl says that a person has yet to hand it back.
	InControl bool `json:"in_control,omitempty"`
	// Astray says that it is on a default that no leader gave it.
	Astray bool `json:"astray"`
	// Why is nil if it is assigned the fastest group that it can have.
	Why *Reason `json:"why,omitempty"`
	// Tagged says that it last showed a hot-line tag, and Spared that its feeder, which is at rest, could do without it.
	Tagged bool `json:"tagged,omitempty"`
	Spared bool `json:"may_bypass,omitempty"`
}

// How a relay's commissioning stands.
const (
	passed         = "passed"
	uncommissioned = "missing"
	// changed says that the pass is for another device, or other settings.
	changed = "changed"
	revoked = "revoked"
	// void says that the log has the pass, and the gateway's own folder does not.
	void = "void"
)

func relayOf(z *picture.Zone, now time.Time, r int, live bool) Relay {
	heard, word, planned := &z.View.Relays[r], &z.Words[r], &z.Plan.Relays[r]
	relay := Relay{
		Name: planned.Name, Node: node.Relay(z.Plan.Index, r), Zone: z.Plan.Name, Stale: !live,
		Assigned: z.View.Certificate.Groups[r], Default: planned.Default(), Groups: planned.Groups(), Held: z.Held(wire.OneRelay, r), Fuse: planned.IsFuse(),
	}
	if relay.Fuse { // it has no node to hear from
		relay.Group = new(relay.Default)
		return relay
	}
	relay.Tagged, relay.Spared = slices.Contains(z.Tagged(), z.Plan.Relays[r].Name), z.SparesNow(r)
	if word.Stay != 0 {
		relay.Group, relay.Since, relay.SinceDoubt = new(word.Group), word.Since.UTC(), picture.DoubtOf(&word.Move)
		if word.Mover != node.ByGrant && word.Mover != node.ByFallback { // as in the record, a reading stands for a guess
			relay.Since = relay.Since.Add(word.Unwatched)
		}
	}
	if word.Stay != 0 && word.Group < relay.Default && !heard.Local {
		relay.LeaseS = timeLeft(z, now, heard.Lease)
	}
	relay.AgeS, relay.Metered = word.AgeS(now), word.Metered
	relay.Epoch, relay.RoundTripS = reply.Known(word.HeldEpoch), reply.Known(reply.Seconds(heard.RoundTrip))
	relay.Stale = !live || unread(heard) || heard.Unvouched || word.Outdated
	relay.Silent, relay.Busy, relay.Pinned, relay.Local, relay.Unwritable = word.Silent, heard.Busy, heard.Pinned, heard.Local, heard.Unwritable
	relay.Commissioning, relay.Pass = commissioningOf(z, r), reply.PassText(heard.Pass)
	relay.Settings, relay.Stamp = heard.Settings.String(), planned.Stamp
	if relay.Stale && heard.Settings == device.Checked { // it may have been loaded since
		relay.Settings = device.Unread.String()
	}
	relay.InControl = heard.InControl
	relay.Astray, relay.Why = heard.Astray, whyPinned(z, r)
	return relay
}

// unread reports whether its leader has no present reading of a relay.
func unread(heard *wire.RelayView) bool { return heard.Silent || heard.Unheard || heard.Unreadable }

func commissioningOf(z *picture.Zone, r int) string {
	switch heard := &z.View.Relays[r]; {
	case !z.Plan.Relays[r].Leased():
		return ""
	case heard.Revoked:
		return revoked
	case heard.Pass == 0:
		return uncommissioned
	case heard.Digest != 0 && heard.Digest != heard.Pass:
		return changed
	case heard.Untested:
		return void
	}
	return passed
}
