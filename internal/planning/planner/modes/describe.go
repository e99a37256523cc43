package modes

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Step is one wave of one change: the moves that can be made together, once those that they wait for have been.
type Step struct {
	Zone  string   `json:"zone"`
	Mode  string   `json:"mode"`
	Wave  int      `json:"wave"`
	Moves []string `json:"moves"`
}

func (s Step) String() string {
	return fmt.Sprintf("%s to %s, wave %d: %s", s.Zone, s.Mode, s.Wave, strings.Join(s.Moves, "; "))
}

// Steps lists the way to each mode, from normal or from its base. The way back is the same in reverse.
func Steps(p *plan.Plan) (steps []Step) {
	for _, zone := range p.Zones {
		for i := range zone.Modes {
			mode := &zone.Modes[i]
			waves, first := mode.Waves(), len(steps)
			for wave := range slices.Max(append(waves, 0)) {
				steps = append(steps, Step{Zone: zone.Name, Mode: mode.Name, Wave: wave + 1})
			}
			for m, wave := range waves {
				step := &steps[first+wave-1]
				step.Moves = append(step.Moves, describeMove(zone, mode, m))
			}
		}
	}
	return steps
}

func describeMove(zone *plan.Zone, mode *plan.Mode, index int) string {
	move := &mode.Moves[index]
	relay := &zone.Relays[move.Relay]
	text := fmt.Sprintf("%s to group %d", relay.Name, move.To)
	if slices.ContainsFunc(mode.Moves[index+1:], func(later plan.Move) bool { return later.Relay == move.Relay }) {
		text += " (a bridge)"
	} else if !(&Group{Settings: *relay.Settings(move.To)}).Trips() {
		text += " (not tripping)"
	}
	var after []string
	for _, before := range move.After {
		after = append(after, zone.Relays[mode.Moves[before].Relay].Name)
	}
	if len(after) > 0 {
		text += " after " + strings.Join(after, ", ")
	}
	first := !slices.ContainsFunc(mode.Moves[:index], func(earlier plan.Move) bool { return earlier.Relay == move.Relay })
	if aside := mode.SideStepOf(move.Relay); first && aside != plan.Inactive {
		text += fmt.Sprintf(" (if held up, it waits on group %d, which does not reclose)", aside)
	}
	return text
}

// Rows gives the steps as a table. The first row holds the headings.
func Rows(p *plan.Plan) [][]string {
	rows := [][]string{{"Feeder", "Mode", "Wave", "Moves"}}
	for _, step := range Steps(p) {
		rows = append(rows, []string{step.Zone, step.Mode, fmt.Sprint(step.Wave), strings.Join(step.Moves, "; ")})
	}
	for _, zone := range p.Zones {
		for i := range zone.Modes {
			if mode := &zone.Modes[i]; len(mode.Unbacked) > 0 {
				rows = append(rows, []string{zone.Name, mode.Name, "Any", "No backup is proven for " + strings.Join(unbackedIn(zone, mode), ", ")})
			}
		}
		ties, causes := zone.DeclinedInFire()
		for i, tie := range ties {
			rows = append(rows, []string{zone.Name, plan.FireDayName(tie), "None", "Declined in fast trip, since " + causes[i]})
		}
	}
	return rows
}

func unbackedIn(zone *plan.Zone, mode *plan.Mode) (names []string) {
	for _, r := range mode.Unbacked {
		names = append(names, zone.Relays[r].Name)
	}
	return names
}

