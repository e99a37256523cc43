package control

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// These alarms go by the positions and states in the zone's log, so they outlast its leader and the switch's node.

// uncovered names the switches that are closed where the zone's groups are not proven for that.
func (z *zone) uncovered() (names []string) {
	m := z.view.Modes
	for i, heard := range z.view.Sites {
		site := &z.plan.Sites[i]
		mode := z.plan.ModeFor(site.Index, m.In, m.Ordered)
		// With no mode of its own, only its permit shows that the relays are on groups which allow for it.
		covered := m.In == mode && m.Phase == node.Closed && site.Refused == "" && (mode != 0 || i == z.served() && m.Away)
		covered = covered && (z.out() < 0 || mode != 0 && z.plan.MayBypass(z.out(), mode))
		if heard.Position == plan.Away && !covered ||
			heard.Position == plan.Home && (heard.Positioned || heard.Saved.Seq > 0) && mode > 0 && m.In == mode && z.plan.Modes[mode-1].Isolated {
			names = append(names, site.Name)
		}
	}
	return names
}

// unshed names the machines that are connected in an island which must keep them off.
func (z *zone) unshed() (names []string) {
	for i, island := range z.view.Sites {
		for j, machine := range z.plan.Sites {
			if island.Position == plan.Away && z.view.Sites[j].Saved.Status.Connected && slices.Contains(z.plan.Sheds(z.plan.Sites[i].Index), machine.Index) {
				names = append(names, machine.Name)
			}
		}
	}
	return names
}

// barred says what a switch that is withdrawn waits for, in some of its zones.
func barred(site *plan.Site, position string, zones ...*zone) string {
	text := site.Name + " is withdrawn, but must stay " + position
	for _, z := range zones {
		mode := z.plan.ModeOf(site.Index)
		if z.view == nil || position != positions[plan.Away] || mode == 0 || !z.plan.Modes[mode-1].Isolated {
			continue
		}
		for r, heard := range z.view.Relays {
			if wait := z.trouble(r); wait.Why != "" && r != z.out() && !heard.Busy {
				return text + " while its relays could not go back. They wait for " + wait.Name + ", which " + wait.Why + ": " + wait.Remedy + ", or bypass it"
			}
		}
	}
	return text + " while another switch may need its section open, or its gateway is not heard"
}

// attendedIn lists the places in a zone of the switches whose nodes have said that they work no switchgear.
func (d *Client) attendedIn(z *zone) (places []int) {
	for i := range z.plan.Sites {
		if site := &z.plan.Sites[i]; site.Control == plan.Switched {
			if driven, _ := d.newest.driven.Load(site.Index); driven == false {
				places = append(places, i)
			}
		}
	}
	return places
}

// stopped tells of the switches that will not close by themselves. Nothing reads the position of an attended one.
func (z *zone) stopped(attended ...int) (notices []Notice) {
	for i, heard := range z.view.Sites {
		switch name, course := z.plan.Sites[i].Name, heard.Course; {
		case course.Reason == node.ClosedLate:
			notices = append(notices, Notice{"alarm", name + " has closed, and should not have: " + course.Reason.String() + ". Warn any crew on its line. Its next order ends this alarm"})
		case course.State == node.Halted && heard.Position == plan.Away:
			notices = append(notices, Notice{"alarm", name + " stays away until it is withdrawn again: " + cmp.Or(course.Reason.String(), "a person or a lockout has had it since, or may have while its gateway was down")})
		case course.State == node.Halted && course.Reason == 0 && slices.Contains(attended, i):
			notices = append(notices, Notice{"alarm", name + " was asked for and got no permit, so it counts as open until it is withdrawn or asked for again"})
		case course.State == node.Halted && course.Reason == 0:
			notices = append(notices, Notice{"alarm", name + " was opened by its protection or a person, and stays open until it is withdrawn or asked for"})
		case heard.Stranded && heard.Position != plan.Open:
			notices = append(notices, Notice{"alarm", name + " may have cut its load off: it had an order to move, and its gateway is not heard or cannot read it"})
		case heard.Stranded && course.State == node.Barred:
			notices = append(notices, Notice{"alarm", barred(&z.plan.Sites[i], positions[heard.Position], z)})
		case heard.Stranded:
			notices = append(notices, Notice{"alarm", name + " has cut its load off, and is not known to have closed again: its switchgear refuses, a relay holds it up, or its gateway is not heard or cannot read it. Its lines may be live"})
		case course.State == node.Barred:
			notices = append(notices, Notice{"warning", barred(&z.plan.Sites[i], positions[heard.Position], z)})
		case course.State != node.Void && course.State != node.Halted || heard.Position == plan.Away:
		case heard.Position == plan.Open:
			notices = append(notices, Notice{"alarm", name + " stays open until it is withdrawn or asked for again: " + course.Reason.String()})
		default:
			notices = append(notices, Notice{"warning", name + " has a request that will not be carried out: " + course.Reason.String()})
		}
	}
	return notices
}
