package picture

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	leader "github.com/epochrelay/epochrelay/internal/protocol/zone"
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

	Index int `json:"-"`
	// beyond are the defaults on which its relay has made it.
	beyond []plan.Group
}

// Goal is the mode that the zone is making for.
func (z *Zone) Goal() int {
	m := z.View.Modes
	if i := z.Served(); i >= 0 {
		if s := &z.View.Sites[i]; (s.Saved.Status.Connected && s.Course.State != node.Void) || s.Position == plan.Away {
			return z.Plan.FirstGoal(m.In, leader.ModeFor(z.Plan, m.Serves.Index(), m))
		}
	}
	return m.Ordered
}

// Served is the place among the zone's sites of the switch that it serves, or -1.
func (z *Zone) Served() int {
	return slices.IndexFunc(z.Plan.Sites, func(s plan.Site) bool { return node.Site(s.Index) == z.View.Modes.Serves })
}

// Route lists the moves from where the relays stand to a mode, in waves. It goes through the mode that both start from.
func (z *Zone) Route(to int) []Move {
	moves, in := []Move{}, 0
	if z.View != nil {
		in = z.View.Modes.In
	}
	if z.Plan.Direct(in, to) {
		return z.directRoute(in, to)
	}
	add := func(mode int, back bool) {
		before, leg := Waves(moves), z.leg(mode, back, mode == in)
		for i := range leg {
			leg[i].Wave += before
		}
		moves = append(moves, leg...)
	}
	at := in
	for ; at != 0 && at != to && at != z.Plan.Base(to); at = z.Plan.Base(at) {
		add(at, true)
	}
	if to != 0 && (at != to || in == to) {
		add(to, false)
	}
	return moves
}

// directRoute is route between two modes of which one extends the other.
func (z *Zone) directRoute(in, to int) []Move {
	if z.Plan.Extends(to, in) {
		moves := z.leg(to, false, true)
		if z.AtRest() {
			passed := Waves(z.leg(in, false, false))
			for i := range moves {
				moves[i].Wave -= passed
			}
		}
		return slices.DeleteFunc(moves, func(m Move) bool { return m.Wave <= 0 })
	}
	kept := z.Plan.Paths(&z.Plan.Modes[to-1])
	return slices.DeleteFunc(z.leg(in, true, true), func(m Move) bool { return slices.Contains(kept[m.Index], m.From) })
}

