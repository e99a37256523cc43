// Package coverage accounts for every live line and every source of a grid: each is in a study's
// duties, or is named as left out for a reason that the grid allows, or else there is no proof.
// It starts from the grid, so nothing that the bounds pass over can go unnoticed.
package coverage

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// Account says what a proof covers.
type Account struct {
	LiveLines      int `json:"live_lines"`
	ProtectedLines int `json:"protected_lines"`
	// Sources counts the grid's sources and sites, all of which the currents allow for.
	Sources int        `json:"sources"`
	LeftOut []Omission `json:"left_out"`
	// Assumed repeats the grid's own list, and FaultLevels shows how strong it takes its sources to be.
	Assumed     []string     `json:"assumed,omitempty"`
	FaultLevels []FaultLevel `json:"fault_levels,omitempty"`

	// unrated has the conductor of each protected line whose withstand is not known.
	unrated []int
}

// Omission is one kind of thing that a proof leaves out.
type Omission struct {
	What  string   `json:"what"`
	Names []string `json:"names,omitempty"`
}

// Gap is something that nothing accounts for.
type Gap struct {
	// Line is grid.None if it is not a line.
	Line, Transfer  int
	Problem, Advice string
}

func (a *Account) omit(what string, names ...string) {
	i := slices.IndexFunc(a.LeftOut, func(o Omission) bool { return o.What == what })
	if i < 0 {
		i, a.LeftOut = len(a.LeftOut), append(a.LeftOut, Omission{What: what})
	}
	a.LeftOut[i].Names = append(a.LeftOut[i].Names, names...)
}

// Add takes in the account of another part.
func (a *Account) Add(other *Account) {
	a.LiveLines, a.ProtectedLines, a.Sources = a.LiveLines+other.LiveLines, a.ProtectedLines+other.ProtectedLines, a.Sources+other.Sources
	a.unrated = append(a.unrated, other.unrated...)
	for _, o := range other.LeftOut {
		a.omit(o.What, o.Names...)
	}
}

// audit is one part being accounted for.
type audit struct {
	*study.Study
	Account
	g    *grid.Grid
	gaps []Gap
	// behind names the service transformer that each of their secondaries' lines lies behind.
	behind map[int]string
	// looped holds the lines on closed loops, for each topology that has a gap.
	looped map[int]map[int]bool
}

// Of accounts for one part, in the normal topology and in each transfer that its study covers.
func Of(s *study.Study) (*Account, []Gap) {
	a := &audit{Study: s, g: s.Part.Grid, behind: map[int]string{}, looped: map[int]map[int]bool{}}
	a.transformers()
	normal := wiring.Trace(s.Part)
	for _, line := range s.Part.Lines {
		if !a.g.Lines[line].Open {
			a.line(normal, line, study.Normal, true)
		}
	}
	ties := map[int]bool{}
	for _, transfer := range s.Transfers {
		w, t := wiring.Trace(s.Part, transfer), &a.g.Transfers[transfer]
		for _, line := range s.Part.Lines {
			// Any other line is fed as it is in the normal topology.
			if line == t.Close || line != t.Open && (w.Beyond(line) != normal.Beyond(line) || w.Live(line) != normal.Live(line)) {
				a.line(w, line, transfer, line == t.Close && !ties[line])
			}
		}
		ties[t.Close] = true
	}
	for _, transfer := range s.Part.Permitted() {
		// A restoration's own proof covers any other tie.
		if tie := a.g.Transfers[transfer].Close; !ties[tie] && a.g.Lines[tie].Unprotected != "" {
			ties[tie] = true
			a.line(wiring.Trace(s.Part, transfer), tie, transfer, true)
		}
	}
	a.sources()
	a.relays()
	return &a.Account, a.gaps
}

// A service transformer's secondary is always left out. The lines behind any other transformer are protected.
//
//reference:planning What is left out
func (a *audit) transformers() {
	services := map[int]bool{}
	for _, service := range a.Part.Services() {
		name := a.g.Transformers[service.Transformer].Name
		services[service.Transformer] = true
		a.omit("faults behind service transformers, which no relay trips on and their links must clear", name)
		for _, line := range service.Lines {
			a.behind[line] = name
		}
	}
	for _, index := range a.Part.Transformers {
		t := &a.g.Transformers[index]
		if t.Service != nil && !*t.Service {
			a.omit("grading with transformers that the grid says are no service transformers, whose faults may trip line relays", t.Name)
		}
		if a.g.IsRegulator(t) && a.g.Limits.Inrush > 0 {
			a.omit("the inrush of regulators", t.Name)
		}
		if t.Link != "" && !services[index] {
			a.gaps = append(a.gaps, Gap{
				Line: grid.None, Transfer: study.Normal, Problem: fmt.Sprintf("transformer %s is no service transformer, so its %s link is not graded", t.Name, t.Link),
				Advice: "give the link to a [[relay]] on the line that feeds it instead",
			})
		}
	}
}

