package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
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
	Epoch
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
	zones := d.inService
	lacks := func(z *zone) bool {
		_, found := z.statable(mode)
		return !found && mode != ""
	}
	if chosen != nil {
		zones = nil
	}
	for _, index := range chosen {
		if zones = append(zones, d.zones[index]); lacks(d.zones[index]) {
			return Begun{}, Refuse(NoSuchMode, "%s has no mode %q", d.zones[index].plan.Name, mode)
		}
	}
	if !slices.ContainsFunc(zones, func(z *zone) bool { return !lacks(z) }) {
		return Begun{}, Refuse(NoSuchMode, "no feeder has a mode %q", mode)
	}
	out, err := d.outOf(zones, bypassed)
	if err != nil {
		return Begun{}, err
	}
	if err := d.checkNamed(ctx, out); err != nil {
		return Begun{}, err
	}
	d.lookFirst(ctx, d.zonesWhere((*zone).unread)...) // they may keep a standing order for these
	result, errs := Begun{make([]BegunZone, len(zones))}, make([]error, len(zones))
	var pause time.Duration
	if many(len(zones)) {
		pause = bulkPause
	}
	inTurns(len(zones), func(i int) { result.Zones[i], errs[i] = d.begin(ctx, zones[i], mode, out[zones[i]], pause) })
	var late []string
	for i, zone := range result.Zones {
		if errs[i] != nil {
			return Begun{}, result.despite(errs[i])
		} else if zone.Epoch.Epoch == 0 {
			late = append(late, zone.Zone)
		}
	}
	if len(late) > 0 {
		return Begun{}, result.despite(Refuse(NotBegun, "no leader has answered for %s; to be begun, a zone needs every one of its agents", listed(late, ", ")))
	}
	return result, result.failure()
}

// statable returns the number of the mode that a beginning names. Unlike an order, that may be any in the plan.
func (z *zone) statable(name string) (number int, found bool) {
	if number, found = z.plan.Takes(name); found {
		return number, true
	}
	return z.plan.ModeNamed(name)
}

// checkNamed refuses a relay that is named as bypassed in a zone whose log says otherwise, before any zone is begun.
func (d *Client) checkNamed(ctx context.Context, out map[*zone]node.ID) error {
	zones := slices.SortedFunc(maps.Keys(out), func(a, b *zone) int { return a.plan.Index - b.plan.Index })
	read := d.lookFirst(ctx, zones...)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, z := range zones {
		if z.view != nil && z.read >= read && z.view.Modes.Out != out[z] {
			return z.notOut(out[z])
		}
	}
	return nil
}

func (z *zone) notOut(relay node.ID) error {
	return Refuse(BypassRefused, "%s has a log already, in which %s is not out: declare it out, or reinstate it", z.plan.Name, z.plan.Relays[relay.Index()].Name)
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
	if refusal, ok := errors.AsType[*Refusal](err); ok && begun != nil {
		refusal.Message += ". These have been begun: " + listed(begun, ", ")
	}
	return err
}

// failure is nil unless some zone has read its devices, and cannot go on from there.
func (b Begun) failure() error {
	var remarks []string
	outcomes := make([]Ordered, len(b.Zones))
	for i, z := range b.Zones {
		outcomes[i] = Ordered{Zone: z.Zone, Outcome: finished, Epoch: z.Epoch.Epoch, Why: z.Why, Holds: []Hold{}}
		if z.refused {
			outcomes[i].Outcome, remarks = refused, append(remarks, z.Zone+": "+z.Why)
		} else if z.Why != "" {
			outcomes[i].Outcome = unfinished
		}
	}
	if remarks == nil {
		return nil
	}
	return &Refusal{Code: ModeUnknown, Zones: outcomes, Message: "Every zone has a log, but nothing moves in " + listed(remarks, ". ")}
}