// Waves counts those of a route.
func Waves(moves []Move) int {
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
func (z *Zone) leg(number int, back, begun bool) []Move {
	w := way{number, back}
	if z.legs[w] == nil {
		z.legs[w] = movesOf(z.Plan, w)
	}
	moves := slices.DeleteFunc(slices.Clone(z.legs[w]), func(m Move) bool { return m.Index == z.Out() })
	for i := 0; begun && i < len(moves); i++ {
		if word := &z.Words[moves[i].Index]; word.Stay != 0 {
			moves[i].Made = slices.Contains(moves[i].beyond, max(word.Group, word.Normal))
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
		move := Move{Relay: zone.Relays[m.Relay].Name, From: path[step-1], To: m.To, Wave: wave[i], Index: m.Relay, beyond: path[step:]}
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

// Trouble says what keeps a relay from moving, if anything is known to.
func (z *Zone) Trouble(r int) Wait {
	wait := Wait{Name: z.Plan.Relays[r].Name}
	switch heard := &z.View.Relays[r]; {
	case z.Words[r].Fuse:
	case heard.Released && heard.WaitsFor != 0:
		wait.Why, wait.Remedy = "is released, and comes after "+z.Plan.Relays[Ahead(z.View, r)].Name, "see to that relay"
	case heard.Local && !heard.Astray && !heard.Released:
		wait.Why, wait.Remedy = "is in local control", "have it handed back, and then release the relay"
	case heard.Settings == device.OtherSettings:
		wait.Why, wait.Remedy = "holds other settings than its plan's", "load it from that plan's groups.csv"
	case heard.Unreadable:
		wait.Why, wait.Remedy = "cannot be read", "check its power and its cable"
	case z.Words[r].Silent:
		wait.Why, wait.Remedy = "is silent", "restore its link, or restart its node"
	case z.Words[r].Outdated:
		wait.Why, wait.Remedy = "has not been read lately", "wait for the leader to hear it"
	case heard.Astray && !heard.Released:
		wait.Why, wait.Remedy = "is on an unexpected group", "release the relay, which puts it back"
	case heard.Unwritable:
		wait.Why, wait.Remedy = "cannot be written", "check its password and its remote control"
	case heard.Busy:
		wait.Why, wait.Remedy = "is picked up", "it moves once it drops out"
	case heard.Balked && z.yetToCross():
		wait.Why, wait.Remedy = "has twice failed to move", "check its remote control, and repeat the order"
	}
	return wait
}

// yetToCross reports whether the zone is at rest in one mode for fire, and is to go to another.
func (z *Zone) yetToCross() bool {
	return z.View.Modes.Phase == node.Closed && z.Plan.Crosses(z.View.Modes.In, z.Goal())
}

// NoDirectChange is what a zone waits for if any way to its mode would let it reclose.
var NoDirectChange = Wait{
	Name: "the plan", Why: "has no way between the two modes on which nothing recloses",
	Remedy: "order the present one again, or normal first; plan --keep may find a direct change",
}

// StaysInFastTrip reports whether the zone keeps the one that it has, though it is ordered to another mode.
func (z *Zone) StaysInFastTrip(ordered int) bool {
	m := z.View.Modes
	return z.Served() < 0 && !m.Unknown && m.Phase != node.Leaving && z.Plan.Detours(m.In, ordered)
}

// Change is nil if the zone is in the mode that it should be in.
func (z *Zone) Change(now time.Time) *Change {
	m, goal := z.View.Modes, z.Goal()
	if !m.Unknown && m.Phase == node.Closed && m.In == goal {
		return nil
	}
	lasted, moves := now.Sub(z.stepped), z.Route(goal)
	c := &Change{To: z.Plan.ModeName(goal), Step: "moving", ForS: reply.Seconds(lasted), Waves: Waves(moves), Moves: len(moves), WaitsFor: []Wait{}}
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
	if z.StaysInFastTrip(goal) {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, NoDirectChange), true
	}
	atBase := m.In == z.Plan.Base(goal)
	for r := range z.View.Relays {
		heard, wait := &z.View.Relays[r], z.Trouble(r)
		if r == z.Out() {
			yetToEnter := (atBase && goal != 0) || z.Plan.Crosses(m.In, goal) || (m.In == goal && m.Phase == node.Entering)
			if yetToEnter && !z.Plan.MayBypass(r, goal) {
				c.WaitsFor, c.Stalled = append(c.WaitsFor, Wait{Name: wait.Name, Why: "is bypassed", Remedy: "reinstate it"}), true
			}
		} else if m.Doubted != 0 && r == m.Doubted.Index() {
			wait.Why, wait.Remedy = WasBypassed, "declare it out again if it still is; if it is in service, reinstate it with already"
			c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), true
		} else if heard.Awaited || heard.Local || heard.Astray {
			wait.MayBypass = wait.Why != "" && z.mayBypass(r)
			if wait.MayBypass {
				wait.Remedy += "; or bypass it, and declare that"
			}
			c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), c.Stalled || (wait.Why != "" && lasted > troubledFor)
		}
	}
	if wait, undecided := z.needsWord(); undecided {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, wait), true
	}
	if untold := z.Untold(); len(untold) > 0 {
		c.WaitsFor, c.Stalled = append(c.WaitsFor, untold...), c.Stalled || lasted > troubledFor
	}
	mustOpen := m.Away || (goal != 0 && z.Plan.Modes[goal-1].Isolated && !m.Locked)
	onlyTheSwitch := mustOpen && len(c.WaitsFor) == 0
	if i := z.Served(); i >= 0 && c.Step == "preparing" && (!atBase || onlyTheSwitch) {
		waits := z.SilentBeside(i)
		if len(waits) == 0 || z.View.Sites[i].Silent {
			waits = append(waits, Wait{Name: z.Plan.Sites[i].Name, Why: "has not said that it is open", Remedy: "check its node, and give its order again"})
		}
		c.WaitsFor = append(c.WaitsFor, waits...)
	}
	c.Stalled = c.Stalled || lasted > longestChange
	if c.Stalled && plan.ForFire(c.To) {
		c.Reclosing = z.Reclosing()
	}
	return c
}

