package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// Changing stands for a zone's mode while a change is open.
	Changing = "changing"
	// A change is stalled after troubledFor if it waits for a relay in trouble, and after longestChange in any case.
	troubledFor, longestChange = time.Second, 10 * time.Second
)

// Change is a change of mode that has been asked for, and is not finished.
type Change struct {
	To string `json:"to"`
	// Step is reading, preparing or moving.
	Step string  `json:"step"`
	ForS float64 `json:"for_s"`
	// Wave is the first with a move that is not made, or 0 before any may be.
	Wave     int    `json:"wave"`
	Waves    int    `json:"waves"`
	Made     int    `json:"made"`
	Moves    int    `json:"moves"`
	Stalled  bool   `json:"stalled"`
	WaitsFor []Wait `json:"waits_for"`
	// Reclosing names the devices that are not known to have stopped that. It is nil unless a change to a mode for fire is stalled.
	Reclosing []string `json:"reclosing,omitzero"`
}

// Wait is a relay or a switch that holds a change up.
type Wait struct {
	Name string `json:"name"`
	// Why and Remedy are empty if nothing is known to be wrong with it.
	Why    string `json:"why,omitempty"`
	Remedy string `json:"remedy,omitempty"`
	// MayBypass says that the change is proven without this relay.
	MayBypass bool `json:"may_bypass,omitempty"`
}

// Move is a step of a change.
type Move struct {
	Relay string     `json:"relay"`
	From  plan.Group `json:"from"`
	To    plan.Group `json:"to"`
	Wave  int        `json:"wave"`
	// Made says that the relay has been read on To, or beyond it.
	Made bool `json:"made"`

	index int
	// beyond are the defaults on which its relay has made it.
	beyond []plan.Group
}

// goal is the mode that the zone is making for.
func (z *zone) goal() int {
	m := z.view.Modes
	if i := z.served(); i >= 0 {
		if s := &z.view.Sites[i]; s.Saved.Status.Connected && s.Course.State != node.Void || s.Position == plan.Away {
			return z.plan.FirstGoal(m.In, z.plan.ModeFor(m.Serves.Index(), m.In, m.Ordered))
		}
	}
	return m.Ordered
}

// served is the place among the zone's sites of the switch that it serves, or -1.
func (z *zone) served() int {
	return slices.IndexFunc(z.plan.Sites, func(s plan.Site) bool { return node.Site(s.Index) == z.view.Modes.Serves })
}

// route lists the moves from where the relays stand to a mode, in waves. It goes through the mode that both start from.
func (z *zone) route(to int) []Move {
	moves, in := []Move{}, 0
	if z.view != nil {
		in = z.view.Modes.In
	}
	if z.plan.Direct(in, to) {
		return z.directRoute(in, to)
	}
	add := func(mode int, back bool) {
		before, leg := waves(moves), z.leg(mode, back, mode == in)
		for i := range leg {
			leg[i].Wave += before
		}
		moves = append(moves, leg...)
	}
	at := in
	for ; at != 0 && at != to && at != z.plan.Base(to); at = z.plan.Base(at) {
		add(at, true)
	}
	if to != 0 && (at != to || in == to) {
		add(to, false)
	}
	return moves
}

// directRoute is route between two modes of which one extends the other.
func (z *zone) directRoute(in, to int) []Move {
	if z.plan.Extends(to, in) {
		moves := z.leg(to, false, true)
		if z.atRest() {
			passed := waves(z.leg(in, false, false))
			for i := range moves {
				moves[i].Wave -= passed
			}
		}
		return slices.DeleteFunc(moves, func(m Move) bool { return m.Wave <= 0 })
	}
	kept := z.plan.Paths(&z.plan.Modes[to-1])
	return slices.DeleteFunc(z.leg(in, true, true), func(m Move) bool { return slices.Contains(kept[m.index], m.From) })
}

func waves(moves []Move) int {
	if len(moves) == 0 {
		return 0
	}
	return moves[len(moves)-1].Wave
}

// way is a mode's number, and whether it is being left.
type way struct {
	mode int
	back bool
}

// leg lists a mode's moves in one direction. begun says that the relays stand on them.
func (z *zone) leg(number int, back, begun bool) []Move {
	w := way{number, back}
	if z.legs[w] == nil {
		z.legs[w] = movesOf(z.plan, w)
	}
	moves := slices.DeleteFunc(slices.Clone(z.legs[w]), func(m Move) bool { return m.index == z.out() })
	for i := 0; begun && i < len(moves); i++ {
		if word := &z.words[moves[i].index]; word.Stay != 0 {
			moves[i].Made = slices.Contains(moves[i].beyond, max(word.Group, word.normal))
		}
	}
	return moves
}

func movesOf(zone *plan.Zone, w way) (moves []Move) {
	mode := &zone.Modes[w.mode-1]
	paths, wave := zone.Paths(mode), mode.Waves()
	if w.back {
		wave = wavesBack(mode)
	}
	for i, m := range mode.Moves {
		path := paths[m.Relay]
		step := slices.Index(path, m.To)
		move := Move{Relay: zone.Relays[m.Relay].Name, From: path[step-1], To: m.To, Wave: wave[i], index: m.Relay, beyond: path[step:]}
		if w.back {
			move.From, move.To, move.beyond = move.To, move.From, path[:step]
		}
		moves = append(moves, move)
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return a.Wave - b.Wave })
	return moves
}