// begin leaves at least a pause between two questions.
func (d *Client) begin(ctx context.Context, z *zone, mode string, out node.ID, pause time.Duration) (result BegunZone, refusal error) {
	result.Zone = z.plan.Name
	var stated *int
	if number, found := z.statable(mode); found {
		stated = &number
	}
	if !wantedIn(ctx, z.plan.Name) {
		return result, unwanted(z.plan.Name)
	}
	unknown := false
	// It does not queue behind the zone's orders, since they wait for it.
	d.await(ctx, func(now node.Time) *operator.Request {
		order := operator.Beginning{Agents: z.ids, Origin: time.Now().Add(-now), Out: out, Mode: stated, Holds: d.carried(z)}
		if last := z.view; last != nil {
			order.Known, order.Plain = max(last.Term, last.Certificate.Epoch), last.Modes.LastPlain()
			order.Doubted = cmp.Or(last.Modes.Out, last.Modes.Doubted)
		}
		request := d.operator.Begin(order, func(b operator.Begun, err error) {
			switch {
			case err != nil:
				refusal = Refuse(ClockBehind, "%s is not begun: %v", z.plan.Name, err)
			case out != 0 && b.View.Modes.Out != out:
				refusal = z.notOut(out)
			default:
				result.Epoch.Epoch, result.Begun = b.View.Certificate.Epoch, b.Now
				result.Held = slices.Contains(b.View.Holds, wire.Hold{Subject: wire.WholeZone})
				unknown = b.View.Modes.Unknown
			}
		})
		request.Pause = pause
		return request
	})
	if unknown && !result.Begun && stated != nil {
		view, err := d.order(ctx, z, wire.Ask{Mode: stated})
		if refusal = err; err == nil && view.Declined && !view.AllRead { // or else awaitMode says why
			refusal = Refuse(ModeRefused, "%s cannot go to %s: it serves a switch, or that mode needs the relay that is bypassed", z.plan.Name, mode)
		}
	}
	d.awaitMode(ctx, z, &result, unknown, pause)
	if stated == nil && z.missesOut(mode) {
		result.Shortfalls = append(result.Shortfalls, achieved.LeftOut(z.plan, mode)...)
	}
	return result, refusal
}

// awaitMode says what mode a zone is in. One that did not know is given a moment to find out, and to finish any change.
func (d *Client) awaitMode(ctx context.Context, z *zone, result *BegunZone, unknown bool, least time.Duration) {
	until := time.Now().Add(readingWait)
	for pause, waiting := time.Duration(0), true; waiting; pause = min(max(least, 2*pause+2*time.Millisecond), longestPause) {
		time.Sleep(pause)
		read := d.refresh(ctx, z)
		d.mu.Lock()
		if z.view != nil && z.read >= read {
			result.Mode, result.Shortfalls, result.Held = z.mode(), z.shortfalls(), z.held(wire.WholeZone, 0)
			if result.Why, result.refused = z.undecided(); !result.refused {
				if change := z.change(time.Now()); change != nil {
					result.Why = change.waiting()
				}
			}
		} else if result.Mode == nil {
			result.Why = cmp.Or(result.Why, "no leader has said which mode it is in")
		}
		d.mu.Unlock()
		waiting = unknown && result.Why != "" && !result.refused && ctx.Err() == nil && time.Now().Before(until)
	}
}

// undecided says what a zone has read and what a person must do, if it has read every device and cannot go on.
func (z *zone) undecided() (text string, undecided bool) {
	wait, undecided := z.needsWord()
	if !undecided {
		return "", false
	}
	return "it " + wait.Why + "; " + wait.Remedy, true
}

func (z *zone) needsWord() (Wait, bool) {
	g, undecided := operator.Undecided(z.plan, z.view)
	if !undecided {
		return Wait{}, false
	}
	var read []string
	for i, position := range g.Positions {
		if position != plan.Home {
			read = append(read, z.plan.Sites[i].Name+" "+positions[position])
		}
	}
	for r, group := range g.Groups {
		if r != g.Out && len(z.plan.Relays[r].Others) > 0 {
			read = append(read, fmt.Sprintf("%s on group %d", z.plan.Relays[r].Name, group))
		}
	}
	return Wait{Name: z.plan.Name, Why: "is in no one mode, with " + strings.Join(read, ", "), Remedy: z.remedy(g)}, true
}

// remedy names the modes that may be stated, or else the groups that a person must set.
func (z *zone) remedy(g switching.Reading) string {
	needed, away := operator.Needed(g)
	names := z.orderables()
	if away {
		names = []string{z.plan.ModeName(needed)}
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		mode, _ := z.statable(name)
		_, found := g.Towards(mode)
		return !found || !g.Spares(mode) && !away
	})
	if len(names) > 0 {
		return "begin it again with the mode that it is to be in: " + strings.Join(names, " or ")
	}
	if against := switching.ClosedAgainst(z.plan, needed, g.Positions); against != switching.Nobody {
		return "no mode covers all the switches that are closed; open " + z.plan.Sites[against].Name + " and withdraw it, and begin again"
	}
	var settings []string
	groups := g.Defaults(needed)
	for _, r := range g.Off(needed) {
		settings = append(settings, fmt.Sprintf("%s to group %d", z.plan.Relays[r].Name, groups[r]))
	}
	return fmt.Sprintf("that lies on no proven order. For %s, set %s at the panel, and then begin again and release each", z.plan.ModeName(needed), strings.Join(settings, ", "))
}
