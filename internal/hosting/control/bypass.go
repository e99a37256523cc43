package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const wasBypassed = "was bypassed before the log was lost"

// Bypassing is a relay that has been declared out, or let back in.
type Bypassing struct {
	Relay  string  `json:"relay"`
	Out    bool    `json:"out"`
	Epochs []Epoch `json:"epochs"`
}

// out is the index of the relay that is declared out, or -1.
func (z *zone) out() int {
	if z.view == nil || z.view.Modes.Out == 0 {
		return -1
	}
	return z.view.Modes.Out.Index()
}

// mayBypass reports whether the zone could go on without a relay.
func (z *zone) mayBypass(r int) bool {
	m, goal := &z.view.Modes, z.goal()
	return z.out() < 0 && z.plan.MayBypass(r, m.Changing(goal, z.plan.Base(goal), len(z.plan.Modes))...) && (!m.Unknown || z.view.Relays[r].Spared)
}

// outOf checks the relays that an operator names as bypassed in beginning some zones, and gives each zone its own.
func (d *Client) outOf(zones []*zone, bypassed []node.ID) (map[*zone]node.ID, error) {
	out := map[*zone]node.ID{}
	for _, id := range bypassed {
		z := d.zones[id.Zone()]
		switch name := z.plan.Relays[id.Index()].Name; {
		case !slices.Contains(zones, z):
			return nil, Refuse(BypassRefused, "%s is in %s, which is not among the zones to begin", name, z.plan.Name)
		case !z.plan.Sparable(id.Index()):
			return nil, Refuse(BypassRefused, "the plan proves nothing without %s: put it back in service first", name)
		case cmp.Or(out[z], id) != id:
			return nil, Refuse(BypassRefused, "%s is named already, and no change is proven without two relays", z.plan.Relays[out[z].Index()].Name)
		}
		out[z] = id
	}
	return out, nil
}

// Bypass declares out a relay that has been bypassed, so that a change of mode goes on without it.
func (d *Client) Bypass(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.zones[relay.Zone()], relay.Index()
	name := z.plan.Relays[r].Name
	view, err := d.order(ctx, z, wire.Ask{Bypass: &wire.Bypass{Relay: r, Out: true}, Author: who})
	if err != nil {
		return Bypassing{}, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch m := view.Modes; {
	case view.Outcome == wire.Needless && m.Out != relay:
		return Bypassing{}, Refuse(Superseded, "%s was declared out, and has been reinstated since", name)
	case !view.Declined:
		return Bypassing{name, true, []Epoch{{z.plan.Name, view.Certificate.Epoch}}}, nil
	case m.Out != 0 && m.Unknown:
		return Bypassing{}, Refuse(BypassRefused, "%s is out already, and no change is proven without two relays: if it is in service, reinstate it with already", z.plan.Relays[m.Out.Index()].Name)
	case m.Out != 0:
		return Bypassing{}, Refuse(BypassRefused, "%s is out already, and no change is proven without two relays", z.plan.Relays[m.Out.Index()].Name)
	case m.Unknown:
		return Bypassing{}, Refuse(BypassRefused, "%s has yet to find its mode, and may need %s: it is declared out only once waits_for gives it may_bypass", z.plan.Name, name)
	case z.view == nil || z.change(time.Now()) == nil:
		return Bypassing{}, Refuse(BypassRefused, "%s is not changing mode, so nothing waits for %s", z.plan.Name, name)
	}
	return Bypassing{}, Refuse(BypassRefused, "the plan does not prove this change without %s: mend it, or order the mode that %s came from", name, z.plan.Name)
}

// InService tells a zone that has lost its log that a relay is not bypassed, whatever is remembered.
func (d *Client) InService(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.zones[relay.Zone()], relay.Index()
	name := z.plan.Relays[r].Name
	view, err := d.order(ctx, z, wire.Ask{Bypass: &wire.Bypass{Relay: r, InService: true}, Author: who})
	if err != nil {
		return Bypassing{}, err
	} else if view.Declined {
		return Bypassing{}, Refuse(BypassRefused, "%s is declared out, and may be on the wrong group: keep it bypassed, and reinstate it", name)
	}
	return Bypassing{name, false, []Epoch{{z.plan.Name, view.Certificate.Epoch}}}, nil
}

// Reinstate has a relay put on the group that it should have, and waits until its bypass may come off.
func (d *Client) Reinstate(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.zones[relay.Zone()], relay.Index()
	name := z.plan.Relays[r].Name
	if z.plan.Relays[r].IsFuse() {
		return Bypassing{}, Refuse(NotGoverned, "%s is a fuse", name)
	}
	job := operator.Reinstatement{Relay: relay, Author: who}
	view, err := d.order(ctx, z, job.Prepare())
	if err != nil {
		return Bypassing{}, err
	}
	job.Prepared(view)
	why, began, asked := "no leader says how far it is", view.Began, view.Noted
	d.reach(ctx, z, view.Certificate.Epoch)
	for pause := time.Duration(0); job.Progress(view) != operator.Back; pause = min(2*pause+time.Millisecond, longestPause) {
		switch progress := job.Progress(view); {
		case progress == operator.NoPlace:
			return Bypassing{}, Refuse(BypassRefused, "keep %s bypassed: it has no place until %s has been read and has finished changing mode", name, z.plan.Name)
		case ctx.Err() != nil:
			return Bypassing{}, Refuse(NotFinished, "keep %s bypassed, and ask again: %s", name, why)
		case d.bypassedSince(z, r, asked):
			return Bypassing{}, Refuse(Superseded, "keep %s bypassed: it has been declared out since this was first asked", name)
		case progress == operator.InPlace:
			last, err := d.order(ctx, z, job.LastWord())
			if err != nil {
				return Bypassing{}, Refuse(NotCertified, "%s is on its group, and %s may be counting on it already: keep it bypassed, and ask again at once", name, z.plan.Name)
			}
			if job.Progress(last) == operator.Back {
				view = last
				continue
			}
		}
		time.Sleep(pause)
		read := d.refresh(ctx, z)
		d.mu.Lock()
		if z.read >= read && z.view.Began == began {
			if view, why = z.view, "it "+cmp.Or(z.trouble(r).Why, "has not been read on its group yet"); view.Modes.Phase != node.Closed || view.Modes.Unknown {
				why = "a change is open, and " + z.change(time.Now()).waiting()
			}
		}
		d.mu.Unlock()
	}
	return Bypassing{name, false, []Epoch{{z.plan.Name, view.Certificate.Epoch}}}, nil
}

// bypassedSince reports whether a relay has been declared out after a count of deeds.
func (d *Client) bypassedSince(z *zone, r int, count uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := z.book.Since(count).Find(func(n wire.Note) bool { return n.Hold == wire.Hold{Subject: wire.OutOrder, Index: r} })
	return found
}