// describeFireGaps names a zone that has no fast trip, and each device that recloses after an order for one.
func describeFireGaps(zone *plan.Zone) (sentences []string) {
	mode := zone.ForFastTrip()
	if why := zone.NoFastTrip(); why != nil {
		text := fmt.Sprintf("%s has no %s: %v.", zone.Name, plan.FastTrip, why)
		if mode > 0 {
			text += fmt.Sprintf(" An order for fast trip takes it to %s, which falls short.", zone.ModeName(mode))
		}
		sentences = append(sentences, text)
	}
	if !zone.FireRisk() {
		return sentences
	}
	for _, r := range zone.Reclosers(mode) {
		sentences = append(sentences, fmt.Sprintf("%s still recloses after an order for fast trip: %v.", zone.Relays[r].Name, zone.WhyRecloses(mode, r)))
	}
	if mode == 0 {
		return sentences
	}
	for _, r := range zone.HeldReclosers(mode) {
		sentences = append(sentences, fmt.Sprintf("%s goes on reclosing while a silent relay holds its fast trip up: %v.", zone.Relays[r].Name, zone.Relays[r].WhyHeld()))
	}
	for _, r := range zone.ReclosersBesideAPerson(mode) {
		if !slices.Contains(zone.HeldReclosers(mode), r) {
			sentences = append(sentences, fmt.Sprintf("%s goes on reclosing while a person holds its fast trip up: %v.", zone.Relays[r].Name, zone.Relays[r].WhyHeld()))
		}
	}
	return sentences
}

// tally counts the changes of one kind.
type tally struct {
	name         string
	moved, waves []int
	// givesUp names each thing once for each change that gives it up.
	givesUp    []string
	groundOhms []float64
	// longestS is the longest clearing time of any, which is in the zone slowest.
	longestS float64
	slowest  string
}

// Summary describes a plan's modes in a few sentences, and names those that it lacks or that are slow.
func Summary(p *plan.Plan) (sentences []string) {
	var tallies []*tally
	var lacks, slow, dead, blind, unbacked, declined []string
	kinds, normal := map[plan.Kind]bool{}, tally{}
	for _, zone := range p.Zones {
		lacks = append(lacks, describeFireGaps(zone)...)
		normal.addTime(zone, zone.LongestS)
		ties, _ := zone.DeclinedInFire()
		for _, tie := range ties {
			declined = append(declined, tie+" by "+zone.Name)
		}
		for r := range zone.Relays {
			if zone.Relays[r].BlindExposes {
				blind = append(blind, zone.Relays[r].Name)
			}
		}
		for i := range zone.Modes {
			mode, name := &zone.Modes[i], zone.Modes[i].Name
			if kinds[mode.Kind] = true; mode.Kind != plan.Ordered {
				name = string(mode.Kind)
			}
			if mode.From != "" {
				name = plan.FireDayName(name)
			}
			usual := slices.DeleteFunc(slices.Clone(mode.GivesUp), func(what string) bool { return what == Backup })
			for _, relay := range unbackedIn(zone, mode) {
				unbacked = append(unbacked, relay+" in "+mode.Name)
			}
			at := slices.IndexFunc(tallies, func(t *tally) bool { return t.name == name })
			if at < 0 {
				at, tallies = len(tallies), append(tallies, &tally{name: name})
			}
			if mode.Kind != plan.Island {
				tallies[at].givesUp = append(tallies[at].givesUp, usual...)
			} else {
				for _, own := range usual {
					if own != MarginsUntilMoved && own != BackFedUntilMoved && !strings.HasPrefix(own, startOf) {
						own += ", cold load included"
					}
					lacks = append(lacks, fmt.Sprintf("%s to %s also gives up %s.", zone.Name, mode.Name, own))
				}
				if mode.Isolated {
					dead = append(dead, mode.Name)
				}
			}
			for _, site := range mode.Sheds {
				lacks = append(lacks, fmt.Sprintf("%s must keep %s off, which would feed a fault for too long after the battery had tripped. "+
					"Trip it with the boundary, or give it faster trips of its own.", mode.Name, p.Sites[site].Name))
			}
			tallies[at].add(zone, mode)
			if took := zone.Slowest(mode); took > promptly {
				slow = append(slow, fmt.Sprintf("%s to %s (%v)", zone.Name, mode.Name, took))
			}
		}
	}
	if normal.longestS > 0 {
		sentences = append(sentences, "Mode normal is judged on its defaults."+normal.describeTime())
	}
	for _, t := range tallies {
		sentences = append(sentences, t.String())
	}
	const shown = 4
	if len(declined) > 0 {
		sentences = append(sentences, "These transfers are declined by a feeder in fast trip, which has no groups for them that do not reclose: "+
			words.List(declined, shown)+". The study lists them all, with the reasons.")
	}
	if len(unbacked) > 0 {
		sentences = append(sentences, "If one of these fails to open in a mode, or on the way to it, its backup is not proven to clear the weakest faults in time: "+
			words.List(unbacked, shown)+". The study lists them all.")
	}
	if kinds[plan.Island] {
		sentences = append(sentences, fmt.Sprintf("An island's weakest faults are not bounded: they are %.0f%% of the least at the corners of its load and its sites' output.", 100*cornerShare))
	}
	if kinds[plan.Restoration] {
		sentences = append(sentences, "Voltage and ampacity in a restoration are not checked.")
	}
	if kinds[plan.Restoration] || kinds[plan.Island] {
		sentences = append(sentences, fmt.Sprintf("In a restoration or an island, a delayed stage keeps its margin as a pickup does, without the factor of %g on its current.", study.Security))
	}
	if len(blind) > 0 {
		sentences = append(sentences, "As the grid accepts, no margin is proven while one of these is blind in a change of mode: "+strings.Join(blind, ", ")+".")
	}
	if len(dead) > 0 {
		sentences = append(sentences, "These islands are not proven on both sources, so they part and return through an outage: "+strings.Join(dead, ", ")+".")
	}
	if len(slow) > 0 {
		sentences = append(sentences, fmt.Sprintf("If each write takes its whole bound, these changes take over %v: %s.", promptly, strings.Join(slow, ", ")))
	}
	return append(sentences, lacks...)
}

