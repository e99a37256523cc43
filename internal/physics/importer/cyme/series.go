package cyme

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const (
	breakers     = "BREAKER SETTING"
	reclosers    = "RECLOSER SETTING"
	fuses        = "FUSE SETTING"
	transformers = "TRANSFORMER SETTING"
	unitsByPhase = "TRANSFORMER BYPHASE SETTING"
	regulators   = "REGULATOR SETTING"

	// idealPercent stands for no impedance.
	idealPercent = 0.001
)

// seriesTables are in the order that devices take at one place.
func seriesTables() []string {
	return append(switchTables(), breakers, reclosers, fuses, transformers, unitsByPhase, regulators)
}

func switchTables() []string {
	return []string{"SWITCH SETTING", "SECTIONALIZER SETTING", "MISCELLANEOUS SETTING"}
}

// A switch or a sectionaliser is a switch on its closed phases, or a tie if it has none. A breaker or a recloser is an adaptive
// relay too. An export has no curves, so give fixed settings with `--relays`.
//
//reference:cyme What is read
func (b *builder) addSwitch(r *row, s *section, from, to int) {
	closed := s.phases
	if r.table != "MISCELLANEOUS SETTING" {
		closed = slices.DeleteFunc(r.phasesIn("ClosedPhase"), func(phase grid.Node) bool { return !slices.Contains(s.phases, phase) })
	}
	name := s.name
	if s.wire != nil {
		name += draft.SwitchSuffix
	}
	relay := grid.Relay{Name: r.name(), Line: b.AddJumper(name, from, to, orAll(closed, s.phases))}
	b.Lines[relay.Line].Open = len(closed) == 0
	if len(closed) == 0 && s.wire != nil {
		b.OpenPoints[s.name] = b.Lines[relay.Line].Name
	}
	if b.Omits(b.supplied, r.item()) {
		return
	}
	switch r.table {
	case fuses:
		if e, isSupplied := b.SuppliedCurve(b.supplied, r.text("EqID")); isSupplied && e.IsFuse() {
			relay.Fixed = &protection.Settings{Fuse: true, Phase: e}
			break
		}
		b.Links[relay.Name] = b.linkOf(r.equipment("EqID", "FUSE"))
		var err error
		relay.Fixed, err = b.Links[relay.Name].Settings()
		if err != nil {
			r.failf("EqID", "%v", err)
		}
	case breakers, reclosers:
		relay.OpenS = b.openTimes(r)
		b.Applies(draft.KeepSettings, relay.Name)
		b.Note("an export has no curves, so the planner sets these", relay.Name)
		if b.supplied.KeepSettings {
			b.Unset[relay.Name] = omit.Offer(fmt.Errorf("%s: %s: an export has no curves; give its settings with --relays", r.place(), relay.Name), r.item())
		}
	default:
		return
	}
	b.Relays = append(b.Relays, relay)
}

// A breaker or a recloser recloses after each `SeqReclosingTime`, up to its `SeqOpLockout`, unless `EnableReclosing` is off. Times that
// are not given are taken to be 2 s, for four shots, with a note. A breaker that says nothing is taken not to reclose.
//
//reference:cyme What is read
func (b *builder) openTimes(r *row) (openS []float64) {
	const usualS, usualReclosures = 2.0, 3
	for i := range protection.MaxShots - 1 {
		if seconds := r.numberOr(fmt.Sprint("SeqReclosingTime", i+1), 0); seconds > 0 {
			openS = append(openS, seconds)
		}
	}
	shots := int(max(r.numberOr("SeqOpLockoutPhase", 0), r.numberOr("SeqOpLockoutGround", 0), 0))
	switch stated := r.text("EnableReclosing") != ""; {
	case stated && !r.flag("EnableReclosing"), shots == 1:
		return nil
	case shots > protection.MaxShots:
		r.failf("SeqOpLockoutPhase", "there may be %d shots at most", protection.MaxShots)
		return nil
	case shots > len(openS)+1:
		return b.AssumeShots(r.name(), append(openS, slices.Repeat([]float64{usualS}, shots-1-len(openS))...)...)
	case shots > 0:
		return openS[:shots-1]
	case openS != nil:
		return openS
	case stated || r.table == reclosers:
		b.Shots[r.name()] = draft.AssumedShots
		return b.AssumeShots(r.name(), slices.Repeat([]float64{usualS}, usualReclosures)...)
	}
	return b.AssumeShots(r.name())
}

