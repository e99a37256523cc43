package sites

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Transfer asks for the permit of a transfer or an island. With already, it reports one that is in
// force without a permit, which its zones must follow. may gives the caller's own refusal of a request.
// changing names the zones in which the caller knows of a change of plan, and has judged it by that.
func (d *Client) Transfer(ctx context.Context, site int, already bool, may func(site int) error, changing func(zone int) bool, who wire.Author) (Standing, error) {
	return d.askAway(ctx, site, already, may, changing, orderer{Author: who})
}

func (d *Client) askAway(ctx context.Context, site int, already bool, may func(site int) error, changing func(zone int) bool, who orderer) (Standing, error) {
	planned := &d.plan.Sites[site]
	if already && planned.Control != plan.Switched {
		return Standing{}, reply.Refuse(reply.TransferRefused, "%s is in no feeder that has modes, so ask for it in the usual way", planned.Name)
	}
	status := plan.Status{Connected: true, Output: plan.FullOutput}
	ctx = d.dispatcher.Arrive(ctx, dispatch.StatusOf(site), says{status: status, formed: already})
	tell := wire.Tell{Status: &status, Formed: already, Given: d.dispatcher.FirstGiven(ctx)}
	return d.untilInTurn(ctx, site, func(ctx context.Context) (Standing, error) { return d.transfer(ctx, planned, tell, may, changing, who) })
}

func (d *Client) transfer(ctx context.Context, planned *plan.Site, tell wire.Tell, may func(site int) error, changing func(zone int) bool, who orderer) (Standing, error) {
	idle, already := false, tell.Formed
	if !already {
		if err := may(planned.Index); err != nil {
			return Standing{}, d.leaveOpen(ctx, planned, err)
		}
		if planned.Refused != "" {
			return Standing{}, d.leaveOpen(ctx, planned, reply.Refuse(reply.TransferRefused, "the plan refuses %s: %s", planned.Name, planned.Refused))
		}
		// The gateways are asked beside the other checks. In turn, on a slow link, they would leave the node none of the wait.
		asking, stop := context.WithCancel(ctx)
		defer stop()
		ownPlan := make(chan error, 1)
		go func() { ownPlan <- d.onOwnPlan(asking, planned, changing) }()
		free, err := d.interlock(ctx, planned)
		if err != nil {
			return Standing{}, d.leaveOpen(ctx, planned, err)
		}
		defer free()
		var declined error
		idle, declined = d.foreseeDecline(ctx, planned)
		if err := <-ownPlan; err != nil {
			return Standing{}, d.leaveOpen(ctx, planned, err)
		}
		if declined != nil {
			return Standing{}, declined
		}
	}
	unproven := planned.Refused != "" // it is only reported, and has no permit to wait for
	s, err := d.orderSwitch(ctx, planned, who, tell, func(s Standing) bool {
		granted := s.Permitted || (s.inForce && already) || unproven
		declined := s.Declined != "" && !already
		return (s.Saved && granted) || declined
	})
	switch {
	case err != nil:
	case already && !s.Saved:
		err = reply.Refuse(reply.NotSaved, "%s has the report, but not all of its zones have saved it yet", s.Name)
	case s.inForce && !already && s.Declined != "" && attended(planned, s):
		err = mayBeOpen(planned, s.Declined)
	case s.Permitted || (s.inForce && already) || unproven:
	case s.inForce:
		err = reply.Refuse(reply.NotPermitted, "%s is closed away, but has no permit yet", s.Name)
	case s.Declined != "" && idle:
		return d.retract(ctx, planned, s)
	case s.Declined != "":
		err = staysAsked(s)
	case s.lapsed:
		err = reply.Refuse(reply.NotPermitted, "%s has had its permit, but its feeders do not confirm that now. If it is still open, do not close it. The request stands", s.Name)
	case s.Driven && !s.Known:
		err = reply.Refuse(reply.NotPermitted, "%s cannot be read, and may have closed. The request stands", s.Name)
	case s.Driven:
		err = reply.Refuse(reply.NotPermitted, "%s has not closed yet, and the request stands", s.Name)
	case attended(planned, s) && !s.Saved: // its node's disk may have failed too
		err = reply.Adding(reply.Refuse(reply.NotPermitted, "%s has no permit yet, and the request stands", s.Name), openingUnsaved)
	default:
		err = reply.Refuse(reply.NotPermitted, "%s has no permit yet, and the request stands", s.Name)
	}
	_, overtaken := errors.AsType[overtakenError](err)
	if idle && !overtaken && !s.Permitted && planned.Control != plan.Switched {
		go d.followRequest(context.WithoutCancel(ctx), planned)
	}
	return s, err
}