// SilentBeside lists the other switches without whose answer the one at a place does not move. They may be in any of its zones.
func (z *Zone) SilentBeside(place int) (waits []Wait) {
	site := &z.Plan.Sites[place]
	for i := 0; i < len(site.Zones) && len(z.utility) > 0; i++ {
		other := z.utility[site.Zones[i]]
		for j := 0; other.View != nil && j < len(other.View.Sites); j++ {
			wait := Wait{Name: other.Plan.Sites[j].Name, Why: "may share a line with " + site.Name + ", and is not heard", Remedy: "start its node, or mend its link"}
			if other.View.Sites[j].Silent && wait.Name != site.Name && !slices.Contains(waits, wait) {
				waits = append(waits, wait)
			}
		}
	}
	return waits
}

// Untold lists the switches without whose word a new log cannot learn its mode. One that needs moves
// cannot be away on a permit while every relay is on a group for normal.
func (z *Zone) Untold() (waits []Wait) {
	if !z.View.Modes.Unknown {
		return nil
	}
	normal := !slices.ContainsFunc(z.Words, func(w lastWord) bool { return w.Group > w.Normal }) &&
		!slices.ContainsFunc(z.View.Relays, func(heard wire.RelayView) bool { return heard.Local })
	for i := range z.Plan.Sites {
		site := &z.Plan.Sites[i]
		mode := z.Plan.ModeOf(site.Index)
		mayBeAway := !normal || mode == 0 || len(z.Plan.Modes[mode-1].Moves) == 0
		if site.Control == plan.Switched && !z.View.Sites[i].Positioned && mayBeAway {
			waits = append(waits, Wait{Name: site.Name, Why: "has not said where it stands", Remedy: "check its node, and return it if it is in its normal position. If it is closed, say so with --already"})
		}
	}
	return waits
}

// Waiting says what it waits for.
func (c *Change) Waiting() string {
	var each []string
	for _, wait := range c.WaitsFor {
		each = append(each, wait.Name)
		if wait.Why != "" {
			each[len(each)-1] += ", which " + wait.Why
		}
	}
	text := "it waits for " + cmp.Or(reply.Listed(each, "; "), "its agents to log the next step")
	switch {
	case c.Reclosing == nil:
		return text
	case len(c.Reclosing) == 0:
		return text + "; meanwhile no device recloses"
	}
	return text + "; meanwhile " + reply.Listed(c.Reclosing, ", ") + " may still reclose"
}

// Notice tells an operator of it.
func (c *Change) Notice() reply.Notice {
	switch {
	case c.Step == "reading" && c.Stalled:
		return reply.Notice{Severity: "alarm", Text: "its mode is not known until its switches are heard and its relays read, on groups that the plan has together: " + c.Waiting()}
	case c.Stalled:
		return reply.Notice{Severity: "alarm", Text: fmt.Sprintf("the change to %s is stalled, and may be slower than either mode: %s", c.To, c.Waiting())}
	}
	return reply.Notice{Severity: "note", Text: "it is changing to " + c.To}
}

// compareModes announces how a zone's modes have changed.
func (z *Zone) compareModes(now time.Time, unseen span, before *wire.View) {
	was, is, goal := before.Modes, z.View.Modes, z.Goal()
	if step := [3]int{goal, is.In, int(is.Phase)}; step != z.step || was.Unknown != is.Unknown || before == z.View {
		z.step, z.stepped = step, now
		if is.Phase != node.Closed && was.Ordered == is.Ordered {
			z.stepped = now.Add(-z.View.Phased)
		}
	}
	tell := func(in span, kind, text string) {
		z.Notable(Event{At: in.to, Doubt: in.doubt(), Kind: kind, Epoch: z.View.Certificate.Epoch, Text: text})
	}
	changed := was.In != is.In || was.Phase != is.Phase || was.Unknown
	if changed && !is.Unknown && is.Phase != node.Closed {
		tell(unseen, "mode", "the feeder is changing to "+z.Plan.ModeName(goal))
	}
	z.announceStanding(span{unseen.from, now}, changed)
	var c *Change
	if now.Sub(z.stepped) > troubledFor { // it cannot have stalled sooner
		c = z.Change(now)
	}
	stalled := c != nil && c.Stalled
	switch {
	case c == nil:
		z.stall = ""
	case stalled && !z.stalled && c.Notice().Text != z.stall: // a new leader takes a moment to find the same stall
		z.stall = c.Notice().Text
		tell(span{now, now}, "stalled", z.stall)
	}
	z.stalled = stalled
}