// line accounts for one line in one topology. It is counted only the first time.
//
// A line before the first relay is left out if it is no more than about 10 m long, or has `unprotected`.
//
//reference:planning What is left out
func (a *audit) line(w *wiring.Wiring, index, transfer int, first bool) {
	line, live := &a.g.Lines[index], w.Live(index)
	var counted Account
	if live != line.Phases() {
		counted.omit("wires that no source feeds", line.Name)
	}
	wanted := study.TypesOf(study.TypesWith(live)...)
	switch {
	case wanted == 0:
	case a.Reached[transfer][index]&wanted == wanted:
		counted.ProtectedLines++
		if a.g.Conductors[line.Conductor].WithstandKA == 0 && !isJumper(a.g, line) {
			counted.unrated = []int{line.Conductor}
		}
	case a.behind[index] != "":
		counted.omit("lines behind service transformers", line.Name)
	case line.Unprotected != "":
		counted.omit("lines that the grid accepts as unprotected", fmt.Sprintf("%s (%s)", line.Name, line.Unprotected))
	case isJumper(a.g, line):
		counted.omit("jumpers and switches that are part of a busbar", line.Name)
	default:
		gap := Gap{
			Line: index, Transfer: transfer, Problem: fmt.Sprintf("line %s is live, and no relay covers it", line.Name),
			Advice: `put a relay before it, or accept the gap with unprotected = "the reason" on the line`,
		}
		if a.isOnLoop(w, index, transfer) {
			gap.Problem += ": it lies on a closed loop, and feeders must be radial"
			gap.Advice = `give the loop's tie open = true, or accept the gap with unprotected = "the reason" on the line`
		}
		a.gaps = append(a.gaps, gap)
	}
	if wanted != 0 {
		counted.LiveLines++
	}
	if first {
		a.Add(&counted)
	}
}

func (a *audit) isOnLoop(w *wiring.Wiring, line, transfer int) bool {
	if a.looped[transfer] == nil {
		a.looped[transfer] = w.OnLoops(slices.DeleteFunc(slices.Clone(a.Part.Lines), func(other int) bool { return w.Live(other) == [3]bool{} }))
	}
	return a.looped[transfer][line]
}

// isJumper says whether a line is no more than about ten metres of wire.
func isJumper(g *grid.Grid, line *grid.Line) bool {
	const longestKm, ohmPerKV = 0.01, 0.0004
	wire := &g.Conductors[line.Conductor]
	return line.LengthKm <= longestKm || line.LengthKm*math.Hypot(wire.ROhmPerKm[0][0], wire.XOhmPerKm[0][0]) < ohmPerKV*g.Buses[line.From].KV
}

// A site's reactive output is left out if it is a machine below a power factor of 0.98, or solar or wind without `support`. With
// `support`, any angle is covered in a fault, but what it absorbs at other times must be given as a load. The margin is left out
// while a report is on its way, for a site with `control = "report"`.
//
//reference:planning What is left out
func (a *audit) sources() {
	a.Sources = len(a.Part.Sources) + len(a.Part.Sites)
	if len(a.Part.Sites) > 0 {
		a.omit("once sites have tripped in mid-fault: the grading of fuses, and a second such step")
	}
	for i, index := range a.Part.Sites {
		site := &a.g.Sites[index]
		if !a.Counted[i] && len(a.Part.Relays) > 0 {
			a.gaps = append(a.gaps, Gap{Line: grid.None, Transfer: study.Normal, Problem: fmt.Sprintf("the currents do not allow for site %s", site.Name)})
		}
		a.omit(fmt.Sprintf("faults that sites feed once a breaker has cut them off, which their own protection must stop within %g s", site.Trips.RunOnS()), site.Name)
		if site.Rotating() {
			a.omit("the reactive output of machines, below a power factor of 0.98", site.Name)
		} else if !site.Support && site.Kind != grid.Battery {
			a.omit("the reactive output of solar and wind that the grid does not give support", site.Name)
		} else if site.Kind != grid.Battery {
			a.omit("the reactive power that solar and wind with support absorb outside a fault, unless the grid has it as a load", site.Name)
		}
	}
}