// Withdraw gives up the permit of a transfer or an island. Where the feeders have modes, it says that
// the switches are open, and waits until they may go back to their normal position. Elsewhere it says that they have.
// With already, it reports an island that has closed its boundary without a permit.
func (d *Client) Withdraw(ctx context.Context, site int, already bool, who wire.Author) (Standing, error) {
	planned := &d.plan.Sites[site]
	logged := planned.Control == plan.Switched
	home := func(s Standing) bool { return !logged || s.Position == reply.Positions[plan.Home] }
	stopped := func(s Standing) bool { return s.state == node.Halted }
	tell := wire.Tell{Status: new(plan.Status), Formed: already && logged, Given: d.dispatcher.FirstGiven(ctx)}
	ctx = d.dispatcher.Arrive(ctx, dispatch.StatusOf(site), says{formed: tell.Formed})
	s, err := d.untilInTurn(ctx, site, func(ctx context.Context) (Standing, error) {
		return d.orderSwitch(ctx, planned, orderer{Author: who}, tell, func(s Standing) bool { return s.Saved && (home(s) || stopped(s)) })
	})
	switch {
	case err != nil:
	case stopped(s): // a timeout would call for a repeat
		err = reply.Refuse(reply.TransferDeclined, "%s is withdrawn, but a hold, a person, a lockout or a restart of its node has stopped it since. Find out which, before you withdraw it again", s.Name)
	case s.state == node.Barred:
		d.watcher.Lock()
		defer d.watcher.Unlock()
		err = reply.Refuse(reply.NotPermitted, "%s", describe.Barred(planned, s.Position, d.watcher.ZonesOf(planned)...))
	case s.lapsed:
		err = reply.Refuse(reply.NotPermitted, "%s is withdrawn, but its feeders do not confirm now that its section may close. If it is still open, do not close it", s.Name)
	case s.Driven && !s.Known:
		err = reply.Refuse(reply.NotPermitted, "%s is withdrawn, but cannot be read, and may have closed its section", s.Name)
	case !home(s) && s.Driven:
		err = reply.Refuse(reply.NotPermitted, "%s is withdrawn, but its switchgear is not back yet", s.Name)
	case !home(s):
		err = reply.Refuse(reply.NotPermitted, "%s is withdrawn, but must stay open until its feeders' relays are back. "+
			"A feeder that has just been begun first needs the position of each of its other transfers", s.Name)
	case !s.Saved:
		err = reply.Refuse(reply.NotSaved, "%s is withdrawn, but not all of its zones have saved that yet", s.Name)
	}
	return s, err
}

// orderer is who gives a switch an order. isPosition says that they only give its position.
type orderer struct {
	wire.Author
	isPosition bool
}

// orderSwitch is tell, with an event that says who gave the order and why.
// An order that the node refuses has none.
func (d *Client) orderSwitch(ctx context.Context, site *plan.Site, who orderer, tell wire.Tell, enough func(Standing) bool) (Standing, error) {
	if tell.Formed {
		if err := d.takesReports(ctx, site); err != nil {
			return Standing{}, err
		}
	}
	e := picture.Event{Kind: "ordered", Site: site.Name, Text: "an operator withdraws " + site.Name, By: who.By, Reason: who.Reason}
	act := node.Act{Did: "withdraw", To: node.Site(site.Index), Deed: who.Deed()}
	if tell.Status.Connected {
		e.Text, act.Did = "an operator asks for "+site.Name, "transfer"
	}
	if tell.Formed || who.isPosition {
		e.Text, act.Of = "an operator reports that "+site.Name+" is "+map[bool]string{false: "in its normal position", true: "in force"}[tell.Status.Connected], "position"
	}
	act.At = d.date().UTC() // whole seconds would not tell a second order from a repeated remark
	tell.Remark = d.remarks.Seal(ctx, d.watcher.ZonesOf(site), act)
	var stored chan struct{}
	note := sync.OnceFunc(func() {
		for i := 0; i < len(site.Zones) && who.By+who.Reason != ""; i++ {
			e.At, e.Echo = time.Now(), i > 0
			d.watcher.Zones[site.Zones[i]].Notable(e)
		}
		stored = make(chan struct{})
		go func() {
			defer close(stored)
			d.remarks.Add(d.watcher.ZonesOf(site), act)
		}()
	})
	s, err := d.tell(ctx, site.Index, tell, func(s Standing) bool {
		note()
		return enough(s)
	})
	if refusal, ok := errors.AsType[*reply.Refusal](err); ok && (refusal.Code == reply.Unreachable || refusal.Code == reply.NotTaken) {
		e.Text += ", which is not known to have taken the order"
		note()
	}
	if mayGiveLeave := err == nil && enough(s) && !s.Driven; stored != nil && !mayGiveLeave { // a leave to close is good only for a moment
		select {
		case <-stored:
		case <-time.After(archive.RemarkWait):
		}
	}
	return s, err
}

