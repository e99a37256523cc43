package describe

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// These alarms go by the positions and states in the zone's log, so they outlast its leader and the switch's node.

// unshed names the machines that are connected in an island which must keep them off.
func unshed(z *picture.Zone) (names []string) {
	for i, island := range z.View.Sites {
		for j, machine := range z.Plan.Sites {
			if island.Position == plan.Away && z.View.Sites[j].Saved.Status.Connected && slices.Contains(z.Plan.Sheds(z.Plan.Sites[i].Index), machine.Index) {
				names = append(names, machine.Name)
			}
		}
	}
	return names
}

// Barred says what a switch that is withdrawn waits for, in some of its zones.
func Barred(site *plan.Site, position string, zones ...*picture.Zone) string {
	text := site.Name + " is withdrawn, but must stay " + position
	for _, z := range zones {
		if z.View == nil {
			continue
		}
		if silent := z.SilentBeside(z.PlaceOf(site.Index)); len(silent) > 0 {
			return text + ". It waits for " + silent[0].Name + ", which " + silent[0].Why + ": " + silent[0].Remedy
		}
		mode := z.Plan.ModeOf(site.Index)
		if position != reply.Positions[plan.Away] || mode == 0 || !z.Plan.Modes[mode-1].Isolated {
			continue
		}
		for r, heard := range z.View.Relays {
			if wait := z.Trouble(r); wait.Why != "" && r != z.Out() && !heard.Busy {
				return text + " while its relays could not go back. They wait for " + wait.Name + ", which " + wait.Why + ": " + wait.Remedy + ", or bypass it"
			}
		}
	}
	return text + " while another switch may need its section open, or its gateway is not heard"
}

// switchNotices tells of the switches that will not close by themselves. Nothing reads the position of an attended one.
func switchNotices(z *picture.Zone, attended ...int) (notices []reply.Notice) {
	for i, heard := range z.View.Sites {
		switch name, course := z.Plan.Sites[i].Name, heard.Course; {
		case course.Reason == node.ClosedLate:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " has closed, and should not have: " + course.Reason.String() + ". Warn any crew on its line. Its next order ends this alarm"})
		case course.State == node.Halted && heard.Position == plan.Away:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " stays away until it is withdrawn again: " + cmp.Or(course.Reason.String(), "a person or a lockout has had it since, or may have while its gateway was down")})
		case course.State == node.Halted && course.Reason == 0 && slices.Contains(attended, i):
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " was asked for and got no permit, so it counts as open until it is withdrawn or asked for again"})
		case course.State == node.Halted && course.Reason == 0:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " was opened by its protection or a person, and stays open until it is withdrawn or asked for"})
		case heard.Stranded && heard.Position != plan.Open:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " may have cut its load off: it had an order to move, and its gateway is not heard or cannot read it"})
		case heard.Stranded && course.State == node.Barred:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: Barred(&z.Plan.Sites[i], reply.Positions[heard.Position], z)})
		case heard.Stranded:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " has cut its load off, and is not known to have closed again: its switchgear refuses, a relay holds it up, or its gateway is not heard or cannot read it. Its lines may be live"})
		case course.State == node.Barred:
			notices = append(notices, reply.Notice{Severity: "warning", Text: Barred(&z.Plan.Sites[i], reply.Positions[heard.Position], z)})
		case (course.State != node.Void && course.State != node.Halted) || heard.Position == plan.Away:
		case heard.Position == plan.Open:
			notices = append(notices, reply.Notice{Severity: "alarm", Text: name + " stays open until it is withdrawn or asked for again: " + course.Reason.String()})
		default:
			notices = append(notices, reply.Notice{Severity: "warning", Text: name + " has a request that will not be carried out: " + course.Reason.String()})
		}
	}
	return notices
}
