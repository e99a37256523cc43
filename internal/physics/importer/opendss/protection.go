package opendss

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func (b *builder) addControl(o *script.Object) {
	switch {
	case o.Class == "regcontrol":
		b.addRegulator(o)
	case o.Class != "relay" && o.Class != "recloser" && o.Class != "fuse":
	case !o.Enabled():
		o.Replace()
	default:
		b.addDevice(o)
	}
}

// An overcurrent `Relay` or a `Recloser` becomes an adaptive relay, with its settings as its `in_service` or, with `--keep-settings`, a fixed device. Any other relay is
// named in `left_out`, and so is a device on a loop, a load, a site or a capacitor.
//
//reference:opendss Protective devices
func (b *builder) addDevice(o *script.Object) {
	element, terminal := o.Switched()
	if element == nil {
		o.Failf("it names no element")
		return
	}
	kind, kinds := "current", []string{"current", "voltage", "reversepower", "46", "47", "generic", "distance", "td21", "doc"}
	if p, given := o.Last("type"); given {
		kind = kinds[p.Choice(kinds...)]
	}
	keeps := b.supplied.KeepSettings || o.Class == "fuse"
	if o.Class != "fuse" {
		b.Applies(draft.KeepSettings, o.String())
	}
	if !keeps && kind != "current" && kind != "doc" {
		b.LeaveOut("as it is no overcurrent relay", o.String())
		o.Replace()
		return
	}
	watched, measured := o.Monitored()
	apart := watched != nil && (watched != element || measured != terminal)
	elsewhere := apart && !b.inSeries(watched, measured, element, terminal)
	relay, placed := b.place(element, terminal)
	if !placed {
		if element.Enabled() || element.LeftOut {
			b.LeaveOut("as it is on no transformer, and on no line of a single circuit", o.String())
		}
		o.Replace()
		return
	}
	if relay.Name = o.Name; b.deviceNames[o.Name] {
		relay.Name = o.String()
	}
	b.deviceNames[relay.Name] = true
	d := device{builder: b, Object: o, name: relay.Name}
	if at, onLine := b.lines[watched]; apart && !elsewhere && onLine {
		b.CTs[relay.Name] = draft.LineEnd{Line: b.Lines[at.line].Name, AtTo: measured == 2}
	} else if at, opensLine := b.lines[element]; apart && !elsewhere && opensLine { // a bank's bushings are at one end of that line
		line := &b.Lines[at.line]
		b.CTs[relay.Name] = draft.LineEnd{Line: line.Name, AtTo: slices.Contains(b.busesOf(watched, measured), line.To)}
	}
	switch {
	case elsewhere:
		d.refuse("it measures one current and opens another")
	case !keeps:
		if o.Class == "relay" { // its breaker's time is no setting
			relay.BreakerS = o.Number("breakertime", 0)
		}
		d.readShots(&relay)
		if kind == "current" {
			relay.InService = d.inService()
		}
		b.pass(o, "the planner keeps what it can prove of the model's settings (--keep-settings keeps all, as fixed devices)")
	case kind == "doc":
		d.refuse("a relay of type=doc trips only on reverse flow, by a characteristic that is not supported")
	case kind != "current":
		d.refuse("it is no overcurrent relay, and its type is not supported")
	default:
		d.read(&relay)
	}
	if b.Unset[relay.Name] != nil {
		relay.Fixed, relay.Fuses, relay.BreakerS = nil, "", 0
	}
	b.Relays = append(b.Relays, relay)
}

// place returns a relay at an element's terminal. One at a transformer gets a switch to sit on.
func (b *builder) place(element *script.Object, terminal int) (relay grid.Relay, found bool) {
	if at, isLine := b.lines[element]; isLine && terminal <= 2 {
		if open := at.switches[terminal-1]; open != grid.None {
			return grid.Relay{Line: open}, true
		}
		return grid.Relay{Line: at.line, AtTo: terminal == 2}, true
	}
	t := b.banks[element]
	if t == nil || terminal > len(t.windings) || element.Open(terminal, t.phases) {
		return relay, false
	}
	return grid.Relay{Line: b.SwitchBefore(b.Transformers[t.index].Windings[terminal-1].Bus, t.index)}, true
}