// A relay's backup is left out if it has `no_backup`. So is the margin between a fast shot and its fuses, if the recloser has `fuses
// = "save"`, and the margin in a fuse's band.
//
//reference:planning What is left out
func (a *audit) relays() {
	for _, index := range a.Part.Relays {
		relay := &a.g.Relays[index]
		if relay.NoBackup != "" {
			a.omit("backup for relays that the grid accepts have none", fmt.Sprintf("%s (%s)", relay.Name, relay.NoBackup))
		}
		if study.Yields(relay) {
			band := plan.NewBand(&relay.Fixed.Phase, relay.WaitS)
			a.omit("the margin behind large fuses at low currents, where the relay before them may trip first", fmt.Sprintf("%s (%v)", relay.Name, band))
		}
		if relay.Fuses == grid.SaveFuses {
			a.omit("the margin between fuses and the fast shots of reclosers that save them", relay.Name)
		}
	}
}

// Close adds what any proof of the grid leaves out, once its parts are in.
//
// Cold load and inrush are left out if the limits state none, and so is the start of a motor with no `start_kva`. Always left out
// are a regulator's inrush, more residual inrush than the check counts, several motors that start at once, an open line that no
// transfer closes, and whatever the grid's `left_out` lists. A shunt that is not `switched` is taken to stay out if it is `open`,
// and otherwise to be lost only with the breaker or switch before it.
//
//reference:planning What is left out
func (a *Account) Close(g *grid.Grid) {
	a.Assumed, a.FaultLevels = g.Assumed, FaultLevels(g)
	var quicker []string
	for _, relay := range g.Relays {
		if relay.Type != nil && relay.Groups > 1 && relay.SwitchTime < relay.Type.Blind {
			quicker = append(quicker, relay.Name)
		}
	}
	if quicker != nil {
		a.Assumed = append(slices.Clip(a.Assumed), "these relays are blind for only their switch_time, which is less than their type's blind: "+words.List(quicker, 10))
	}
	if len(g.LeftOut) > 0 {
		a.omit("what the grid file says that it lacks", g.LeftOut...)
	}
	ties := map[int]bool{}
	for _, transfer := range g.Transfers {
		ties[transfer.Close] = true
	}
	for index := range g.Lines {
		if line := &g.Lines[index]; line.Open && !ties[index] && !isJumper(g, line) {
			a.omit("lines that are open at both ends, and that no transfer closes", line.Name)
		}
	}
	for _, shunt := range g.Shunts {
		if shunt.XOhm < 0 && !shunt.Switched && !shunt.Open {
			a.omit("the switching out of capacitors that the grid does not mark as switched", shunt.Name)
		} else if !shunt.Switched && shunt.Open {
			a.omit("the switching in of shunts that are open, and that the grid does not mark as switched", shunt.Name)
		}
	}
	if g.Limits.ColdLoad <= 1 {
		a.omit("cold load, since limits.cold_load is not above 1")
	}
	if g.Limits.Inrush == 0 || g.Limits.InrushS == 0 {
		a.omit("inrush, since the limits state none")
	} else {
		a.omit("residual inrush above the imbalance and half of the rest")
	}
	a.omit("the starting of motors for which the grid gives no start_kva, or of several at once")
	for _, wire := range slices.Compact(slices.Sorted(slices.Values(a.unrated))) {
		a.omit("damage to conductors for which the grid gives no withstand_ka", g.Conductors[wire].Name)
	}
	a.unrated = nil
	if slices.ContainsFunc(g.Conductors, func(c grid.Conductor) bool { return c.WithstandKA > 0 }) {
		a.omit("damage to neutrals and screens, and to any conductor while a backup or an island's battery clears the fault")
	}
	a.omit("faults on busbars and inside transformers, the failure of a feeder's first breaker, broken conductors, " +
		"two faults at once, other taps than the grid's, a line opened where it has no breaker or switch, and the imbalance from more than one open device")
}

// Sentence says how much is covered.
func (a *Account) Sentence(limits *grid.Limits) string {
	return fmt.Sprintf("Covered: %d of %s, with %s, for faults of up to %g ohm between phases and %g to ground.",
		a.ProtectedLines, words.Count(a.LiveLines, "live line"), words.Count(a.Sources, "source"), limits.PhaseFaultOhm, limits.GroundFaultOhm)
}

// Print writes the account for a terminal.
func (a *Account) Print(w io.Writer, limits *grid.Limits) {
	const shown = 4
	var leftOut []string
	for _, o := range a.LeftOut {
		if len(o.Names) == 0 {
			leftOut = append(leftOut, o.What)
		} else {
			leftOut = append(leftOut, o.What+": "+words.List(o.Names, shown))
		}
	}
	fmt.Fprintln(w, a.Sentence(limits))
	printList(w, "Left out", leftOut)
	printList(w, "Fault levels", describeLevels(a.FaultLevels))
	printList(w, "Assumed", a.Assumed)
}

func printList(w io.Writer, heading string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "%s:\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
}
