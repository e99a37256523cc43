package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// longestPause is the most that passes between two looks at relays that are on their way.
const longestPause = 100 * time.Millisecond

// Holding is a hold or a release that has been certified.
type Holding struct {
	// Held stays true after a release if others hold it too. Holds lists them all.
	Held   bool    `json:"held"`
	Holds  []Hold  `json:"hold_list"`
	Epochs []Epoch `json:"epochs"`
	// Unconfirmed names the held relays that have not said that they are on their defaults, or a released
	// one that is not back from where a person left it.
	Unconfirmed []string `json:"unconfirmed"`
}

// Hold is one person's hold on a relay, a site or, with neither, the whole feeder.
type Hold struct {
	Relay  string    `json:"relay,omitempty"`
	Site   string    `json:"site,omitempty"`
	By     string    `json:"by"`
	Reason string    `json:"reason"`
	At     time.Time `json:"at,omitzero"`
}

func (z *zone) holdOf(note wire.Note) Hold {
	h := Hold{By: note.By, Reason: note.Reason}
	if note.At > 0 {
		h.At = time.Unix(note.At, 0).UTC()
	}
	if note.Subject == wire.OneRelay && note.Index < len(z.plan.Relays) {
		h.Relay = z.plan.Relays[note.Index].Name
	}
	if i := slices.IndexFunc(z.plan.Sites, func(s plan.Site) bool { return s.Index == note.Index }); note.Subject == wire.OneSite && i >= 0 {
		h.Site = z.plan.Sites[i].Name
	}
	return h
}

func (z *zone) holds() []Hold {
	holds := []Hold{}
	for i := 0; z.view != nil && i < len(z.view.Notes); i++ {
		if note := z.view.Notes[i]; note.Subject != wire.ModeOrder {
			holds = append(holds, z.holdOf(note))
		}
	}
	return holds
}

// compareHolds announces the holds of one view that another lacks.
func (z *zone) compareHolds(now time.Time, kind string, this, other *wire.View) {
	for _, note := range this.Notes {
		if note.Subject == wire.ModeOrder || slices.ContainsFunc(other.Notes, func(n wire.Note) bool { return n.Hold == note.Hold && n.By == note.By }) {
			continue
		}
		h := z.holdOf(note)
		subject := cmp.Or(h.Relay, h.Site, "the feeder")
		e := Event{At: now, Kind: kind, Epoch: z.view.Certificate.Epoch, Relay: h.Relay, Site: h.Site, Text: subject + " is " + kind, By: h.By, Reason: h.Reason}
		if kind == "lost" {
			e.Text = "the hold on " + subject + " is not in the new log; place it again if it still stands"
		} else if kind == "released" && slices.Contains(other.Holds, note.Hold) {
			e.Text = "one hold on " + subject + " is released, and another stands"
		}
		z.notable(e)
	}
}

// HoldZone keeps all of a feeder's relays on their defaults, or releases it.
func (d *Client) HoldZone(ctx context.Context, zone int, held bool, who wire.Author) (Holding, error) {
	return d.hold(ctx, wire.Hold{Subject: wire.WholeZone}, held, who, zone)
}

// HoldRelay keeps a relay on its default, or releases it.
func (d *Client) HoldRelay(ctx context.Context, relay node.ID, held bool, who wire.Author) (Holding, error) {
	return d.hold(ctx, wire.Hold{Subject: wire.OneRelay, Index: relay.Index()}, held, who, relay.Zone())
}

// HoldSite has a site's zones assign groups for its nameplate, whatever it reports, or releases it.
func (d *Client) HoldSite(ctx context.Context, site int, held bool, who wire.Author) (Holding, error) {
	if err := governed(&d.Plan.Sites[site]); err != nil {
		return Holding{}, err
	}
	return d.hold(ctx, wire.Hold{Subject: wire.OneSite, Index: site}, held, who, d.Plan.Sites[site].Zones...)
}

func (d *Client) hold(ctx context.Context, hold wire.Hold, held bool, who wire.Author, zones ...int) (Holding, error) {
	order := wire.Ask{Release: []wire.Hold{hold}, Author: who}
	if held {
		order.Place, order.Release = order.Release, nil
	}
	views, errs := make([]*wire.View, len(zones)), make([]error, len(zones))
	inTurns(len(zones), func(i int) { views[i], errs[i] = d.order(ctx, d.zones[zones[i]], order) })
	if err := cmp.Or(errs...); err != nil {
		return Holding{}, err
	}
	result := Holding{Holds: []Hold{}, Unconfirmed: []string{}}
	for i, view := range views {
		z := d.zones[zones[i]]
		if view.Declined {
			return Holding{}, Refuse(TooManyHolds, "%s has no room for another hold with a name; release one, or give no name", z.plan.Name)
		}
		result.Epochs = append(result.Epochs, Epoch{z.plan.Name, view.Certificate.Epoch})
		for _, note := range view.Notes {
			if note.Hold == hold && !slices.ContainsFunc(result.Holds, func(h Hold) bool { return h.By == note.By }) {
				result.Held, result.Holds = true, append(result.Holds, z.holdOf(note))
			}
		}
	}
	if held && hold.Subject != wire.OneSite {
		result.Unconfirmed = d.awaitDefaults(ctx, d.zones[zones[0]], hold)
	} else if z := d.zones[zones[0]]; hold.Subject == wire.OneRelay && views[0].Relays[hold.Index].Local && !d.awaitReturn(ctx, z, hold.Index) {
		result.Unconfirmed = []string{z.plan.Relays[hold.Index].Name}
	}
	return result, nil
}

// awaitReturn reports whether a relay that a person had moved is put back in time.
func (d *Client) awaitReturn(ctx context.Context, z *zone, r int) (back bool) {
	for ; !back && ctx.Err() == nil; time.Sleep(longestPause / 4) {
		read := d.refresh(ctx, z)
		d.mu.Lock()
		back = z.read >= read && !z.view.Relays[r].Local && !z.view.Relays[r].Unheard
		d.mu.Unlock()
	}
	return back
}

// awaitDefaults waits until the relays under a certified hold are on their defaults, and names
// those that are not known to be.
func (d *Client) awaitDefaults(ctx context.Context, z *zone, hold wire.Hold) (names []string) {
	for moving, pause := true, time.Duration(0); moving; pause = min(pause+2*time.Millisecond, longestPause) {
		time.Sleep(pause)
		read := d.refresh(ctx, z)
		d.mu.Lock()
		if current := z.read >= read; current || names == nil {
			names, moving = z.offDefault(hold, current)
		}
		d.mu.Unlock()
		moving = moving && ctx.Err() == nil
	}
	return names
}

// offDefault names the relays under a hold that may be off their defaults, and reports whether any
// of them can be expected to say otherwise.
func (z *zone) offDefault(hold wire.Hold, current bool) (names []string, moving bool) {
	names = []string{}
	for r := range z.plan.Relays {
		planned := &z.plan.Relays[r]
		if planned.IsFuse() || hold.Subject == wire.OneRelay && hold.Index != r {
			continue
		}
		if !current {
			names, moving = append(names, planned.Name), true
		} else if heard := &z.view.Relays[r]; heard.Silent || heard.Unheard || heard.Unreadable || !heard.Settled || heard.Due ||
			heard.Group < planned.Default() || heard.Group != z.view.Certificate.Groups[r] {
			names, moving = append(names, planned.Name), moving || !heard.Silent && !heard.Local && slices.Contains(z.view.Holds, hold)
		}
	}
	return names, moving
}
