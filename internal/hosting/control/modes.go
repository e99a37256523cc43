package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Preview is what an order for a mode would do.
type Preview struct {
	Mode  string                 `json:"mode"`
	Zones []describe.ZonePreview `json:"zones"`
	// Unproven says which other feeders should have had the mode, and why they do not.
	Unproven []string `json:"unproven"`
	// BadNames says why each of the other names in its list would be passed over.
	BadNames []string `json:"bad_names,omitempty"`
	// At and Until are those of a standing order, as they were understood.
	At    time.Time `json:"at,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// Preview says what an order for a mode would move, and what would stand in its way.
func (d *Client) Preview(ctx context.Context, request dispatch.ModeRequest) (Preview, error) {
	list, err := d.Dispatcher.ListFor(request)
	if err != nil {
		return Preview{}, err
	}
	name, zones := request.Mode, list.Zones
	read := d.Watcher.Refresh(ctx, zones...)
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	if request.ID != "" {
		if err := d.Standing.Foresee(request, list); err != nil {
			return Preview{}, err
		}
	}
	preview := Preview{Mode: name, Unproven: describe.WhyLeftOut(list.Missed, name), BadNames: list.WhyBad(), At: request.From.UTC(), Until: request.Until.UTC()}
	for _, z := range zones {
		part := describe.PreviewOf(z, name, z.State(time.Now(), read) == picture.Live)
		rivals := rivalOrders(z, request)
		part.Obstacles = append(part.Obstacles, rivals...)
		if len(rivals) > 0 {
			part.Relays, part.Waves, part.Moves = 0, 0, []picture.Move{}
		}
		if len(zones) > 1 {
			part.Moves = nil
		}
		preview.Zones = append(preview.Zones, part)
	}
	return preview, nil
}

// rivalOrders says what the zone's other orders would make of one more, if it came now.
func rivalOrders(z *picture.Zone, request dispatch.ModeRequest) []string {
	if z.View == nil || request.Turn != 0 {
		return nil
	}
	number, _ := z.Plan.Takes(request.Mode)
	standing := leader.StandingModes(z.Plan, z.Book)
	switch winner := leader.Safest(z.Plan, z.View.Modes.Ordered, append(standing, number, z.View.Modes.LastPlain())...); {
	case request.ID == "" && leader.Opposes(z.Plan, standing, number):
		return []string{describe.Opposition(z, request.Mode)}
	case request.ID != "" && (winner != number || (number != 0 && z.Book.Waived())):
		return []string{describe.WhyKeeps(z, winner)}
	}
	return nil
}

// OrderMode gives an order with no ID, and waits until every relay of those zones is on its group for the mode.
func (d *Client) OrderMode(ctx context.Context, request dispatch.ModeRequest) (reply.Ordering, error) {
	list, err := d.Dispatcher.ListFor(request)
	if err != nil {
		return reply.Ordering{}, err
	}
	name, zones, who := request.Mode, list.Zones, request.Author
	ctx = d.Dispatcher.Arrive(ctx, dispatch.TheMode{}, name)
	override := d.Dispatcher.Overriding(ctx, request.DespiteHolds, who, zones)
	result := reply.Ordering{Mode: name, Zones: make([]reply.Ordered, len(zones))}
	if dispatch.Many(len(zones)) {
		d.Watcher.ExpectOrders(zones)
	}
	dispatch.OrderInTurns(len(zones), func(i int) { result.Zones[i] = d.giveMode(ctx, zones[i], name, who, override, len(zones)) })
	d.Watcher.AwaitZones(ctx, func() []*picture.Zone {
		open := describe.FollowAll(name, zones, time.Now(), result.Zones)
		if request.Logged {
			return nil
		}
		return open
	})
	override.Amend(result.Zones)
	left, asides := d.leaveOut(list.Missed, name)
	result.Zones = slices.Concat(result.Zones, left, list.Bad)
	return result, result.Conclude("", asides)
}

func (d *Client) giveMode(ctx context.Context, z *picture.Zone, name string, who wire.Author, override dispatch.Override, zones int) reply.Ordered {
	number, _ := z.Plan.Takes(name)
	// A zone takes an order for normal at any time, to be rid of another. One that could do nothing is refused here.
	if number == 0 && d.Watcher.Confirm(ctx, z, func() bool { return z.Goal() != 0 && z.View.Modes.Ordered == 0 }) {
		d.Watcher.Lock()
		defer d.Watcher.Unlock()
		return describe.OutcomeOfView(z, &wire.View{Declined: true})
	}
	if !dispatch.StillWantedIn(ctx, z.Plan.Name) {
		d.Watcher.Lock()
		defer d.Watcher.Unlock()
		return reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeOverruled, Why: "a later order has overtaken this one, which it was not sent", Holds: z.Holds()}
	}
	view, err := d.Dispatcher.OrderAmong(ctx, z, wire.Ask{Mode: &number, Author: who, EndsOverdue: override.IsFor(z)}, zones)
	if err == nil && !view.Declined && len(view.Holds) > 0 && view.Modes.LastPlain() == number {
		override.Give(ctx, z, view)
	}
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	if err != nil {
		return describe.OutcomeOfError(z, time.Now(), err)
	}
	outcome := describe.OutcomeOfView(z, view)
	if view.Outcome == wire.Opposed {
		outcome.Why = describe.Opposition(z, name)
	}
	return outcome
}

// leaveOut gives the outcomes of the feeders with fire risk that have nothing for an order. One that is in
// the other fast trip already is protected, so it gets only a remark.
func (d *Client) leaveOut(missed []*picture.Zone, name string) (left []reply.Ordered, asides []string) {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	for _, z := range missed {
		if z.State(time.Now(), 0) == picture.Live && describe.KeepsFastTrip(z, time.Now()) {
			asides = append(asides, fmt.Sprintf("%s: it has no %s, and stays %s", z.Plan.Name, name, z.Standing()))
			continue
		}
		left = append(left, describe.OutcomeLeftOut(z, name))
	}
	return left, asides
}
