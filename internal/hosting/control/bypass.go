package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Bypassing is a relay that has been declared out, or let back in.
type Bypassing struct {
	Relay  string        `json:"relay"`
	Out    bool          `json:"out"`
	Epochs []reply.Epoch `json:"epochs"`
}

// outOf checks the relays that an operator names as bypassed in beginning some zones, and gives each zone its own.
func (d *Client) outOf(zones []*picture.Zone, bypassed []node.ID) (map[*picture.Zone]node.ID, error) {
	out := map[*picture.Zone]node.ID{}
	for _, id := range bypassed {
		z := d.Watcher.Zones[id.Zone()]
		switch name := z.Plan.Relays[id.Index()].Name; {
		case !slices.Contains(zones, z):
			return nil, reply.Refuse(reply.BypassRefused, "%s is in %s, which is not among the zones to begin", name, z.Plan.Name)
		case !z.Plan.Sparable(id.Index()):
			return nil, reply.Refuse(reply.BypassRefused, "the plan proves nothing without %s: put it back in service first", name)
		case cmp.Or(out[z], id) != id:
			return nil, reply.Refuse(reply.BypassRefused, "%s is named already, and no change is proven without two relays", z.Plan.Relays[out[z].Index()].Name)
		}
		out[z] = id
	}
	return out, nil
}

// Bypass declares out a relay that has been bypassed, so that its zone goes on without it.
func (d *Client) Bypass(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.Watcher.Zones[relay.Zone()], relay.Index()
	name := z.Plan.Relays[r].Name
	view, err := d.Dispatcher.Order(ctx, z, wire.Ask{Bypass: &wire.Bypass{Relay: r, Out: true}, Author: who})
	if err != nil {
		return Bypassing{}, err
	}
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	switch m := view.Modes; {
	case view.Outcome == wire.Needless && m.Out != relay:
		return Bypassing{}, reply.Refuse(reply.Superseded, "%s was declared out, and has been reinstated since", name)
	case !view.Declined:
		return Bypassing{name, true, []reply.Epoch{{Zone: z.Plan.Name, Epoch: view.Certificate.Epoch}}}, nil
	case m.Out != 0 && m.Unknown:
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "%s is out already, and no change is proven without two relays: if it is in service, reinstate it with already", z.Plan.Relays[m.Out.Index()].Name)
	case m.Out != 0:
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "%s is out already, and no change is proven without two relays", z.Plan.Relays[m.Out.Index()].Name)
	case m.Unknown:
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "%s has yet to find its mode, and may need %s: it is declared out only once waits_for gives it may_bypass", z.Plan.Name, name)
	case m.Serves != 0 && (z.View == nil || z.Change(time.Now()) == nil):
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "%s serves a transfer or an island: return that, before %s is bypassed", z.Plan.Name, name)
	case z.View == nil || z.Change(time.Now()) == nil:
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "the plan does not prove %s in %s, and in each mode for fire, without %s: keep it in service", z.Plan.Name, z.Plan.ModeName(m.In), name)
	}
	return Bypassing{}, reply.Refuse(reply.BypassRefused, "the plan does not prove this change without %s: mend it, or order the mode that %s came from", name, z.Plan.Name)
}

// InService tells a zone that has lost its log that a relay is not bypassed, whatever is remembered.
func (d *Client) InService(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.Watcher.Zones[relay.Zone()], relay.Index()
	name := z.Plan.Relays[r].Name
	view, err := d.Dispatcher.Order(ctx, z, wire.Ask{Bypass: &wire.Bypass{Relay: r, InService: true}, Author: who})
	if err != nil {
		return Bypassing{}, err
	} else if view.Declined {
		return Bypassing{}, reply.Refuse(reply.BypassRefused, "%s is declared out, and may be on the wrong group: keep it bypassed, and reinstate it", name)
	}
	return Bypassing{name, false, []reply.Epoch{{Zone: z.Plan.Name, Epoch: view.Certificate.Epoch}}}, nil
}

// Reinstate has a relay put on the group that it should have, and waits until its bypass may come off.
func (d *Client) Reinstate(ctx context.Context, relay node.ID, who wire.Author) (Bypassing, error) {
	z, r := d.Watcher.Zones[relay.Zone()], relay.Index()
	name := z.Plan.Relays[r].Name
	if z.Plan.Relays[r].IsFuse() {
		return Bypassing{}, reply.Refuse(reply.NotGoverned, "%s is a fuse", name)
	}
	job := operator.Reinstatement{Relay: relay, Author: who}
	view, err := d.Dispatcher.Order(ctx, z, job.Prepare())
	if err != nil {
		return Bypassing{}, err
	}
	job.Prepared(view)
	why, began, asked := "no leader says how far it is", view.Began, view.Noted
	d.Watcher.Reach(ctx, z, view.Certificate.Epoch)
	for pause := time.Duration(0); job.Progress(view) != operator.Back; pause = min(2*pause+time.Millisecond, picture.LongestPause) {
		switch progress := job.Progress(view); {
		case progress == operator.NoPlace:
			return Bypassing{}, reply.Refuse(reply.BypassRefused, "keep %s bypassed: it has no place until %s has been read and has finished changing mode", name, z.Plan.Name)
		case ctx.Err() != nil:
			return Bypassing{}, reply.Refuse(reply.NotFinished, "keep %s bypassed, and ask again: %s", name, why)
		case d.bypassedSince(z, r, asked):
			return Bypassing{}, reply.Refuse(reply.Superseded, "keep %s bypassed: it has been declared out since this was first asked", name)
		case progress == operator.InPlace:
			last, err := d.Dispatcher.Order(ctx, z, job.LastWord())
			if err != nil {
				return Bypassing{}, reply.Refuse(reply.NotCertified, "%s is on its group, and %s may be counting on it already: keep it bypassed, and ask again at once", name, z.Plan.Name)
			}
			if job.Progress(last) == operator.Back {
				view = last
				continue
			}
		}
		time.Sleep(pause)
		read := d.Watcher.Refresh(ctx, z)
		d.Watcher.Lock()
		if z.Read >= read && z.View.Began == began {
			view, why = z.View, "it "+cmp.Or(z.Trouble(r).Why, "has not been read on its group yet")
			if view.Modes.Phase != node.Closed || view.Modes.Unknown {
				why = "a change is open, and " + z.Change(time.Now()).Waiting()
			}
		}
		d.Watcher.Unlock()
	}
	return Bypassing{name, false, []reply.Epoch{{Zone: z.Plan.Name, Epoch: view.Certificate.Epoch}}}, nil
}

// bypassedSince reports whether a relay has been declared out after a count of deeds.
func (d *Client) bypassedSince(z *picture.Zone, r int, count uint64) bool {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	_, found := z.Book.Since(count).Find(func(n wire.Note) bool { return n.Hold == wire.Hold{Subject: wire.OutOrder, Index: r} })
	return found
}
