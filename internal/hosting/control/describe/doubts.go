package describe

import (
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// doubts has, for each that a node can have of its relay, the code of the reason and its words.
var doubts = map[device.Doubt]struct{ code, text string }{
	device.BadPoint:     {"unreadable", "it refuses a point, or marks one as invalid, old, forced or chattering; its node's log names the point"},
	device.OutOfService: {"unreadable", "it says that it is off, blocked, under test or in trouble"},
	device.Stale:        {"unreadable", "the point that must change does not, so a converter may be answering for it"},
	device.NoGroup:      {"unreadable", "it shows no one group; check its profile against its node's log"},
	device.WrongStamp:   {"wrong_settings", "its stamp is not its plan's, so it holds other settings and nothing is proven of it; load it from that plan's groups.csv"},
	device.Fenceless:    {"pass_revoked", "it has taken a write with no select, or later than its write bound; mend its fence or plan with the true bound, and commission it again"},
	device.Unfit:        {"old_profile", "its profile must say more for a lease; its node's log says what"},
	device.Sluggish:     {"slow_device", "it answers writes too slowly for a lease; mend that, or plan with a longer write bound"},
}

// whyDoubted is nil unless a relay's node has a doubt of it.
func whyDoubted(z *picture.Zone, r int) *Reason {
	doubt, known := doubts[z.View.Relays[r].Doubt]
	if z.View.Relays[r].Settings == device.OtherSettings { // that outlasts a time in which it cannot be read
		doubt, known = doubts[device.WrongStamp]
	}
	if !known {
		return nil
	}
	return because(doubt.code, doubt.text)
}

// inDoubt reports whether a relay calls for an alarm. One that is unreadable does only once its leader has given
// it up, since it may show no group for a moment as it changes.
func inDoubt(z *picture.Zone, r int) bool {
	heard := &z.View.Relays[r]
	givenUp := heard.Unreadable && heard.Silent && whyDoubted(z, r) != nil
	return heard.Doubt == device.Fenceless || heard.Settings == device.OtherSettings || givenUp
}

// Misset names the relays in service that hold other settings than the plan's.
func Misset(z *picture.Zone) (names []string) {
	for r := range z.View.Relays {
		if z.View.Relays[r].Settings == device.OtherSettings && r != z.Out() {
			names = append(names, z.Plan.Relays[r].Name)
		}
	}
	return names
}

// doubtNotices names each relay that is in doubt, or kept from a lease by its profile or its speed.
func doubtNotices(z *picture.Zone) (notices []reply.Notice) {
	for r := range z.View.Relays {
		why, name := whyDoubted(z, r), z.Plan.Relays[r].Name
		if z.View.Relays[r].Unvouched {
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " " + picture.UnvouchedText + ": " + picture.UnvouchedRemedy})
		}
		switch {
		case z.View.Relays[r].Doubt == device.Forgetful:
			notices = append(notices, reply.Notice{Severity: "warning", Text: "the node of " + name + " cannot write its data folder, so a restart would forget what it has seen"})
		case z.View.Relays[r].Doubt == device.Mute:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " sends no events, so a person or a tag there is seen only at its next poll: " +
				"turn its unsolicited responses on, and give its points an event class"})
		case why == nil:
		case inDoubt(z, r):
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " is in doubt: " + why.Text})
		case !z.View.Relays[r].Unreadable:
			notices = append(notices, reply.Notice{Severity: "warning", Text: name + " is not leased: " + why.Text})
		}
	}
	return notices
}