// wavesBack is Mode.Waves for the way back, on which a move waits for those that came after it.
func wavesBack(mode *plan.Mode) []int {
	wave, last := make([]int, len(mode.Moves)), map[int]int{}
	for i, move := range slices.Backward(mode.Moves) {
		wave[i] = max(wave[i], last[move.Relay]) + 1
		last[move.Relay] = wave[i]
		for _, earlier := range move.After {
			wave[earlier] = max(wave[earlier], wave[i])
		}
	}
	return wave
}

// trouble says what keeps a relay from moving, if anything is known to.
func (z *zone) trouble(r int) Wait {
	wait := Wait{Name: z.plan.Relays[r].Name}
	switch heard := &z.view.Relays[r]; {
	case z.words[r].fuse:
	case heard.Released && heard.WaitsFor != 0:
		wait.Why, wait.Remedy = "is released, and comes after "+z.plan.Relays[ahead(z.view, r)].Name, "see to that relay"
	case heard.Local && !heard.Astray && !heard.Released:
		wait.Why, wait.Remedy = "is in local control", "have it handed back, and then release the relay"
	case heard.Settings == device.OtherSettings:
		wait.Why, wait.Remedy = "holds other settings than its plan's", "load it from that plan's groups.csv"
	case heard.Unreadable:
		wait.Why, wait.Remedy = "cannot be read", "check its power and its cable"
	case z.words[r].silent:
		wait.Why, wait.Remedy = "is silent", "restore its link, or restart its node"
	case heard.Astray && !heard.Released:
		wait.Why, wait.Remedy = "is on an unexpected group", "release the relay, which puts it back"
	case heard.Unwritable:
		wait.Why, wait.Remedy = "cannot be written", "check its password and its remote control"
	case heard.Busy:
		wait.Why, wait.Remedy = "is picked up", "it moves once it drops out"
	case heard.Awaited && !heard.Unheard && !heard.Unasked && z.yetToCross():
		wait.Why, wait.Remedy = "has twice failed to move", "check its remote control, and repeat the order"
	}
	return wait
}

// yetToCross reports whether the zone is at rest in one mode for fire, and is to go to another.
func (z *zone) yetToCross() bool {
	return z.view.Modes.Phase == node.Closed && z.plan.Crosses(z.view.Modes.In, z.goal())
}

var noDirectChange = Wait{
	Name: "the plan", Why: "has no way between the two modes on which nothing recloses",
	Remedy: "order the present one again, or normal first; plan --keep may find a direct change",
}

// staysInFastTrip reports whether the zone keeps the one that it has, though it is ordered to another mode.
func (z *zone) staysInFastTrip(ordered int) bool {
	m := z.view.Modes
	return z.served() < 0 && !m.Unknown && m.Phase != node.Leaving && z.plan.Detours(m.In, ordered)
}

// change is nil if the zone is in the mode that it should be in.
func (z *zone) change(now time.Time) *Change {
	m, goal := z.view.Modes, z.goal()
	if !m.Unknown && m.Phase == node.Closed && m.In == goal {
		return nil
	}
	lasted, moves := now.Sub(z.stepped), z.route(goal)
	c := &Change{To: z.plan.ModeName(goal), Step: "moving", ForS: seconds(lasted), Waves: waves(moves), Moves: len(moves), WaitsFor: []Wait{}}
	if m.Unknown {
		c.Step = "reading"
	} else if m.Phase == node.Closed {
		c.Step = "preparing"
	}
	for _, move := range moves {
		if move.Made {
			c.Made++
		} else if m.Phase != node.Closed {
			c.Wave = cmp.Or(c.Wave, move.Wave)
		}
	}
	if z.staysInFastTrip(goal) {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, noDirectChange), true
	}
	atBase := m.In == z.plan.Base(goal)
	for r := range z.view.Relays {
		heard, wait := &z.view.Relays[r], z.trouble(r)
		if r == z.out() {
			yetToEnter := atBase && goal != 0 || z.plan.Crosses(m.In, goal)
			if yetToEnter && !z.plan.MayBypass(r, goal) {
				c.WaitsFor, c.Stalled = append(c.WaitsFor, Wait{Name: wait.Name, Why: "is bypassed", Remedy: "reinstate it"}), true
			}
		} else if m.Doubted != 0 && r == m.Doubted.Index() {
			wait.Why, wait.Remedy = wasBypassed, "declare it out again if it still is; if it is in service, reinstate it with already"
			c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), true
		} else if heard.Awaited || heard.Local || heard.Astray || m.Unknown && wait.Why != "" && len(z.plan.Relays[r].Others) > 0 {
			if wait.MayBypass = wait.Why != "" && z.mayBypass(r); wait.MayBypass {
				wait.Remedy += "; or bypass it, and declare that"
			}
			c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), c.Stalled || wait.Why != "" && lasted > troubledFor
		}
	}
	if wait, undecided := z.needsWord(); undecided {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), true
	}
	if untold := z.untold(); len(untold) > 0 {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, untold...), c.Stalled || lasted > troubledFor
	}
	if i := z.served(); i >= 0 && c.Step == "preparing" && (!atBase || goal != 0 && z.plan.Modes[goal-1].Isolated && !m.Locked && len(c.WaitsFor) == 0) {
		c.WaitsFor = append(c.WaitsFor, Wait{Name: z.plan.Sites[i].Name, Why: "has not said that it is open", Remedy: "check its node, and give its order again"})
	}
	c.Stalled = c.Stalled || lasted > longestChange
	if c.Stalled && plan.ForFire(c.To) {
		c.Reclosing = z.reclosing()
	}
	return c
}

