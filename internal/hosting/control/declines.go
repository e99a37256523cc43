package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A transfer or an island that is declined leaves no request behind. Most are refused before the node has
// one. The rest are taken back, unless they may be in force: to withdraw one says that its tie is open.

func declineCode(reason node.Reason) Code {
	if reason == node.ServingAnother {
		return TransferConflict
	}
	return TransferDeclined
}

func (d *Client) words(declined node.Declined) string {
	return d.Plan.Zones[declined.Zone].Name + ": " + declined.Reason.String()
}

// declines returns the first of a site's zones that would turn it down, of those that have answered a read.
func (d *Client) declines(site *plan.Site, read uint64) node.Declined {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, index := range site.Zones {
		z := d.zones[index]
		i := slices.IndexFunc(z.plan.Sites, func(s plan.Site) bool { return s.Index == site.Index })
		if z.view != nil && z.read >= read && z.view.Sites[i].Declines != 0 {
			return node.Declined{Zone: index, Reason: z.view.Sites[i].Declines}
		}
	}
	return node.Declined{}
}

func (d *Client) zonesOf(site *plan.Site) (zones []*zone) {
	for _, index := range site.Zones {
		zones = append(zones, d.zones[index])
	}
	return zones
}

// foreseeDecline refuses a transfer or an island that one of its zones would turn down, before its node has
// the request. Otherwise it reports whether the node knows it to be neither asked for nor in force.
func (d *Client) foreseeDecline(ctx context.Context, site *plan.Site) (idle bool, err error) {
	// A switch waits for a zone that is not heard. Any other would free itself, so there the last word counts.
	read := d.lookFirst(ctx, d.zonesOf(site)...)
	if site.Control != plan.Switched {
		read = 0
	}
	declined := d.declines(site, read)
	ctx, cancel := context.WithTimeout(ctx, staleAfter)
	defer cancel()
	switch s, _ := d.Standing(ctx, site.Index); { // a node that does not answer is not known to be idle
	case declined.Reason == 0:
		return s.Known && !s.Connected, nil
	case s.inForce && site.Control == plan.Switched && !s.Driven:
		return false, mayBeOpen(site, d.words(declined))
	case s.inForce:
		return false, nil // a repeat
	case s.Connected:
		return false, Refuse(declineCode(declined.Reason), "%s is declined by %s. An earlier request for it stands until it is withdrawn", site.Name, d.words(declined))
	}
	return false, Refuse(declineCode(declined.Reason), "%s is declined by %s", site.Name, d.words(declined))
}

// mayBeOpen refuses a switch with no device that has its permit, since its operator may not have acted on that yet.
func mayBeOpen(site *plan.Site, declined string) error {
	return Refuse(TransferDeclined, "%s counts as in force. If it is still open, do not close it: %s", site.Name, declined)
}

func staysAsked(s Standing) error {
	return Refuse(declineCode(s.reason), "%s is declined by %s. It stays asked for: withdraw it, or ask again", s.Name, s.Declined)
}

// retract takes back a request that has been declined, unless it has been permitted meanwhile.
func (d *Client) retract(ctx context.Context, site *plan.Site, declined Standing) (Standing, error) {
	// Its operator has opened the section, and takes the answer as leave to close it again.
	waits := func(s Standing) bool {
		return site.Control == plan.Switched && !s.Driven && s.Known && !s.Connected && (!s.Saved || s.Position != positions[plan.Home])
	}
	s, err := d.tell(ctx, site.Index, wire.Tell{Retract: true}, func(s Standing) bool { return !s.untaken && (s.Known || !s.Driven) && !waits(s) || s.Permitted })
	switch {
	case s.Permitted:
		return s, nil
	case err != nil || s.Connected || !s.Known:
		return declined, staysAsked(declined)
	}
	text := site.Name + " is declined by " + declined.Declined + ", and its request is withdrawn"
	for i, zone := range site.Zones {
		d.zones[zone].notable(Event{At: time.Now(), Kind: "ordered", Site: site.Name, Text: text, echo: i > 0})
	}
	if waits(s) {
		text += `. It must stay open for now: withdraw it again, and wait for "home"`
	}
	return s, Refuse(declineCode(declined.reason), "%s", text)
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
