package sites

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A node forgets the position of a hand-operated tie when it restarts, and one server has hundreds.

// Ties are the transfers whose positions are waited for.
type Ties struct {
	Awaited []Tie `json:"awaited"`
	// Unheard names those whose nodes do not answer, and may be waiting too.
	Unheard []string `json:"unheard"`
}

// Tie is a hand-operated one whose node does not know its position.
type Tie struct {
	Name    string   `json:"name"`
	Feeders []string `json:"feeders"`
	// Last is the position that its feeders' logs have, if they have one.
	Last string `json:"last,omitempty"`
}

// Awaited asks the node of every transfer.
func (d *Client) Awaited(ctx context.Context) Ties {
	var transfers []*plan.Site
	for i := range d.plan.Sites {
		if site := &d.plan.Sites[i]; site.Transfer && !site.Island && d.needsPosition(site) {
			transfers = append(transfers, site)
		}
	}
	said, errs := make([]Standing, len(transfers)), make([]error, len(transfers))
	dispatch.InTurns(len(transfers), func(i int) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		said[i], errs[i] = d.Standing(ctx, transfers[i].Index)
	})
	all := Ties{[]Tie{}, []string{}}
	for i, site := range transfers {
		if errs[i] != nil {
			all.Unheard = append(all.Unheard, site.Name)
		} else if !said[i].Known && !said[i].Driven {
			all.Awaited = append(all.Awaited, d.tie(site))
		}
	}
	return all
}

// needsPosition is false for a transfer that the plan refuses, unless a new log has yet to find its mode, or a feeder has missed its closing.
func (d *Client) needsPosition(site *plan.Site) bool {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return slices.ContainsFunc(d.watcher.ZonesOf(site), func(z *picture.Zone) bool {
		return site.Refused == "" || (z.View != nil && (z.View.Modes.Unknown || z.MissedClosing(z.PlaceOf(site.Index))))
	})
}

func (d *Client) tie(site *plan.Site) Tie {
	t := Tie{Name: site.Name, Last: d.loggedPosition(site)}
	for _, zone := range d.names.Feeders(site) {
		t.Feeders = append(t.Feeders, d.plan.Zones[zone].Name)
	}
	return t
}

// loggedPosition is the furthest from home that any of a transfer's zones has it, or empty if none has a position.
func (d *Client) loggedPosition(site *plan.Site) string {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	var logged []plan.Position
	for _, z := range d.watcher.ZonesOf(site) {
		if z.View == nil {
			continue
		}
		// A new log carries a switch's last status over, but not its position.
		s := z.ViewOf(site)
		carried := s.Saved.Status.Connected && s.Course.State == node.Idle
		lost := !s.Positioned && (z.View.Modes.Unknown || carried || s.Course.Reason == node.PositionLost)
		switch position := z.Position(z.PlaceOf(site.Index)); {
		case position == plan.Away, lost && s.Saved.Status.Connected:
			logged = append(logged, plan.Away)
		case lost, s.Course.Reason == node.PositionLost:
		case position != plan.Home || s.Saved.Seq > 0:
			logged = append(logged, position)
		}
	}
	if logged == nil {
		return ""
	}
	return reply.Positions[slices.Max(logged)]
}

// CheckPosition refuses a position from a list, which may be out of date, if it would move switchgear or undo what is known.
func (d *Client) CheckPosition(ctx context.Context, index int, away bool) error {
	site := &d.plan.Sites[index]
	d.watcher.LookFirst(ctx, d.watcher.ZonesOf(site)...)
	s, err := d.Standing(ctx, index)
	home, last := reply.Positions[plan.Home], d.loggedPosition(site)
	atHome := !s.Connected && (s.Position == "" || s.Position == home)
	switch {
	case err != nil:
		return err
	case s.Driven:
		return hasDevice(site)
	case s.Known && away && !s.inForce, s.Known && !away && !atHome:
		return reply.Refuse(reply.TransferConflict, "the node of %s knows another position for it, so nothing was done; if it has been switched, give its own order", site.Name)
	case !s.Known && !away && last != "" && last != home:
		return reply.Refuse(reply.TransferConflict, "%s was last %s, so nothing was done; if it is back in its normal position, withdraw it by itself", site.Name, last)
	}
	return nil
}

// ReportAway is Transfer for a tie that is closed. One with no logged permits has no report but its request.
func (d *Client) ReportAway(ctx context.Context, site int, may func(site int) error, changing func(zone int) bool, who wire.Author) (Standing, error) {
	return d.askAway(ctx, site, d.plan.Sites[site].Control == plan.Switched, may, changing, orderer{who, true})
}

// ReportHome is Withdraw for a tie that is in its normal position. It waits for no leave to close, which may need other ties' positions.
func (d *Client) ReportHome(ctx context.Context, site int, who wire.Author) (Standing, error) {
	tell := wire.Tell{Status: new(plan.Status), Given: d.dispatcher.FirstGiven(ctx)}
	ctx = d.dispatcher.Arrive(ctx, dispatch.StatusOf(site), says{})
	s, err := d.untilInTurn(ctx, site, func(ctx context.Context) (Standing, error) {
		return d.orderSwitch(ctx, &d.plan.Sites[site], orderer{who, true}, tell, func(s Standing) bool { return s.Saved })
	})
	if err == nil && !s.Saved {
		err = reply.Refuse(reply.NotSaved, "%s has its position, but not all of its zones have saved that yet", s.Name)
	}
	if err == nil && s.Position == reply.Positions[plan.Open] && !d.seeksMode(site) {
		s = d.awaitHome(ctx, site, s)
	}
	return s, err
}

// seeksMode reports whether one of a tie's feeders has yet to find its mode. That needs the positions of all of its ties.
func (d *Client) seeksMode(site int) bool {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	return slices.ContainsFunc(d.watcher.ZonesOf(&d.plan.Sites[site]), func(z *picture.Zone) bool { return z.View != nil && z.View.Modes.Unknown })
}

// homeWithin is ample for feeders that have nothing to move.
const homeWithin = 500 * time.Millisecond

// awaitHome follows a report of the normal position. The node passes through open until its feeders permit that, and a restart meanwhile
// would leave it logged as open. The wait is short, since the permit may need moves.
func (d *Client) awaitHome(ctx context.Context, site int, last Standing) Standing {
	ctx, cancel := context.WithTimeout(ctx, homeWithin)
	defer cancel()
	isHome := func(s Standing) bool { return s.Saved && s.Position == reply.Positions[plan.Home] }
	if s, err := d.tell(ctx, site, wire.Tell{}, isHome); err == nil && isHome(s) {
		return s
	}
	return last
}