// takesReports refuses a report of where switchgear stands before that is sent, and so overtakes an order.
func (d *Client) takesReports(ctx context.Context, site *plan.Site) error {
	if driven, _ := d.newest.driven.Load(site.Index); driven == false {
		return nil
	}
	s, err := d.Standing(ctx, site.Index) // it has not been heard, or its device may have been taken away since
	if err == nil && s.Driven {
		return hasDevice(site)
	}
	return err
}

// interlock refuses a transfer while another is under way on either feeder. It asks the other ties
// themselves, so it outlives the client, and each then refuses any request that another API had begun. This API's own are kept apart by claims.
// Between two switches with logged permits, the zones' logs see to that.
func (d *Client) interlock(ctx context.Context, planned *plan.Site) (free func(), err error) {
	feeders := d.names.Feeders(planned)
	var others []*plan.Site
	for i := range d.plan.Sites {
		other := &d.plan.Sites[i]
		rival := other.Transfer && other != planned && other.Refused == ""
		bothLogged := other.Control == plan.Switched && planned.Control == plan.Switched
		if rival && !bothLogged && slices.ContainsFunc(d.names.Feeders(other), func(f int) bool { return slices.Contains(feeders, f) }) {
			others = append(others, other)
		}
	}
	if len(others) == 0 {
		return func() {}, nil
	}
	if !d.claim(feeders, planned) {
		return nil, reply.Refuse(reply.TransferConflict, "another request for a transfer is under way on a feeder of %s", planned.Name)
	}
	free = func() { d.unclaim(feeders) }
	for _, other := range others {
		switch s, failure := d.tell(ctx, other.Index, wire.Tell{Checks: true}, func(Standing) bool { return true }); {
		case failure != nil:
			err = reply.Refuse(reply.TransferUnknown, "%s shares a feeder with %s, whose node does not answer", planned.Name, other.Name)
		case !s.Known:
			err = reply.Refuse(reply.TransferUnknown, "%s shares a feeder with %s, whose position has not been reported since its node started; "+
				"withdraw that one if it is in its normal position", planned.Name, other.Name)
		case s.Connected || s.claimed || s.Position == reply.Positions[plan.Away]:
			err = reply.Refuse(reply.TransferConflict, "%s shares a feeder with %s, which is asked for or in force", planned.Name, other.Name)
		}
		if err != nil {
			free()
			return nil, err
		}
	}
	return free, nil
}

// claim takes all of some feeders for a transfer, and reports whether it could. A repeat shares the first's claim.
func (d *Client) claim(feeders []int, site *plan.Site) bool {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	if slices.ContainsFunc(feeders, func(f int) bool { return d.feeders[f].claims > 0 && d.feeders[f].claimant != site }) {
		return false
	}
	for _, f := range feeders {
		d.feeders[f].claimant = site
		d.feeders[f].claims++
	}
	return true
}

func (d *Client) unclaim(feeders []int) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, f := range feeders {
		d.feeders[f].claims--
	}
}

// AttendedIn lists the places in a zone of the switches whose nodes have said that they work no switchgear.
func (d *Client) AttendedIn(z *picture.Zone) (places []int) {
	for i := range z.Plan.Sites {
		if site := &z.Plan.Sites[i]; site.Control == plan.Switched {
			if driven, _ := d.newest.driven.Load(site.Index); driven == false {
				places = append(places, i)
			}
		}
	}
	return places
}