// inSeries reports whether two terminals carry one current: they are on one line, or their elements meet at a bus that has nothing else.
func (b *builder) inSeries(one *script.Object, at int, other *script.Object, otherAt int) bool {
	if line, isLine := b.lines[one]; one == other || isLine && b.Lines[line.line].Open {
		return one == other && isLine
	}
	return slices.ContainsFunc(b.busesOf(one, at), func(bus int) bool {
		count := len(b.tapping(bus, grid.Node.IsPhase))
		for _, line := range b.Lines {
			if line.From == bus || line.To == bus { // an open one may be a tie
				count++
			}
		}
		supplied := slices.ContainsFunc(b.Sources, func(s grid.Source) bool { return s.Bus == bus })
		return count == 2 && !supplied && slices.Contains(b.busesOf(other, otherAt), bus)
	})
}

// busesOf lists the buses at which an element carries the current of one of its terminals.
func (b *builder) busesOf(element *script.Object, terminal int) []int {
	if at, isLine := b.lines[element]; isLine {
		return []int{b.Lines[at.line].From, b.Lines[at.line].To}
	}
	if t := b.banks[element]; t != nil && terminal <= len(t.windings) {
		return []int{b.Transformers[t.index].Windings[terminal-1].Bus}
	}
	return nil
}

// device reads the settings of a relay, recloser or fuse. None of OpenDSS's has a sense of direction.
type device struct {
	*builder
	*script.Object
	name string
}

// inService reads the settings that the planner starts from. It can do without them, so they are nil if they cannot be read.
func (d device) inService() *protection.Settings {
	var fixed grid.Relay
	own := d.Draft
	d.builder = &builder{Draft: own.Scratch(), script: d.script, supplied: d.supplied}
	if !d.script.Tentatively(func() { d.read(&fixed) }) || d.Unset[d.name] != nil {
		own.Note("these devices' settings cannot be read, so the planner does not start from them (--keep-settings says why)", d.String())
		return nil
	}
	for _, curve := range d.AppliedTo(draft.CurveList) {
		own.Applies(draft.CurveList, curve)
	}
	return fixed.Fixed
}

// readShots gives an adaptive relay its reclosing, which the planner does not choose.
//
// An adaptive device keeps its `Shots`, `RecloseIntervals` and a stated `NumFast`. With neither of the first two, a `Recloser` has
// OpenDSS's four shots and a `Relay` has one, with a note.
//
//reference:opendss Protective devices
func (d device) readShots(relay *grid.Relay) {
	switch _, stated := d.Last("shots", "recloseintervals"); {
	case stated:
		relay.OpenS = append(relay.OpenS, d.intervals()...)
	case d.Class == "recloser":
		d.Shots[d.name] = draft.AssumedShots
		relay.OpenS = d.AssumeShots(d.String(), d.intervals()...)
	default:
		d.AssumeShots(d.String())
	}
	// Where every shot is fast, all are alike.
	if p, stated := d.Last("numfast"); stated && p.Int(0, 100) > 0 && p.Int(0, 100) <= len(relay.OpenS) {
		relay.FastShots, relay.Fuses = p.Int(0, 100), d.FuseChoice(d.supplied, d.String())
	}
}

// refuse records why the settings cannot be kept, which is an error unless a list replaces the device.
func (d device) refuse(format string, args ...any) {
	err := fmt.Errorf("%s: %s: %s; give its settings with --relays", d.Place, d.Object, fmt.Sprintf(format, args...))
	d.Unset[d.name] = cmp.Or(d.Unset[d.name], omit.Offer(err, d.Item()))
	d.Replace()
}