// reclosing names the devices that may reclose, by what they last said. A person may have moved one that cannot be heard.
func (z *zone) reclosing() []string {
	names := []string{}
	for r := range z.view.Relays {
		heard, planned := &z.view.Relays[r], &z.plan.Relays[r]
		unknown := heard.Unheard || z.words[r].silent || heard.Unreadable || heard.Unvouched
		unplanned := heard.Settings == device.OtherSettings || heard.Group == plan.Inactive || heard.Group > planned.Groups()
		group := heard.Group
		if unknown || unplanned {
			group = planned.Default()
		}
		if r != z.out() && !planned.OnTie && planned.Settings(group).Recloses() {
			names = append(names, planned.Name)
		}
	}
	return names
}

// untold lists the switches without whose word a new log cannot learn its mode. One that needs moves
// cannot be away on a permit while every relay is on a group for normal.
func (z *zone) untold() (waits []Wait) {
	if !z.view.Modes.Unknown {
		return nil
	}
	normal := !slices.ContainsFunc(z.words, func(w lastWord) bool { return w.Group > w.normal }) &&
		!slices.ContainsFunc(z.view.Relays, func(heard wire.RelayView) bool { return heard.Local })
	for i := range z.plan.Sites {
		site := &z.plan.Sites[i]
		mode := z.plan.ModeOf(site.Index)
		if site.Control == plan.Switched && !z.view.Sites[i].Positioned && (!normal || mode == 0 || len(z.plan.Modes[mode-1].Moves) == 0) {
			waits = append(waits, Wait{Name: site.Name, Why: "has not said where it stands", Remedy: "check its node, and return it if it is in its normal position. If it is closed, say so with --already"})
		}
	}
	return waits
}

func (c *Change) waiting() string {
	var each []string
	for _, wait := range c.WaitsFor {
		if each = append(each, wait.Name); wait.Why != "" {
			each[len(each)-1] += ", which " + wait.Why
		}
	}
	text := "it waits for " + cmp.Or(listed(each, "; "), "leases to end, or for its relays to be read")
	switch {
	case c.Reclosing == nil:
		return text
	case len(c.Reclosing) == 0:
		return text + "; meanwhile no device recloses"
	}
	return text + "; meanwhile " + listed(c.Reclosing, ", ") + " may still reclose"
}

func (c *Change) notice() Notice {
	switch {
	case c.Step == "reading" && c.Stalled:
		return Notice{"alarm", "its mode is not known until its switches are heard and its relays read, on groups that the plan has together: " + c.waiting()}
	case c.Stalled:
		return Notice{"alarm", fmt.Sprintf("the change to %s is stalled, and may be slower than either mode: %s", c.To, c.waiting())}
	}
	return Notice{"note", "it is changing to " + c.To}
}

// listed joins names, of which it gives only the first few.
func listed(names []string, separator string) string {
	return strings.Join(words.First(names, namedAtMost), separator)
}

// compareModes announces how a zone's modes have changed.
func (z *zone) compareModes(now time.Time, unseen span, before *wire.View) {
	was, is, goal := before.Modes, z.view.Modes, z.goal()
	if step := [3]int{goal, is.In, int(is.Phase)}; step != z.step || was.Unknown != is.Unknown || before == z.view {
		if z.step, z.stepped = step, now; is.Phase != node.Closed && was.Ordered == is.Ordered {
			z.stepped = now.Add(-z.view.Phased)
		}
	}
	tell := func(in span, kind, text string) {
		z.notable(Event{At: in.to, Doubt: in.doubt(), Kind: kind, Epoch: z.view.Certificate.Epoch, Text: text})
	}
	changed := was.In != is.In || was.Phase != is.Phase || was.Unknown
	if changed && !is.Unknown && is.Phase != node.Closed {
		tell(unseen, "mode", "the feeder is changing to "+z.plan.ModeName(goal))
	}
	z.announceStanding(span{unseen.from, now}, changed)
	var c *Change
	if now.Sub(z.stepped) > troubledFor { // it cannot have stalled sooner
		c = z.change(now)
	}
	stalled := c != nil && c.Stalled
	switch {
	case c == nil:
		z.stall = ""
	case stalled && !z.stalled && c.notice().Text != z.stall: // a new leader takes a moment to find the same stall
		z.stall = c.notice().Text
		tell(span{now, now}, "stalled", z.stall)
	}
	z.stalled = stalled
}