// promptly is how soon a change is promised to be made on a healthy network.
const promptly = 500 * time.Millisecond

func (t *tally) add(zone *plan.Zone, mode *plan.Mode) {
	moved := slices.DeleteFunc(zone.Paths(mode), func(path []plan.Group) bool { return len(path) == 1 })
	t.moved, t.waves = append(t.moved, len(moved)), append(t.waves, slices.Max(append(mode.Waves(), 0)))
	t.groundOhms = append(t.groundOhms, mode.GroundOhm)
	t.addTime(zone, mode.LongestS)
}

func (t *tally) addTime(zone *plan.Zone, seconds float64) {
	if seconds > t.longestS {
		t.longestS, t.slowest = seconds, zone.Name
	}
}

func (t *tally) describeTime() string {
	return fmt.Sprintf(" Its longest clearing time is %g s, on %s, and the breaker's time comes on top.", t.longestS, t.slowest)
}

// givenUp lists what the changes give up, and in how many of them if that is not all.
func (t *tally) givenUp() (list []string) {
	counts := map[string]int{}
	for _, what := range t.givesUp {
		if counts[what] == 0 {
			list = append(list, what)
		}
		counts[what]++
	}
	for i, what := range list {
		if counts[what] < len(t.moved) {
			list[i] = fmt.Sprintf("%s (in %d)", what, counts[what])
		}
	}
	return list
}

func (t *tally) String() string {
	slices.Sort(t.moved)
	text := fmt.Sprintf("Mode %s: %s of moves. The median one moves %s, and the longest takes %s.",
		t.name, words.Count(len(t.moved), "sequence"), words.Count(t.moved[len(t.moved)/2], "relay"), words.Count(slices.Max(t.waves), "wave"))
	if t.longestS > 0 {
		text += t.describeTime()
	}
	if len(t.givesUp) > 0 {
		text += " It gives up " + strings.Join(t.givenUp(), ", ") + "."
	}
	if most := slices.Max(t.groundOhms); most > 0 {
		count := len(slices.DeleteFunc(slices.Clone(t.groundOhms), func(ohm float64) bool { return ohm < most }))
		text += fmt.Sprintf(" Ground faults are proven to be seen to %g ohms in %d of them.", most, count)
	}
	return text
}
