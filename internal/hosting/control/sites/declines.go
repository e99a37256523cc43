package sites

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A transfer or an island that is declined leaves no request behind. Most are refused before the node has
// one. The rest are taken back, unless they may be in force: to withdraw one says that its tie is open.
// An attended switch is the exception. Its operator opens it before asking, so it bars others until it is withdrawn.

// attended reports whether a switch has logged permits and no switchgear.
func attended(site *plan.Site, s Standing) bool { return site.Control == plan.Switched && !s.Driven }

func declineCode(reason node.Reason) reply.Code {
	if reason == node.ServingAnother {
		return reply.TransferConflict
	}
	return reply.TransferDeclined
}

// words says who has declined a switch, and why. It takes the lock.
func (d *Client) words(site *plan.Site, declined node.Declined) string {
	zone := d.plan.Zones[declined.Zone]
	text := zone.Name + ": " + declined.Reason.String()
	if declined.Reason != node.InAnotherMode {
		return text
	}
	ordered := d.watcher.OrderedMode(declined.Zone)
	names, causes := zone.DeclinedInFire()
	if i := slices.Index(names, site.Name); i >= 0 && ordered == plan.FastTrip {
		return text + " (" + ordered + ": " + causes[i] + ")"
	}
	if ordered != plan.Normal {
		return text + " (" + ordered + ")"
	}
	return text
}

// declines returns the first of a site's zones that would turn it down, of those that have answered a read.
func (d *Client) declines(site *plan.Site, read uint64) node.Declined {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, index := range site.Zones {
		z := d.watcher.Zones[index]
		if z.View != nil && z.Read >= read && z.ViewOf(site).Declines != 0 {
			return node.Declined{Zone: index, Reason: z.ViewOf(site).Declines}
		}
	}
	return node.Declined{}
}

// foreseeDecline refuses a transfer or an island that one of its zones would turn down, before its node has
// the request. Otherwise it reports whether the node knows it to be neither asked for nor in force.
func (d *Client) foreseeDecline(ctx context.Context, site *plan.Site) (idle bool, err error) {
	// A switch waits for a zone that is not heard. Any other would free itself, so there the last word counts.
	read := d.watcher.LookFirst(ctx, d.watcher.ZonesOf(site)...)
	if site.Control != plan.Switched {
		read = 0
	}
	declined := d.declines(site, read)
	ctx, cancel := context.WithTimeout(ctx, picture.StaleAfter)
	defer cancel()
	switch s, _ := d.Standing(ctx, site.Index); { // a node that does not answer is not known to be idle
	case declined.Reason != 0 && s.inForce && attended(site, s):
		return false, mayBeOpen(site, d.words(site, declined))
	case attended(site, s):
		return false, nil // its node must learn that it is open
	case declined.Reason == 0:
		return s.Known && !s.Connected, nil
	case s.inForce:
		return false, nil // a repeat
	case s.Connected:
		return false, reply.Refuse(declineCode(declined.Reason), "%s is declined by %s. An earlier request for it stands until it is withdrawn", site.Name, d.words(site, declined))
	}
	return false, reply.Refuse(declineCode(declined.Reason), "%s is declined by %s", site.Name, d.words(site, declined))
}

const openingUnsaved = "Its feeders may not know that it has been opened: if it has, let no other switch of theirs close until it is withdrawn"

// leaveOpen tells the node of an attended switch that it is open, though its request goes no further. It returns that refusal.
func (d *Client) leaveOpen(ctx context.Context, site *plan.Site, refusal error) error {
	if site.Control != plan.Switched {
		return refusal
	}
	// The refusal may have used up the wait, and its client's leaving closes no section.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*picture.StaleAfter)
	defer cancel()
	needless := false
	s, err := d.untilInTurn(ctx, site.Index, func(ctx context.Context) (Standing, error) {
		s, err := d.Standing(ctx, site.Index)
		switch {
		case err != nil:
		case s.Driven || s.Connected:
			needless = true
		case s.Known || d.loggedIdle(ctx, site):
			return d.tell(ctx, site.Index, wire.Tell{Status: new(plan.Status), Opened: true}, func(s Standing) bool { return s.Saved })
		}
		return s, err
	})
	if spent := err == nil && s.Known && s.state == node.Idle; needless || spent {
		return refusal
	}
	if err != nil || !s.Saved {
		return reply.Adding(refusal, openingUnsaved)
	}
	return reply.Adding(refusal, "It counts as open until it is withdrawn")
}

// loggedIdle reports whether every zone of a switch confirms that it is neither away nor asked for.
func (d *Client) loggedIdle(ctx context.Context, site *plan.Site) bool {
	return !slices.ContainsFunc(d.watcher.ZonesOf(site), func(z *picture.Zone) bool {
		return !d.watcher.Confirm(ctx, z, func() bool {
			logged := z.ViewOf(site)
			return !z.View.Modes.Unknown && logged.Position != plan.Away && !logged.Saved.Status.Connected
		})
	})
}

// mayBeOpen refuses a switch with no device that has its permit, since its operator may not have acted on that yet.
func mayBeOpen(site *plan.Site, declined string) error {
	return reply.Refuse(reply.TransferDeclined, "%s counts as in force. If it is still open, do not close it: %s", site.Name, declined)
}

func staysAsked(s Standing) error {
	return reply.Refuse(declineCode(s.reason), "%s is declined by %s. It stays asked for: withdraw it, or ask again", s.Name, s.Declined)
}

// retract takes back a request that has been declined, unless it has been permitted meanwhile.
func (d *Client) retract(ctx context.Context, site *plan.Site, declined Standing) (Standing, error) {
	s, err := d.tell(ctx, site.Index, wire.Tell{Retract: true}, func(s Standing) bool { return (!s.untaken && (s.Known || !s.Driven)) || s.Permitted })
	switch {
	case s.Permitted:
		return s, nil
	case err != nil || s.Connected || !s.Known:
		return declined, staysAsked(declined)
	}
	text := site.Name + " is declined by " + declined.Declined + ", and its request is withdrawn"
	for i, zone := range site.Zones {
		d.watcher.Zones[zone].Notable(picture.Event{At: time.Now(), Kind: "ordered", Site: site.Name, Text: text, Echo: i > 0})
	}
	return s, reply.Refuse(declineCode(declined.reason), "%s", text)
}

// followRequest goes on with a request that has outlasted its wait, so that one which is declined later blocks no other.
func (d *Client) followRequest(ctx context.Context, site *plan.Site) {
	ctx, cancel := context.WithTimeout(ctx, 2*plan.Promise)
	defer cancel()
	s, err := d.tell(ctx, site.Index, wire.Tell{}, func(s Standing) bool { return !s.Connected || s.Permitted || s.Declined != "" })
	if err == nil && s.Declined != "" {
		_, _ = d.retract(ctx, site, s) // its event tells the outcome
	}
}
