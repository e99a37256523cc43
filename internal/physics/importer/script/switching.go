package script

import "strings"

// conductors has a bit for each conductor of a terminal, from the first.
type conductors uint32

const allConductors = ^conductors(0)

// terminals is what commands and switchgear have done to an element.
//
// `Open` or `Close` with no terminal takes the one last named, or the first, with a note. After a solution OpenDSS may take either.
//
//reference:opendss Where it differs from OpenDSS
type terminals struct {
	open [3]conductors
	// active is the terminal that a command means if it names none, from 0.
	active int
	// builds is the script's count of them when active was set. A solution leaves any terminal active.
	builds int
	at     Place
}

// Open reports whether a terminal, from 1, is open. It fails the script if only some of its phases are.
func (o *Object) Open(terminal, phases int) bool {
	all := conductors(1)<<phases - 1
	open := o.terminals.open[terminal-1]
	if open != 0 && open&all != all && open != allConductors&^all && open != 7&^all {
		o.script.failf(o.terminals.at, "%s: opening or closing one conductor of several is not supported", o)
	}
	return o.WhollyOpen(terminal, phases)
}

// WhollyOpen reports whether every phase of a terminal is open.
func (o *Object) WhollyOpen(terminal, phases int) bool {
	all := conductors(1)<<phases - 1
	return o.terminals.open[terminal-1]&all == all
}

// operate runs Open or Close.
//
// `Open`, `Close`, a `SwtControl` and a device's `State` act on one terminal. A relay's `Normal` counts only after `Reset` or a
// change of `Mode`.
//
//reference:opendss The network
func (s *Script) operate(at Place, object *Object, open bool, args []field) {
	numbers := [2]int{}
	for i, f := range args[:min(len(args), 2)] {
		numbers[i] = Property{Place: at, Name: []string{"term", "cond"}[i], Text: f.text, owner: object}.Int(0, []int{3, 16}[i])
	}
	object.keep()
	t, which := &object.terminals, allConductors
	if numbers[0] > 0 && (numbers[0] < 3 || listed(object.Class, "transformer autotrans")) {
		t.active = numbers[0] - 1
	} else if numbers[0] > 0 {
		s.failf(at, "%s has no terminal %d", object, numbers[0])
	}
	if numbers[0] == 0 && t.builds != s.builds && listed(object.Class, "line transformer autotrans") {
		s.Note("Open or Close with no terminal takes the one last named here, and after a solution either in OpenDSS, so it gives these other values", object.String())
	}
	if t.builds = s.builds; numbers[1] > 0 {
		which = 1 << (numbers[1] - 1)
	}
	if t.open[t.active], t.at = t.open[t.active]&^which, at; open {
		t.open[t.active] |= which
	}
	s.active, s.activeClass = object, object.Class
}

// gear is a relay, recloser, fuse or switch as something that opens a terminal.
type gear struct {
	watched, element    *Object
	terminal, measured  int // from 0
	open, normal        conductors
	normalGiven, locked bool
}

func (o *Object) isGear() bool {
	return o.Class == "relay" || o.Class == "recloser" || o.Class == "fuse" || o.Class == "swtcontrol"
}

// Switched returns the element that a device opens, and the terminal, from 1.
func (o *Object) Switched() (element *Object, terminal int) {
	return o.gear.element, o.gear.terminal + 1
}

// Monitored returns the element and the terminal at which it measures.
func (o *Object) Monitored() (element *Object, terminal int) {
	return o.gear.watched, o.gear.measured + 1
}

// setGear applies an assignment that places a device, or changes its state.
func (o *Object) setGear(p Property) {
	if !o.isGear() {
		return
	}
	switch g := &o.gear; p.Name {
	case "monitoredobj", "switchedobj":
		class, name, _ := strings.Cut(p.Word(), ".")
		if g.element = o.script.Find(class, name); g.element == nil {
			p.Failf("no such element has been defined")
		}
		if p.Name == "monitoredobj" {
			g.watched = g.element
		}
	case "monitoredterm", "switchedterm":
		if g.terminal = p.Int(1, 3) - 1; p.Name == "monitoredterm" {
			g.measured = g.terminal
		}
	case "lock":
		g.locked = strings.IndexAny(p.Word(), "yt") == 0 // exporters write lock=open
	case "reset":
		if o.Class == "swtcontrol" && p.Bool() {
			g.locked, g.open = false, g.normal
			o.drive(p.Place)
		}
	case "normal", "state", "action":
		o.setState(p)
	}
}

// A switch's `action` applies at once, and not after its delay.
//
//reference:opendss Where it differs from OpenDSS
func (o *Object) setState(p Property) {
	g := &o.gear
	switch {
	case g.locked:
		p.Replace()
		return
	case p.Name == "normal":
		g.normal, g.normalGiven = p.states(g.normal), true
		if o.Class != "swtcontrol" { // only a switch goes to its normal state by itself
			return
		}
		g.open = g.normal
	default:
		if g.open = p.states(g.open); !g.normalGiven {
			g.normal, g.normalGiven = g.open, true
		}
	}
	if o.Class == "fuse" || o.Class == "swtcontrol" {
		o.drive(p.Place)
	}
}

// states reads open or closed. A fuse's state has one for each phase.
func (p Property) states(was conductors) conductors {
	for i, item := range p.AtMost(6, "phases") {
		which := allConductors
		if p.owner.Class == "fuse" && p.Name != "action" {
			which = 1 << i
		}
		if was &^= which; item.Choice("close", "open", "trip") > 0 {
			was |= which
		}
	}
	return was
}

// driveGear ends a command on a protective device, which always puts its terminal in the device's own state.
func (o *Object) driveGear(at Place) {
	if o.isGear() && o.Class != "swtcontrol" {
		o.drive(at)
	}
}

func (o *Object) drive(at Place) {
	if element := o.gear.element; element != nil {
		element.keep()
		t := &element.terminals
		t.open[o.gear.terminal], t.active, t.at, t.builds = o.gear.open, o.gear.terminal, at, o.script.builds
	}
}

// resetGear returns the devices to their normal states, as Reset and a change of mode do.
func (s *Script) resetGear(at Place) {
	s.spend(at, len(s.controls)/8)
	for _, o := range s.controls {
		if o.isGear() && o.Enabled() && !o.gear.locked {
			o.gear.open = o.gear.normal
			o.drive(at)
		}
	}
}

// solve records which regulators have had the chance to move.
func (s *Script) solve(at Place) {
	s.builds, s.solves = s.builds+1, s.solves+1
	s.spend(at, len(s.controls)/8)
	for _, o := range s.controls {
		if !s.ControlsOff && o.Class == "regcontrol" && o.Enabled() && o.Number("maxtapchange", 16) != 0 {
			o.ActedAt = len(s.read)
		}
	}
}
