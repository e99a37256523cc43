package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// readingWait is how long a beginning waits for a zone to read its devices. One that is silent may be so for days.
const readingWait = time.Second

// Begun lists zones that have a log and a leader.
type Begun struct {
	Zones []BegunZone `json:"zones"`
}

// BegunZone is one of them.
type BegunZone struct {
	reply.Epoch
	// Begun is false if it already had a log.
	Begun bool `json:"begun"`
	Held  bool `json:"held"`
	// Mode is nil while it is not known. Why then says what the zone waits for, as it does in a change.
	Mode *string `json:"mode"`
	Why  string  `json:"why,omitempty"`
	// Shortfalls say what the feeder lacks of its mode, or why it could not be given the one that was named.
	Shortfalls []achieved.Shortfall `json:"shortfalls,omitempty"`
	// refused is set if nothing will move until a person does as Why says.
	refused bool
}

// Begin starts the logs of those of the chosen zones, or of all, that have none, with no relays bypassed but those given. Each goes
// to the mode of that name if it has one, and otherwise stays in the mode that it is in. So does a zone whose mode is still unknown.
//
// A new log's epochs start from the API's time of day. If a node knows a higher one, some clock is or was wrong, and they start
// well above that. If that node is heard only afterwards, the zone waits to be begun again.
//
//reference:operations Beginning a zone
func (d *Client) Begin(ctx context.Context, chosen []int, mode string, bypassed ...node.ID) (Begun, error) {
	zones := d.Watcher.InService
	lacks := func(z *picture.Zone) bool {
		_, found := z.Statable(mode)
		return !found && mode != ""
	}
	if chosen != nil {
		zones = nil
	}
	for _, index := range chosen {
		zones = append(zones, d.Watcher.Zones[index])
		if lacks(d.Watcher.Zones[index]) {
			return Begun{}, reply.Refuse(reply.NoSuchMode, "%s has no mode %q", d.Watcher.Zones[index].Plan.Name, mode)
		}
	}
	if !slices.ContainsFunc(zones, func(z *picture.Zone) bool { return !lacks(z) }) {
		return Begun{}, reply.Refuse(reply.NoSuchMode, "no feeder has a mode %q", mode)
	}
	out, err := d.outOf(zones, bypassed)
	if err != nil {
		return Begun{}, err
	}
	if err := d.checkNamed(ctx, out); err != nil {
		return Begun{}, err
	}
	d.Watcher.LookFirst(ctx, d.Watcher.ZonesWhere((*picture.Zone).Unread)...) // they may keep a standing order for these
	result, errs := Begun{make([]BegunZone, len(zones))}, make([]error, len(zones))
	var pause time.Duration
	if dispatch.Many(len(zones)) {
		pause = dispatch.BulkPause
	}
	turns := d.turnsToBegin(zones)
	dispatch.InPlaces(len(zones), func(turn int, leave func()) {
		i := turns[turn]
		result.Zones[i], errs[i] = d.begin(ctx, zones[i], mode, out[zones[i]], pause, leave)
	})
	if err := cmp.Or(cmp.Or(errs...), d.ranOut(zones, result)); err != nil {
		return Begun{}, result.despite(err)
	}
	return result, result.failure()
}

// checkNamed refuses a relay that is named as bypassed in a zone whose log says otherwise, before any zone is begun.
func (d *Client) checkNamed(ctx context.Context, out map[*picture.Zone]node.ID) error {
	zones := slices.SortedFunc(maps.Keys(out), func(a, b *picture.Zone) int { return a.Plan.Index - b.Plan.Index })
	read := d.Watcher.LookFirst(ctx, zones...)
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	for _, z := range zones {
		if z.View != nil && z.Read >= read && z.View.Modes.Out != out[z] {
			return notOut(z, out[z])
		}
	}
	return nil
}

func notOut(z *picture.Zone, relay node.ID) error {
	return reply.Refuse(reply.BypassRefused, "%s has a log already, in which %s is not out: declare it out, or reinstate it", z.Plan.Name, z.Plan.Relays[relay.Index()].Name)
}

// despite adds to one zone's refusal the names of those that have been begun all the same.
func (b Begun) despite(err error) error {
	var begun []string
	for _, z := range b.Zones {
		if z.Begun && z.Held {
			begun = append(begun, z.Zone+" (held)")
		} else if z.Begun {
			begun = append(begun, z.Zone)
		}
	}
	if refusal, ok := errors.AsType[*reply.Refusal](err); ok && begun != nil {
		refusal.Message += ". These have been begun: " + reply.Listed(begun, ", ")
	}
	return err
}

