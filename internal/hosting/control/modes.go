package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// whyNot says why the zone does not take an order for a mode.
func (z *zone) whyNot(name string) string {
	number, found := z.plan.ModeNamed(name)
	if found && z.plan.Modes[number-1].Kind != plan.Ordered {
		return fmt.Sprintf("%s goes into %s only when that switch asks", z.plan.Name, name)
	}
	return fmt.Sprintf("%s has no mode %q to order; it has %s%s", z.plan.Name, name, strings.Join(z.orderables(), ", "), z.lacks(name))
}

// missesOut reports whether an order for a day of fire risk has nothing for a feeder with such risk.
func (z *zone) missesOut(name string) bool {
	_, takes := z.plan.Takes(name)
	return !takes && (name == plan.FastTrip || name == plan.HeadAlone) && z.plan.FireRisk()
}

// hasChoice reports whether an operator's order can have taken the zone out of normal, in any release.
func (z *zone) hasChoice() bool {
	return slices.ContainsFunc(z.plan.Modes, func(m plan.Mode) bool { return m.Kind == plan.Ordered })
}

func (z *zone) orderables() []string {
	names := []string{plan.Normal}
	for i := range z.plan.Modes {
		name := z.plan.OrderOf(i + 1)
		if number, takes := z.plan.Takes(name); takes && number == i+1 {
			names = append(names, name)
		}
	}
	return names
}

// lacks gives the plan's reason for not having a mode, if it has one.
func (z *zone) lacks(name string) string {
	if cause, lacks := z.plan.Lacking(name); lacks {
		return ". The plan could not prove " + name + ": " + cause
	}
	return ""
}

// orderList is the list of an order for a mode, sorted out. No name in it keeps another from being ordered.
type orderList struct {
	// zones take the order. missed have fire risk and nothing for it. bad has the outcomes of the other names.
	zones, missed []*zone
	bad           []Ordered
}

func (l orderList) all() []*zone { return slices.Concat(l.zones, l.missed) }

// listFor goes by the names in a request or, with none, takes all that have its mode. It fails if no zone takes the order.
func (d *Client) listFor(r ModeRequest) (list orderList, err error) {
	named, code := map[string]bool{}, NoSuchMode
	for _, name := range r.Zones {
		if _, found := d.zoneNamed[name]; !found && !named[name] {
			code, list.bad = NotFound, append(list.bad, Ordered{Zone: name, Outcome: unknownName, Why: fmt.Sprintf("the plan has no zone named %q", name), Holds: []Hold{}})
		}
		named[name] = true
	}
	for _, z := range d.inService {
		switch _, takes := z.plan.Takes(r.Mode); {
		case r.Zones != nil && !named[z.plan.Name]:
		case r.Barred[z.plan.Name] != "":
			code, list.bad = ModeRefused, append(list.bad, Ordered{Zone: z.plan.Name, Outcome: refused, Why: r.Barred[z.plan.Name], Holds: []Hold{}})
		case takes && (r.Zones != nil || z.hasChoice()):
			list.zones = append(list.zones, z)
		case z.missesOut(r.Mode):
			list.missed = append(list.missed, z)
		case r.Zones != nil:
			list.bad = append(list.bad, Ordered{Zone: z.plan.Name, Outcome: lacksMode, Why: z.whyNot(r.Mode), Holds: []Hold{}})
		}
	}
	if len(list.zones) > 0 {
		return list, nil
	}
	reasons := list.whyBad()
	if r.Zones == nil && len(r.Barred) == 0 {
		reasons = []string{fmt.Sprintf("no feeder can be ordered into a mode %q", r.Mode)}
	}
	return list, Refuse(code, "%s", strings.Join(append(reasons, whyLeftOut(list.missed, r.Mode)...), ". "))
}

// AnyTakes reports whether the plan lets any zone take an order.
func (d *Client) AnyTakes(r ModeRequest) bool {
	_, err := d.listFor(r)
	return err == nil
}

