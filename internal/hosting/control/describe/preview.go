package describe

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// WhyNot says why the zone does not take an order for a mode.
func WhyNot(z *picture.Zone, name string) string {
	number, found := z.Plan.ModeNamed(name)
	if found && z.Plan.Modes[number-1].Kind != plan.Ordered {
		return fmt.Sprintf("%s goes into %s only when that switch asks", z.Plan.Name, name)
	}
	return fmt.Sprintf("%s has no mode %q to order; it has %s%s", z.Plan.Name, name, strings.Join(z.Orderables(), ", "), whyLacking(z, name))
}

// MissesOut reports whether an order for a day of fire risk has nothing for a feeder with such risk.
func MissesOut(z *picture.Zone, name string) bool {
	_, takes := z.Plan.Takes(name)
	return !takes && (name == plan.FastTrip || name == plan.HeadAlone) && z.Plan.FireRisk()
}

// whyLacking gives the plan's reason for not having a mode, if it has one.
func whyLacking(z *picture.Zone, name string) string {
	if cause, lacks := z.Plan.Lacking(name); lacks {
		return ". The plan could not prove " + name + ": " + cause
	}
	return ""
}

// WhyLeftOut says, for each of some feeders with fire risk, why it has nothing for an order.
func WhyLeftOut(zones []*picture.Zone, name string) []string {
	reasons := make([]string, len(zones))
	for i, z := range zones {
		reasons[i] = z.Plan.Name + ": " + leftOutText(achieved.LeftOut(z.Plan, name))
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
	Obstacles []string     `json:"obstacles"`
	Holds     []reply.Hold `json:"hold_list"`
	// Moves are left out of a preview for several zones.
	Moves []picture.Move `json:"moves,omitzero"`
}

// PreviewOf says what an order for a mode would do in a zone.
func PreviewOf(z *picture.Zone, name string, live bool) ZonePreview {
	number, _ := z.Plan.Takes(name)
	best := z.AtBest(number)
	p := ZonePreview{Zone: z.Plan.Name, GivesUp: []string{}, Achieves: best.Mode(), Shortfalls: best.Shortfalls, Obstacles: []string{}, Holds: z.Holds()}
	p.LongestS, _ = z.Plan.Longest(number)
	p.Moves = slices.DeleteFunc(z.Route(number), func(m picture.Move) bool { return m.Made })
	moving := map[int]bool{}
	for _, move := range p.Moves {
		moving[move.Index] = true
	}
	p.Relays, p.Waves = len(moving), picture.Waves(p.Moves)
	if number > 0 {
		p.GivesUp = append(p.GivesUp, z.Plan.Modes[number-1].GivesUp...)
	}
	if !live {
		p.Obstacles = append(p.Obstacles, "no leader answers")
		return p
	}
	p.Now = z.Mode()
	if z.Served() >= 0 {
		p.Obstacles = append(p.Obstacles, "it serves "+z.Plan.Sites[z.Served()].Name)
	}
	if why, held := holdsAgainst(z, number); held {
		p.Obstacles = append(p.Obstacles, why)
	}
	if z.StaysInFastTrip(number) {
		p.Obstacles = append(p.Obstacles, picture.NoDirectChange.Name+" "+picture.NoDirectChange.Why)
	}
	for _, wait := range z.Untold() {
		p.Obstacles = append(p.Obstacles, wait.Name+" "+wait.Why)
	}
	if doubted := z.View.Modes.Doubted; doubted != 0 {
		p.Obstacles = append(p.Obstacles, z.Plan.Relays[doubted.Index()].Name+" "+picture.WasBypassed)
	}
	if out := z.Out(); out >= 0 && number > 0 && !z.Plan.MayBypass(out, number) {
		p.Obstacles = append(p.Obstacles, "it is not proven without "+z.Plan.Relays[out].Name+", which is bypassed")
	}
	for r := range z.View.Relays {
		// An order waits to read every relay, even one that has no move to make.
		heard := &z.View.Relays[r]
		awaited := moving[r] || heard.Local || heard.Unreadable || z.Words[r].Silent
		if wait := z.Trouble(r); wait.Why != "" && r != z.Out() && awaited {
			p.Obstacles = append(p.Obstacles, wait.Name+" "+wait.Why)
		}
	}
	return p
}

// OutcomeLeftOut is the outcome in a feeder with fire risk that has nothing for an order.
func OutcomeLeftOut(z *picture.Zone, name string) reply.Ordered {
	shortfalls := achieved.LeftOut(z.Plan, name)
	return reply.Ordered{Zone: z.Plan.Name, Outcome: reply.OutcomeLeftOut, Why: "it is left out, since " + leftOutText(shortfalls), Shortfalls: shortfalls, Holds: z.Holds()}
}

// KeepsFastTrip reports whether an order for fast trip stands, and would be called finished.
func KeepsFastTrip(z *picture.Zone, now time.Time) bool {
	outcome := reply.Ordered{Epoch: z.View.Certificate.Epoch, Began: z.View.Began}
	followOutcome(z, now, plan.FastTrip, &outcome)
	return outcome.Outcome == reply.OutcomeFinished
}

// FollowAll brings every outcome up to date, since a later order can undo one that had finished. It returns the zones to wait for.
func FollowAll(name string, zones []*picture.Zone, now time.Time, outcomes []reply.Ordered) (open []*picture.Zone) {
	for i, z := range zones {
		followOutcome(z, now, name, &outcomes[i])
		if outcomes[i].Open {
			open = append(open, z)
		}
	}
	return open
}