// failure is nil unless some zone has read its devices, and cannot go on from there.
func (b Begun) failure() error {
	var remarks []string
	outcomes := make([]reply.Ordered, len(b.Zones))
	for i, z := range b.Zones {
		outcomes[i] = reply.Ordered{Zone: z.Zone, Outcome: reply.OutcomeFinished, Epoch: z.Epoch.Epoch, Why: z.Why, Holds: []reply.Hold{}}
		if z.refused {
			outcomes[i].Outcome, remarks = reply.OutcomeRefused, append(remarks, z.Zone+": "+z.Why)
		} else if z.Why != "" {
			outcomes[i].Outcome = reply.OutcomeUnfinished
		}
	}
	if remarks == nil {
		return nil
	}
	return &reply.Refusal{Code: reply.ModeUnknown, Zones: outcomes, Message: "Every zone has a log, but nothing moves in " + reply.Listed(remarks, ". ")}
}

// begin leaves at least a pause between two questions. It calls founded once the zone has a leader, or the wait is over.
func (d *Client) begin(ctx context.Context, z *picture.Zone, mode string, out node.ID, pause time.Duration, founded func()) (result BegunZone, refusal error) {
	result.Zone = z.Plan.Name
	var stated *int
	if number, found := z.Statable(mode); found {
		stated = &number
	}
	if !dispatch.StillWantedIn(ctx, z.Plan.Name) {
		return result, dispatch.Unwanted(z.Plan.Name)
	}
	unknown := false
	// It does not queue behind the zone's orders, since they wait for it.
	d.Watcher.Await(ctx, func(now node.Time) *operator.Request {
		order := operator.Beginning{Agents: z.IDs, Field: append(node.Field(z.Plan), z.Standbys()...), Origin: time.Now().Add(-now), Out: out, Mode: stated, Holds: d.Standing.Carried(z)}
		if last := z.View; last != nil {
			order.Known, order.Plain = max(last.Term, last.Certificate.Epoch), last.Modes.LastPlain()
			order.Doubted = cmp.Or(last.Modes.Out, last.Modes.Doubted)
		}
		request := d.Watcher.Operator.Begin(order, func(b operator.Begun, err error) {
			switch {
			case err != nil:
				refusal = reply.Refuse(reply.ClockBehind, "%s is not begun: %v", z.Plan.Name, err)
			case out != 0 && b.View.Modes.Out != out:
				refusal = notOut(z, out)
			default:
				result.Epoch.Epoch, result.Begun = b.View.Certificate.Epoch, b.Now
				result.Held = slices.Contains(b.View.Holds, wire.Hold{Subject: wire.WholeZone})
				unknown = b.View.Modes.Unknown
			}
		})
		request.Pause = pause
		return request
	})
	founded()
	if unknown && !result.Begun && stated != nil {
		view, err := d.Dispatcher.Order(ctx, z, wire.Ask{Mode: stated, ByBegin: true})
		refusal = err
		if err == nil && view.Declined && !view.AllRead { // or else awaitMode says why
			refusal = reply.Refuse(reply.ModeRefused, "%s cannot go to %s: it serves a switch, or that mode needs the relay that is bypassed", z.Plan.Name, mode)
		}
	}
	d.awaitMode(ctx, z, &result, unknown, 3*pause) // a mode takes longer to find than a step does
	if stated == nil && describe.MissesOut(z, mode) {
		result.Shortfalls = append(result.Shortfalls, achieved.LeftOut(z.Plan, mode)...)
	}
	return result, refusal
}

// awaitMode says what mode a zone is in. One that did not know is given a moment to find out, and to finish any change.
func (d *Client) awaitMode(ctx context.Context, z *picture.Zone, result *BegunZone, unknown bool, least time.Duration) {
	until := time.Now().Add(readingWait)
	for pause, waiting := time.Duration(0), true; waiting; pause = max(least, min(2*pause+2*time.Millisecond, picture.LongestPause)) {
		time.Sleep(pause)
		read := d.Watcher.Refresh(ctx, z)
		d.Watcher.Lock()
		if z.View != nil && z.Read >= read {
			result.Mode, result.Shortfalls, result.Held = z.Mode(), z.Shortfalls(), z.Held(wire.WholeZone, 0)
			result.Why, result.refused = z.Undecided()
			if !result.refused {
				if change := z.Change(time.Now()); change != nil {
					result.Why = change.Waiting()
				}
			}
		} else if result.Mode == nil {
			result.Why = cmp.Or(result.Why, "no leader has said which mode it is in")
		}
		d.Watcher.Unlock()
		unsettled := unknown && result.Why != "" && !result.refused
		waiting = unsettled && ctx.Err() == nil && time.Now().Before(until)
	}
}