func orAll(some, all []grid.Node) []grid.Node {
	if len(some) == 0 {
		return all
	}
	return some
}

var linkName = regexp.MustCompile(`(?:^|[^0-9.])([1-9][0-9]{0,2})[ _-]?([KT])(?:$|[^A-Z])|(?:^|[^A-Z])([KT])[ _-]?([1-9][0-9]{0,2})(?:$|[^0-9.K])`)

// linkOf takes a fuse's link from a name such as 65K or T-40.
//
// A fuse gets the K or T link that its `TCCRating` or its name suggests, or else a T link of its rated current. A note says which,
// and `--curves` or `--relays` corrects it.
//
//reference:cyme What is read
func (b *builder) linkOf(kind *row) protection.Link {
	for _, column := range []string{"TCCRating", "ID"} {
		if m := linkName.FindStringSubmatch(strings.ToUpper(kind.text(column))); m != nil {
			link := m[1] + m[4] + m[2] + m[3]
			b.Note("these fuses are taken to be the links that their names suggest", kind.text("ID")+" as "+link)
			return protection.Link(link)
		}
	}
	b.Note("these fuses are taken to be T links of their rated current (supply --curves or --relays)", kind.text("ID"))
	return protection.Link(fmt.Sprintf("%gT", kind.positive("Amps")))
}

// sides puts first the bus that a device's primary faces.
func sides(r *row, s *section, from, to int) [2]int {
	if strings.EqualFold(r.text(r.column("FromNodeID", "FeedingNode")), s.text("ToNodeID")) {
		return [2]int{to, from}
	}
	return [2]int{from, to}
}

// A regulator in wye becomes a unit on each phase, on the exported tap. One in open or closed delta is refused.
//
//reference:cyme What is read
func (b *builder) addRegulator(r *row, s *section, from, to int) {
	kind, buses := r.equipment("EqID", "REGULATOR"), sides(r, s, from, to)
	r.choice("Conn", "Y")
	kv, span := kind.positive("KVLN"), (kind.positive("MaxBoost")+kind.number("MaxBuck"))/100
	for _, phase := range s.phases {
		legs, tap := []grid.Leg{{phase, grid.Ground}}, 1+r.number("Tap"+letterOf(phase))*span/kind.positive("Taps")
		b.ratedKV, b.Transformers = append(b.ratedKV, []float64{0, 0}), append(b.Transformers, grid.Transformer{
			Name: b.Unique("transformer", r.name()+"."+letterOf(phase)), KVA: kind.positive("KVA"), XPercent: []float64{idealPercent / 10},
			Windings: []grid.Winding{{Bus: buses[0], Legs: legs, CoilKV: kv}, {Bus: buses[1], Legs: legs, CoilKV: draft.Round(kv * tap)}},
		})
	}
	b.Note(tapsNote, r.name())
}

const tapsNote = "these stay on the taps that the export gives, whatever their controls would do"

// A winding or a load is a grounded wye, a wye that is not, or a delta.
const grounded, floating, delta = "Y", "YNG", "D"

func legsOf(connection string, phases []grid.Node) (legs []grid.Leg) {
	for _, phase := range phases {
		legs = append(legs, grid.Leg{phase, map[string]grid.Node{grounded: grid.Ground, floating: grid.Neutral, delta: phase%3 + 1}[connection]})
	}
	return legs
}

func legKV(connection string, lineKV float64) float64 {
	if connection == delta {
		return lineKV
	}
	return lineKV / math.Sqrt(3)
}