// Statable returns the number of the mode that a beginning names. Unlike an order, that may be any in the plan.
func (z *Zone) Statable(name string) (number int, found bool) {
	number, found = z.Plan.Takes(name)
	if found {
		return number, true
	}
	return z.Plan.ModeNamed(name)
}

// Undecided says what a zone has read and what a person must do, if it has read every device and cannot go on.
func (z *Zone) Undecided() (text string, undecided bool) {
	wait, undecided := z.needsWord()
	if !undecided {
		return "", false
	}
	return "it " + wait.Why + "; " + wait.Remedy, true
}

func (z *Zone) needsWord() (Wait, bool) {
	g, undecided := operator.Undecided(z.Plan, z.View)
	if !undecided {
		return Wait{}, false
	}
	var read []string
	for i, position := range g.Positions {
		if position != plan.Home {
			read = append(read, z.Plan.Sites[i].Name+" "+reply.Positions[position])
		}
	}
	for r, group := range g.Groups {
		if r != g.Out && len(z.Plan.Relays[r].Others) > 0 {
			read = append(read, fmt.Sprintf("%s on group %d", z.Plan.Relays[r].Name, group))
		}
	}
	return Wait{Name: z.Plan.Name, Why: "is in no one mode, with " + strings.Join(read, ", "), Remedy: z.remedy(g)}, true
}

// remedy names the modes that may be stated, or else the groups that a person must set.
func (z *Zone) remedy(g switching.Reading) string {
	needed, away := operator.Needed(g)
	names := z.Orderables()
	if away {
		names = []string{z.Plan.ModeName(needed)}
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		mode, _ := z.Statable(name)
		_, found := g.Towards(mode)
		return !found || (!g.Spares(mode) && !away && !plan.ForFire(name))
	})
	if len(names) > 0 {
		return "begin it again with the mode that it is to be in: " + strings.Join(names, " or ")
	}
	if against := switching.ClosedAgainst(z.Plan, needed, g.Positions); against != switching.Nobody {
		return "no mode covers all the switches that are closed; open " + z.Plan.Sites[against].Name + " and withdraw it, and begin again"
	}
	var settings []string
	groups := g.Defaults(needed)
	for _, r := range g.Off(needed) {
		settings = append(settings, fmt.Sprintf("%s to group %d", z.Plan.Relays[r].Name, groups[r]))
	}
	return fmt.Sprintf("that lies on no proven order. For %s, set %s at the panel, and then begin again and release each", z.Plan.ModeName(needed), strings.Join(settings, ", "))
}

// WasBypassed is said of a relay that a new log cannot count on.
const WasBypassed = "was bypassed before the log was lost"

// Out is the index of the relay that is declared out, or -1.
func (z *Zone) Out() int {
	if z.View == nil || z.View.Modes.Out == 0 {
		return -1
	}
	return z.View.Modes.Out.Index()
}

// mayBypass reports whether the zone could go on without a relay.
func (z *Zone) mayBypass(r int) bool {
	m, goal := &z.View.Modes, z.Goal()
	return z.Out() < 0 && z.Plan.MayBypass(r, m.Changing(goal, z.Plan.Base(goal), len(z.Plan.Modes))...) && (!m.Unknown || z.View.Relays[r].Spared)
}

// HasChoice reports whether an operator's order can have taken the zone out of normal, in any release.
func (z *Zone) HasChoice() bool {
	return slices.ContainsFunc(z.Plan.Modes, func(m plan.Mode) bool { return m.Kind == plan.Ordered })
}

// Orderables names the modes that the zone can be ordered into.
func (z *Zone) Orderables() []string {
	names := []string{plan.Normal}
	for i := range z.Plan.Modes {
		name := z.Plan.OrderOf(i + 1)
		if number, takes := z.Plan.Takes(name); takes && number == i+1 {
			names = append(names, name)
		}
	}
	return names
}

// Ahead is the first of the relays that a released one waits for, or itself.
func Ahead(view *wire.View, r int) int {
	for range view.Relays {
		if next := view.Relays[r].WaitsFor; next != 0 {
			r = next.Index()
		}
	}
	return r
}
