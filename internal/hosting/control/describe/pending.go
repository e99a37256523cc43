package describe

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Pending is an order for a transfer or an island that has not been carried out. A feeder may have its own settings ready
// for one, and so no change open, while the other feeder holds it up.
type Pending struct {
	Name string `json:"name"`
	// Withdrawn is set if the order is to go home.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// WaitsFor has what holds it up in its other feeders. The feeder's own relays are in its Change.
	WaitsFor []WaitIn `json:"waits_for"`

	stalled bool
}

// WaitIn is a Wait in some zone.
type WaitIn struct {
	picture.Wait
	Zone string `json:"zone"`
}

// pendingIn lists those of a zone whose leader has answered.
func pendingIn(z *picture.Zone, now time.Time, zonesOf func(*plan.Site) []*picture.Zone) (all []Pending) {
	for i := range z.View.Sites {
		site, heard := &z.Plan.Sites[i], &z.View.Sites[i]
		if !site.Transfer || site.Refused != "" {
			continue
		}
		p := Pending{Name: site.Name, Withdrawn: heard.Course.State == node.Returning, WaitsFor: []WaitIn{}}
		zones := zonesOf(site)
		asked := heard.Course.State.Ordered() && heard.Position != plan.Away
		if site.Control != plan.Switched {
			asked = heard.Saved.Status.Connected && slices.ContainsFunc(zones, func(other *picture.Zone) bool { return other.IsUnreadyFor(now, site) })
		}
		if !asked && !p.Withdrawn {
			continue
		}
		for _, other := range zones {
			if other != z {
				p.addWaitsOf(now, other, site)
			}
		}
		all = append(all, p)
	}
	return all
}

func (p *Pending) addWaitsOf(now time.Time, z *picture.Zone, site *plan.Site) {
	add := func(wait picture.Wait) { p.WaitsFor = append(p.WaitsFor, WaitIn{wait, z.Plan.Name}) }
	if z.State(now, 0) != picture.Live {
		p.stalled = true
		add(picture.Wait{Name: z.Plan.Name, Why: "has no leader that answers", Remedy: "check its agents"})
		return
	}
	if reason := z.ViewOf(site).Declines; reason != 0 && !p.Withdrawn {
		p.stalled = true
		add(picture.Wait{Name: z.Plan.Name, Why: "declines it (" + reason.String() + ")", Remedy: "withdraw it, or ask again once that is over"})
		return
	}
	change := z.Change(now)
	if change == nil {
		return
	}
	p.stalled = p.stalled || change.Stalled
	troubled := slices.DeleteFunc(change.WaitsFor, func(w picture.Wait) bool { return w.Why == "" })
	if len(troubled) == 0 {
		add(picture.Wait{Name: z.Plan.Name, Why: "is changing to " + change.To})
	}
	for _, wait := range troubled {
		add(wait)
	}
}

func (p *Pending) notice() reply.Notice {
	n := reply.Notice{Severity: "note", Text: p.Name + " is asked for, and is not in force yet"}
	if p.Withdrawn {
		n.Text = p.Name + " is withdrawn, and is not back yet"
	}
	if p.stalled {
		n.Severity = "warning"
	}
	var each []string
	for _, wait := range p.WaitsFor {
		each = append(each, wait.Name+", which "+wait.Why)
	}
	if len(each) > 0 {
		n.Text += ": it waits for " + reply.Listed(each, "; ")
	}
	return n
}
