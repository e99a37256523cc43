package cim

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const breaker, recloser, fuse = "Breaker", "Recloser", "Fuse"

func isProtective(o *object) bool {
	return o.class == breaker || o.class == recloser || o.class == fuse
}

// A switch of any kind has no impedance, and joins the phases that are normally closed. With none it is a tie. A note names each one
// whose present state differs from its normal one.
//
//reference:cim What is read
func (b *builder) addSwitch(o *object) {
	buses, isOpen := b.busesOf(o, 2), b.normally(o, "normalOpen", "open", false)
	var all, closed [2][]grid.Node
	for _, pole := range o.parts("SwitchPhase", "sequenceNumber") {
		from := pole.phase("phaseSide1")
		to := from
		if pole.has("phaseSide2") {
			to = pole.phase("phaseSide2")
		}
		isPoleOpen := b.isPoleOpen(o, pole, isOpen)
		if !from.IsPhase() && !to.IsPhase() { // neutrals are grounded
			continue
		}
		all = [2][]grid.Node{append(all[0], from), append(all[1], to)}
		if !isPoleOpen {
			closed = [2][]grid.Node{append(closed[0], from), append(closed[1], to)}
		}
	}
	switch {
	case all[0] == nil:
		all = [2][]grid.Node{phasesAt(o), phasesAt(o)}
	case closed[0] == nil:
		isOpen = true
	case isOpen && len(closed[0]) == len(all[0]):
		o.failf("it is normally open, and all its phases are closed")
	default:
		all, isOpen = closed, false
	}
	if b.flawed {
		return
	}
	terminals := o.parts("Terminal", "sequenceNumber")
	if !slices.Equal(all[0], all[1]) {
		numbersOf(terminals, "sequenceNumber") // only those tell its sides apart
	}
	for side, terminal := range terminals {
		requirePhases(all[side], terminal)
	}
	index := b.AddJumper(o.name(), buses[0], buses[1], all[0])
	b.Lines[index].Open = isOpen
	if !slices.Equal(all[0], all[1]) {
		b.Lines[index].ToNodes = all[1]
	}
	if isProtective(o) && !b.Omits(b.supplied, o.String()) {
		b.addDevice(o, index)
	}
}

func (b *builder) isPoleOpen(o, pole *object, isSwitchOpen bool) bool {
	isClosedNow := pole.flag("closed", !pole.flag("normalOpen", isSwitchOpen))
	if !pole.has("normalOpen") && !o.has("normalOpen") {
		return !isClosedNow
	}
	isOpen := pole.flag("normalOpen", isSwitchOpen)
	if isOpen == isClosedNow {
		b.NoteInFull(otherStateNote, o.String())
	}
	return isOpen
}

// A `Breaker` or a `Recloser` is an adaptive relay, since the profile has no settings. A recloser is taken to reclose three times after
// 2 s, and a breaker not at all. Notes say so, and `--relays` corrects them.
//
//reference:cim What is read
func (b *builder) addDevice(o *object, line int) {
	relay := grid.Relay{Name: b.Lines[line].Name, Line: line}
	switch o.class {
	case fuse:
		relay.Fixed = b.fuseOf(o, relay.Name)
	case recloser:
		b.Shots[relay.Name] = draft.AssumedShots
		relay.OpenS = b.AssumeShots(relay.Name, 2, 2, 2)
	default:
		b.AssumeShots(relay.Name)
	}
	if o.class != fuse {
		b.Applies(draft.KeepSettings, relay.Name)
		b.Note("CIM has no curves, so the planner sets these", relay.Name)
		if b.supplied.KeepSettings {
			b.Unset[relay.Name] = omit.Offer(fmt.Errorf("%s: %s: CIM has no curves; give its settings with --relays", o.place(), o), b.item)
		}
	}
	b.Relays = append(b.Relays, relay)
}

// A `Fuse` is a T link of its `ratedCurrent`, with a note, unless `--curves` has a fuse of its name.
//
//reference:cim What is read
func (b *builder) fuseOf(o *object, name string) *protection.Settings {
	if e, isSupplied := b.SuppliedCurve(b.supplied, o.name()); isSupplied && e.IsFuse() {
		return &protection.Settings{Fuse: true, Phase: e}
	}
	amps := o.numberOr("ratedCurrent", 0)
	var ratings []float64
	for _, pole := range o.all("SwitchPhase") {
		ratings = append(ratings, pole.numberOr("ratedCurrent", amps))
	}
	ratings = slices.Compact(ratings)
	if len(ratings) > 0 {
		amps = ratings[0]
	}
	link := protection.Link(fmt.Sprintf("%gT", amps))
	settings, err := link.Settings()
	if err != nil || len(ratings) > 1 {
		b.Unset[name] = omit.Offer(fmt.Errorf("%s: %s: it needs one ratedCurrent for all its phases; give its link with --relays", o.place(), o), b.item)
		return nil
	}
	b.Links[name] = link
	b.Note("these fuses are taken to be T links of their rated current (supply --curves or --relays)", name)
	return settings
}