func (l orderList) whyBad() (reasons []string) {
	for _, bad := range l.bad {
		reasons = append(reasons, bad.Why)
	}
	return reasons
}

func whyLeftOut(zones []*zone, name string) []string {
	reasons := make([]string, len(zones))
	for i, z := range zones {
		reasons[i] = z.plan.Name + ": " + leftOutText(achieved.LeftOut(z.plan, name))
	}
	return reasons
}

// leftOutText gives the cause once, and only the names of the devices that it leaves reclosing.
func leftOutText(shortfalls []achieved.Shortfall) string {
	var names []string
	for _, s := range shortfalls[1:] {
		names = append(names, s.Relay)
	}
	if len(names) == 0 {
		return shortfalls[0].String()
	}
	return shortfalls[0].String() + "; still reclosing: " + strings.Join(names, ", ")
}

// Preview is what an order for a mode would do.
type Preview struct {
	Mode  string        `json:"mode"`
	Zones []ZonePreview `json:"zones"`
	// Unproven says which other feeders should have had the mode, and why they do not.
	Unproven []string `json:"unproven"`
	// BadNames says why each of the other names in its list would be passed over.
	BadNames []string `json:"bad_names,omitempty"`
	// At and Until are those of a standing order, as they were understood.
	At    time.Time `json:"at,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// ZonePreview is one zone's part.
type ZonePreview struct {
	Zone    string   `json:"zone"`
	Now     *string  `json:"now"`
	Relays  int      `json:"relays"`
	Waves   int      `json:"waves"`
	GivesUp []string `json:"gives_up"`
	// Achieves is the mode that the feeder would then have at best, and Shortfalls say why that is less than the order.
	Achieves   string               `json:"achieves"`
	Shortfalls []achieved.Shortfall `json:"shortfalls,omitempty"`
	// LongestS is the mode's longest time to trip, if the plan has proven one.
	LongestS float64 `json:"longest_s,omitempty"`
	// Obstacles would have the order refused, or stall it.
	Obstacles []string `json:"obstacles"`
	Holds     []Hold   `json:"hold_list"`
	// Moves are left out of a preview for several zones.
	Moves []Move `json:"moves,omitzero"`
}

// Preview says what an order for a mode would move, and what would stand in its way.
func (d *Client) Preview(ctx context.Context, request ModeRequest) (Preview, error) {
	list, err := d.listFor(request)
	if err != nil {
		return Preview{}, err
	}
	name, zones := request.Mode, list.zones
	read := d.refresh(ctx, zones...)
	d.mu.Lock()
	defer d.mu.Unlock()
	if request.ID != "" {
		if _, err := d.editionOf(request.note(list, 0), list); err != nil {
			return Preview{}, err
		}
	}
	preview := Preview{Mode: name, Unproven: whyLeftOut(list.missed, name), BadNames: list.whyBad(), At: request.From.UTC(), Until: request.Until.UTC()}
	for _, z := range zones {
		part := z.preview(name, z.state(time.Now(), read) == Live)
		rivals := z.rivalOrders(request)
		part.Obstacles = append(part.Obstacles, rivals...)
		if len(rivals) > 0 {
			part.Relays, part.Waves, part.Moves = 0, 0, []Move{}
		}
		if len(zones) > 1 {
			part.Moves = nil
		}
		preview.Zones = append(preview.Zones, part)
	}
	return preview, nil
}

// rivalOrders says what the zone's other orders would make of one more, if it came now.
func (z *zone) rivalOrders(request ModeRequest) []string {
	if z.view == nil || request.Turn != 0 {
		return nil
	}
	number, _ := z.plan.Takes(request.Mode)
	standing := leader.StandingModes(z.plan, z.book)
	switch winner := leader.Safest(z.plan, z.view.Modes.Ordered, append(standing, number, z.view.Modes.LastPlain())...); {
	case request.ID == "" && leader.Opposes(z.plan, standing, number):
		return []string{z.opposition(request.Mode)}
	case request.ID != "" && (winner != number || number != 0 && z.book.Waived()):
		return []string{z.keeps(winner)}
	}
	return nil
}

func (z *zone) preview(name string, live bool) ZonePreview {
	number, _ := z.plan.Takes(name)
	best := z.planned(number)
	if z.view != nil && z.out() >= 0 && number > 0 {
		bypassed, _ := z.shortfall(z.out(), plan.Inactive)
		best = best.With(bypassed)
	}
	p := ZonePreview{Zone: z.plan.Name, GivesUp: []string{}, Achieves: best.Mode(), Shortfalls: best.Shortfalls, Obstacles: []string{}, Holds: z.holds()}
	p.LongestS, _ = z.plan.Longest(number)
	p.Moves = slices.DeleteFunc(z.route(number), func(m Move) bool { return m.Made })
	moving := map[int]bool{}
	for _, move := range p.Moves {
		moving[move.index] = true
	}
	if p.Relays, p.Waves = len(moving), waves(p.Moves); number > 0 {
		p.GivesUp = append(p.GivesUp, z.plan.Modes[number-1].GivesUp...)
	}
	if !live {
		p.Obstacles = append(p.Obstacles, "no leader answers")
		return p
	}
	if p.Now = z.mode(); z.served() >= 0 {
		p.Obstacles = append(p.Obstacles, "it serves "+z.plan.Sites[z.served()].Name)
	}
	if why, held := z.holdsAgainst(number); held {
		p.Obstacles = append(p.Obstacles, why)
	}
	if z.staysInFastTrip(number) {
		p.Obstacles = append(p.Obstacles, noDirectChange.Name+" "+noDirectChange.Why)
	}
	for _, wait := range z.untold() {
		p.Obstacles = append(p.Obstacles, wait.Name+" "+wait.Why)
	}
	if doubted := z.view.Modes.Doubted; doubted != 0 {
		p.Obstacles = append(p.Obstacles, z.plan.Relays[doubted.Index()].Name+" "+wasBypassed)
	}
	if out := z.out(); out >= 0 && number > 0 && !z.plan.MayBypass(out, number) {
		p.Obstacles = append(p.Obstacles, "it is not proven without "+z.plan.Relays[out].Name+", which is bypassed")
	}
	for r := range z.view.Relays {
		// An order waits to read every relay, even one that has no move to make.
		heard := &z.view.Relays[r]
		awaited := moving[r] || heard.Local || heard.Unreadable || z.words[r].silent
		if wait := z.trouble(r); wait.Why != "" && r != z.out() && awaited {
			p.Obstacles = append(p.Obstacles, wait.Name+" "+wait.Why)
		}
	}
	return p
}

// OrderMode gives an order with no ID, and waits until every relay of those zones is on its group for the mode.
func (d *Client) OrderMode(ctx context.Context, request ModeRequest) (Ordering, error) {
	list, err := d.listFor(request)
	if err != nil {
		return Ordering{}, err
	}
	name, zones, who := request.Mode, list.zones, request.Author
	ctx = d.newest.arrive(ctx, theMode{}, name)
	override := d.overriding(ctx, request.DespiteHolds, who, zones)
	result := Ordering{Mode: name, Zones: make([]Ordered, len(zones))}
	if many(len(zones)) {
		d.expectOrders(zones)
	}
	inTurns(len(zones), func(i int) { result.Zones[i] = d.giveMode(ctx, zones[i], name, who, override, len(zones)) })
	d.awaitZones(ctx, func() []*zone { return followAll(name, zones, result.Zones) })
	override.amend(result.Zones)
	left, asides := d.leaveOut(list.missed, name)
	result.Zones = slices.Concat(result.Zones, left, list.bad)
	return result, result.conclude("", asides)
}

// awaitZones reads the zones that judge returns, until it returns none or the context ends. judge is called with the lock held.
func (d *Client) awaitZones(ctx context.Context, judge func() []*zone) {
	// Zones are watched all the time, so one that has used up the wait hides nothing of the others.
	for pause := time.Duration(0); ; pause = min(2*pause+time.Millisecond, longestPause) {
		d.mu.Lock()
		open := judge()
		d.mu.Unlock()
		if len(open) == 0 || ctx.Err() != nil {
			return
		}
		time.Sleep(max(pause, time.Duration(len(open)/hurriedPerSlot)*2*slotTime)) // which leaves other readers their turn
		d.refresh(ctx, open...)
	}
}

func (d *Client) giveMode(ctx context.Context, z *zone, name string, who wire.Author, override override, zones int) Ordered {
	number, _ := z.plan.Takes(name)
	// A zone takes an order for normal at any time, to be rid of another. One that could do nothing is refused here.
	if number == 0 && d.confirm(ctx, z, func() bool { return z.goal() != 0 && z.view.Modes.Ordered == 0 }) {
		d.mu.Lock()
		defer d.mu.Unlock()
		return z.answered(&wire.View{Declined: true})
	}
	if !wantedIn(ctx, z.plan.Name) {
		d.mu.Lock()
		defer d.mu.Unlock()
		return Ordered{Zone: z.plan.Name, Outcome: overruled, Why: "a later order has overtaken this one, which it was not sent", Holds: z.holds()}
	}
	view, err := d.orderAmong(ctx, z, wire.Ask{Mode: &number, Author: who}, zones)
	if err == nil && !view.Declined && len(view.Holds) > 0 && view.Modes.LastPlain() == number {
		override.give(ctx, z)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		return z.failed(err)
	}
	outcome := z.answered(view)
	if view.Outcome == wire.Opposed {
		outcome.Why = z.opposition(name)
	}
	return outcome
}

// leaveOut gives the outcomes of the feeders with fire risk that have nothing for an order. One that is in
// the other fast trip already is protected, so it gets only a remark.
func (d *Client) leaveOut(missed []*zone, name string) (left []Ordered, asides []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, z := range missed {
		if z.state(time.Now(), 0) == Live && z.keepsFastTrip() {
			asides = append(asides, fmt.Sprintf("%s: it has no %s, and stays %s", z.plan.Name, name, z.standing()))
			continue
		}
		left = append(left, z.leftOut(name))
	}
	return left, asides
}

func (z *zone) leftOut(name string) Ordered {
	shortfalls := achieved.LeftOut(z.plan, name)
	return Ordered{Zone: z.plan.Name, Outcome: leftOut, Why: "it is left out, since " + leftOutText(shortfalls), Shortfalls: shortfalls, Holds: z.holds()}
}

// keepsFastTrip reports whether an order for fast trip stands, and would be called finished.
func (z *zone) keepsFastTrip() bool {
	outcome := Ordered{Epoch: z.view.Certificate.Epoch, began: z.view.Began}
	z.follow(plan.FastTrip, &outcome)
	return outcome.Outcome == finished
}

// followAll brings every outcome up to date, since a later order can undo one that had finished. It returns the zones to wait for.
func followAll(name string, zones []*zone, outcomes []Ordered) (open []*zone) {
	for i, z := range zones {
		if z.follow(name, &outcomes[i]); outcomes[i].open {
			open = append(open, z)
		}
	}
	return open
}

// modesOf names the modes in which a relay rests on a group. A bridge has none.
func modesOf(z *plan.Zone, r int, group plan.Group) (names []string) {
	for i := range z.Modes {
		last := plan.Inactive
		for _, move := range z.Modes[i].Moves {
			if move.Relay == r {
				last = move.To
			}
		}
		if last == group {
			names = append(names, z.Modes[i].Name)
		}
	}
	return names
}

// fits reports whether a log's modes are those of the zone's plan.
func fits(m node.Modes, z *plan.Zone) bool {
	return max(m.In, m.Ordered, m.Plain) <= len(z.Modes) && m.Out.Index() < max(1, len(z.Relays))
}
