package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// This file waits for what a hold does to switches, and a release to a relay that a person has moved.

// What has become of a released relay.
const (
	putBack     = "done"
	toBePutBack = "waiting"
	notPutBack  = "refused"
)

// awaitSwitches waits until no switch can close on a feeder whose hold is certified, and says if one had.
func (d *Client) awaitSwitches(ctx context.Context, z *picture.Zone, view *wire.View, result *Holding) {
	d.Watcher.Lock()
	if z.View != nil && z.View.Certificate.Epoch >= view.Certificate.Epoch {
		view = z.View // the relays may have used up the wait
	}
	d.Watcher.Unlock()
	for i, s := range d.Watcher.Watch(ctx, z, view, func(v *wire.View) bool { return !v.MayClose() }).Sites {
		name := z.Plan.Sites[i].Name
		if s.Position == plan.Away {
			result.Closed = append(result.Closed, name)
			result.Message += ". " + name + " HAD CLOSED, or been given leave to, and stays so"
		}
		if s.MayClose && (s.Position != plan.Away || !s.Positioned || s.Course.State.Homing()) {
			result.Unconfirmed = append(result.Unconfirmed, name)
			result.Message += ". " + name + " has not answered, and MAY STILL CLOSE"
		}
	}
}

// awaitHandBack gives a zone a moment to hear from a relay, and that a person has left it.
func (d *Client) awaitHandBack(ctx context.Context, z *picture.Zone, r int) {
	wait := operator.HandBackWait
	if deadline, bounded := ctx.Deadline(); bounded {
		wait = min(wait, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	d.Watcher.Refresh(ctx, z)
	d.Watcher.Lock()
	view := z.View
	d.Watcher.Unlock()
	if view != nil {
		d.Watcher.Watch(ctx, z, view, func(v *wire.View) bool { return operator.HandedBack(v, r) && !v.Relays[r].Unheard })
	}
}

// awaitReturn waits until a relay that a person had moved is back, or will not be until someone does more.
func (d *Client) awaitReturn(ctx context.Context, z *picture.Zone, view *wire.View, r int, result *Holding) {
	id := node.Relay(z.Plan.Index, r)
	view = d.Watcher.Watch(ctx, z, view, func(v *wire.View) bool {
		first := &v.Relays[picture.Ahead(v, r)]
		_, undecided := operator.Undecided(z.Plan, v)
		unreleased := first.Local && !first.Released
		needsAPerson := unreleased || undecided || v.Modes.Doubted != 0 || v.Modes.Out == id || waitsForCrews(z, v, picture.Ahead(v, r))
		return needsAPerson || (!v.Relays[r].Local && !v.Relays[r].Unheard)
	})
	heard, name := &view.Relays[r], z.Plan.Relays[r].Name
	switch {
	case !heard.Local && !heard.Unheard:
		result.PutBack = putBack
		return
	case heard.InControl:
		result.PutBack, result.Message = notPutBack, result.Message+". "+name+" is NOT PUT BACK: have control handed back at the relay, and release it again"
	case heard.Local && !heard.Released:
		result.PutBack, result.Message = notPutBack, result.Message+". "+name+" is NOT PUT BACK, since a person may have been there since: release it again"
	case view.Modes.Out == id:
		result.PutBack, result.Message = toBePutBack, result.Message+". "+name+" is declared out, and WILL NOT MOVE until it is reinstated"
	case view.Modes.Unknown:
		result.PutBack = toBePutBack
		result.Message += ". " + name + " is released, but WILL NOT MOVE until " + z.Plan.Name + " knows its mode" + d.whyUnknown(z)
	case waitsForCrews(z, view, r):
		result.PutBack = toBePutBack
		result.Message += ". " + name + " is released, but would reclose, and WILL NOT MOVE while the feeder is held by " + d.crewsOf(z)
	case heard.WaitsFor != 0:
		first := picture.Ahead(view, r)
		result.PutBack, result.WaitsFor = toBePutBack, z.Plan.Relays[first].Name
		result.Message += ". " + name + " is released, and WAITS FOR " + result.WaitsFor
		if view.Relays[first].Local && !view.Relays[first].Released {
			result.Message += ", which must be released too"
		}
	default:
		result.PutBack, result.Message = toBePutBack, result.Message+". "+name+" is released, and WILL MOVE as soon as it can"
	}
	result.Unconfirmed = []string{name}
}

// waitsForCrews reports whether holds keep a released relay on a person's group.
func waitsForCrews(z *picture.Zone, view *wire.View, r int) bool {
	held := slices.ContainsFunc(view.Holds, func(h wire.Hold) bool { return h.Subject.KeepsMode() })
	return view.Relays[r].Released && leader.KeepsChoice(z.Plan, r, held, view.Modes, view.Relays[r].Group, view.Certificate.Groups[r])
}

func (d *Client) crewsOf(z *picture.Zone) string {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	return describe.NameCrews(z)
}

// whyUnknown ends a sentence with what a zone needs to find its mode.
func (d *Client) whyUnknown(z *picture.Zone) string {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	if z.View == nil || !z.View.Modes.Unknown {
		return ""
	}
	if text, undecided := z.Undecided(); undecided {
		return ": " + text
	}
	return ": " + z.Change(time.Now()).Waiting()
}
