package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Transfer asks for the permit of a transfer or an island. With already, it reports one that is in
// force without a permit, which its zones must follow.
func (d *Client) Transfer(ctx context.Context, site int, already bool, who wire.Author) (Standing, error) {
	planned := &d.Plan.Sites[site]
	switch {
	case already && planned.Control != plan.Switched:
		return Standing{}, Refuse(TransferRefused, "%s is in no feeder that has modes, so ask for it in the usual way", planned.Name)
	case planned.Refused != "" && !already:
		return Standing{}, Refuse(TransferRefused, "the plan refuses %s: %s", planned.Name, planned.Refused)
	}
	if !already {
		free, err := d.interlock(ctx, planned)
		if err != nil {
			return Standing{}, err
		}
		defer free()
	}
	d.noteOrder(planned, "asks for", who)
	tell := wire.Tell{Status: &plan.Status{Connected: true, Output: plan.FullOutput}, Formed: already}
	s, err := d.tell(ctx, site, tell, func(s Standing) bool { return s.Saved && s.Permitted || s.Declined != "" && !already })
	switch {
	case err != nil:
	case already && !s.Saved:
		err = Refuse(NotSaved, "%s has the report, but not all of its zones have saved it yet", s.Name)
	case s.Permitted:
	case s.Declined != "":
		code := TransferDeclined
		if s.reason == node.ServingAnother {
			code = TransferConflict
		}
		err = Refuse(code, "%s is declined by %s. Withdraw it before asking again", s.Name, s.Declined)
	case s.Driven:
		err = Refuse(NotPermitted, "%s has not closed yet, and the request stands", s.Name)
	default:
		err = Refuse(NotPermitted, "%s has no permit yet, and the request stands", s.Name)
	}
	return s, err
}

// Withdraw gives up the permit of a transfer or an island. Where the feeders have modes, it says that
// the switches are open, and waits until they may go back to their normal position. Elsewhere it says that they have.
// With already, it reports an island that has closed its boundary without a permit.
func (d *Client) Withdraw(ctx context.Context, site int, already bool, who wire.Author) (Standing, error) {
	planned := &d.Plan.Sites[site]
	d.noteOrder(planned, "withdraws", who)
	if planned.Control != plan.Switched {
		return d.Report(ctx, site, plan.Status{})
	}
	s, err := d.tell(ctx, site, wire.Tell{Status: new(plan.Status), Formed: already}, func(s Standing) bool { return s.Saved && s.Position == positions[plan.Home] })
	switch {
	case err != nil:
	case s.Position != positions[plan.Home] && s.Driven:
		err = Refuse(NotPermitted, "%s is withdrawn, but its switchgear is not back yet", s.Name)
	case s.Position != positions[plan.Home]:
		err = Refuse(NotPermitted, "%s is withdrawn, but must stay open until its feeders' relays are back. "+
			"A feeder that has just been begun first needs the position of each of its other transfers", s.Name)
	case !s.Saved:
		err = Refuse(NotSaved, "%s is withdrawn, but not all of its zones have saved that yet", s.Name)
	}
	return s, err
}

// noteOrder keeps who gave an order to a switch, and why. Its node has no place for that.
func (d *Client) noteOrder(site *plan.Site, text string, who wire.Author) {
	for i := 0; i < len(site.Zones) && who.By+who.Reason != ""; i++ {
		d.zones[site.Zones[i]].notable(Event{
			At: time.Now(), Kind: "ordered", Site: site.Name, Text: "an operator " + text + " " + site.Name, By: who.By, Reason: who.Reason, echo: i > 0,
		})
	}
}

// feeders are those that a transfer or an island changes.
func (d *Client) feeders(site *plan.Site) []int {
	return d.fed[Thing{Kind: site.Kind(), Name: site.Name}]
}

// feedersOf takes a plan that is numbered as the grid is.
func feedersOf(g *grid.Grid, p *plan.Plan) map[Thing][]int {
	fed := map[Thing][]int{}
	for place, site := range p.Sites[len(g.Sites):] {
		if thing := (Thing{Kind: site.Kind(), Name: site.Name}); site.Island {
			fed[thing] = []int{g.Islands[place-len(g.Transfers)].Feeder}
		} else {
			fed[thing] = []int{g.Transfers[place].From, g.Transfers[place].To}
		}
	}
	return fed
}

// interlock refuses a transfer while another is under way on either feeder. It asks the other ties
// themselves, so it outlives the client. Between two switches with logged permits, the zones' logs see to that.
func (d *Client) interlock(ctx context.Context, planned *plan.Site) (free func(), err error) {
	feeders := d.feeders(planned)
	var others []*plan.Site
	for i := range d.Plan.Sites {
		other := &d.Plan.Sites[i]
		if other.Transfer && other != planned && other.Refused == "" && (other.Control != plan.Switched || planned.Control != plan.Switched) &&
			slices.ContainsFunc(d.feeders(other), func(f int) bool { return slices.Contains(feeders, f) }) {
			others = append(others, other)
		}
	}
	if len(others) == 0 {
		return func() {}, nil
	}
	if !d.claim(feeders, true) {
		return nil, Refuse(TransferConflict, "another request for a transfer is under way on a feeder of %s", planned.Name)
	}
	free = func() { d.claim(feeders, false) }
	for _, other := range others {
		switch s, failure := d.Standing(ctx, other.Index); {
		case failure != nil:
			err = Refuse(TransferUnknown, "%s shares a feeder with %s, whose node does not answer", planned.Name, other.Name)
		case !s.Known:
			err = Refuse(TransferUnknown, "%s shares a feeder with %s, whose position has not been reported since its node started; "+
				"withdraw that one if it is in its normal position", planned.Name, other.Name)
		case s.Connected:
			err = Refuse(TransferConflict, "%s shares a feeder with %s, which is asked for or in force", planned.Name, other.Name)
		}
		if err != nil {
			free()
			return nil, err
		}
	}
	return free, nil
}

// claim takes or frees all of some feeders, and reports whether it could.
func (d *Client) claim(feeders []int, claimed bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(feeders, func(f int) bool { return d.zones[f].claimed == claimed }) {
		return false
	}
	for _, f := range feeders {
		d.zones[f].claimed = claimed
	}
	return true
}
