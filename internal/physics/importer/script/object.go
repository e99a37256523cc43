package script

import (
	"fmt"
	"slices"
	"strings"
)

// Object is one thing that a script defined.
type Object struct {
	Place
	// Class and Name are in lower case.
	Class, Name string
	// EarthModel and FrequencyHz are the options' values when the object was defined.
	EarthModel  int
	FrequencyHz float64
	// ActedAt is the Order at which the circuit was last solved with this control at work, or 0.
	ActedAt int
	// Flawed says that an error names it already.
	Flawed bool
	// LeftOut says that the user does without it, so that it takes no assignment.
	LeftOut bool
	// NewNames says that a device is written for current OpenDSS, which gives it no curve by default.
	NewNames bool

	properties        []Property
	terminals         terminals
	gear              gear
	consulted, isCopy bool
	script            *Script
	frozen            *Object
	// since counts the solutions before its last edit, and earlier has it as those saw it.
	since   int
	earlier []*Object
}

func (o *Object) String() string { return o.Class + "." + o.Name }

// Failf fails the script at the object's definition.
func (o *Object) Failf(format string, args ...any) { o.FailForf(o.Item(), format, args...) }

// FailForf is Failf for a problem that goes if another item than the object is left out.
func (o *Object) FailForf(item, format string, args ...any) {
	o.script.failForf(item, o.Place, "%s: %s", o, fmt.Sprintf(format, args...))
}

// Item is the name by which the user can leave the object out. A source has none, nor has data whose users would take defaults.
func (o *Object) Item() string {
	const leavable = `line transformer autotrans reactor capacitor fault load isource vccs loadshape energymeter sensor
		relay recloser fuse swtcontrol regcontrol capcontrol ` + sites + " " + unmodelledClasses
	if !listed(o.Class, leavable) {
		return ""
	}
	return o.String()
}

// All returns the assignments in order. Each must then be read, or be harmless.
func (o *Object) All() []Property {
	if !o.consulted {
		o.consulted, o.script.consulted = true, append(o.script.consulted, o)
	}
	return o.properties
}

// Last returns the last assignment to any of the named properties, which overrides those before it.
func (o *Object) Last(names ...string) (last Property, given bool) {
	for _, p := range o.All() {
		if slices.Contains(names, p.Name) {
			if given {
				last.Replace()
			}
			last, given = p, true
		}
	}
	return last, given
}

// Replace counts properties as read because something else takes their place. With no names, it is
// the whole object. The caller tells the user.
func (o *Object) Replace(names ...string) {
	for _, p := range o.properties {
		if len(names) == 0 || slices.Contains(names, p.Name) {
			p.Replace()
		}
	}
}

// Number returns a property's last value, or otherwise.
func (o *Object) Number(name string, otherwise float64) float64 {
	if p, ok := o.Last(name); ok {
		return p.Number()
	}
	return otherwise
}

// Positive is Number for a value that must be above zero.
func (o *Object) Positive(name string, otherwise float64) float64 {
	if p, ok := o.Last(name); ok {
		return p.Positive()
	}
	return otherwise
}

// Int is Number for a whole number from 1 to most.
func (o *Object) Int(name string, otherwise, most int) int {
	if p, ok := o.Last(name); ok {
		return p.Int(1, most)
	}
	return otherwise
}

// Word returns a property's last value in lower case, or otherwise.
func (o *Object) Word(name, otherwise string) string {
	if p, ok := o.Last(name); ok {
		return p.Word()
	}
	return otherwise
}

// Enabled reports whether the object is part of the circuit.
func (o *Object) Enabled() bool {
	enabled := !o.LeftOut
	for _, p := range o.properties {
		if p.Name == "enabled" {
			enabled = p.Bool()
		}
	}
	return enabled
}

// Inert reports whether the object's class cannot change a fault current.
func (o *Object) Inert() bool { return o.script.inert[o.Class] }

// InActualUnits reports whether a load shape is in kW, and not a multiplier.
func (o *Object) InActualUnits() bool {
	actual := false
	for _, p := range o.properties {
		if p.Name == "useactual" {
			actual = p.Bool()
		} else if p.Name == "action" && strings.HasPrefix(p.Word(), "n") { // normalize
			actual = false
		}
	}
	return actual
}

func (o *Object) freeze() *Object {
	if o.frozen == nil {
		frozen := *o
		frozen.consulted, o.frozen = false, &frozen
	}
	return o.frozen
}

// add records an assignment.
func (o *Object) add(p Property) Property {
	s := o.script
	if o.keep(); len(o.properties) == maxPerObject {
		s.failf(p.Place, "%s has more than the limit of %d assignments", o, maxPerObject)
	}
	p.owner, p.Order, p.Builds = o, len(s.read), s.builds
	o.properties, s.read = append(o.properties, p), append(s.read, false)
	return p
}

// PartialCopy is the note on an object for which OpenDSS's own like would give other values.
const PartialCopy = "like makes a whole copy here, and OpenDSS does not, so it gives these other values"

// isCopiedInPart reports whether OpenDSS's like loses an assignment, or one of its effects.
//
// `like` copies everything but the buses, with a note. OpenDSS loses a line's units, code and geometry, a code's matrices, a delta
// connection and more.
//
//reference:opendss Where it differs from OpenDSS
func isCopiedInPart(p Property) bool {
	isDelta := p.Name == "conn" && (strings.HasPrefix(strings.ToLower(p.Text), "d") || strings.EqualFold(p.Text, "ll"))
	return isDelta || listed(p.Name, "kwh kwhdays cfactor harm") || p.Code != nil && p.Code.InActualUnits()
}

// like gives an object everything of another but its connections. The classes of which OpenDSS
// copies only a part keep the assignment, and replay it themselves.
func (o *Object) like(p Property) {
	other := o.script.Named(p, o.Class)
	if other.LeftOut {
		p.Failf("that one is left out")
	}
	o.keep()
	o.script.copied, o.isCopy, o.NewNames = true, true, o.NewNames || other.NewNames
	if listed(o.Class, "line linecode transformer xfmrcode autotrans") {
		p.Code = other.freeze()
		o.add(p)
	} else {
		isOwn := func(p Property) bool { return p.Name == "bus1" || p.Name == "bus2" }
		own, others := o.properties, other.properties
		if slices.ContainsFunc(slices.Concat(own, others), isCopiedInPart) {
			o.script.Note(PartialCopy, o.String())
		}
		o.properties, o.gear, o.FrequencyHz = nil, other.gear, other.FrequencyHz
		for _, copied := range others {
			if !isOwn(copied) && copied.Name != "enabled" {
				read := o.script.read[copied.Order]
				o.script.read[o.add(copied).Order] = read
			} else if last := len(o.properties) - 1; copied.Ends && last >= 0 {
				o.properties[last].Ends = true
			}
		}
		o.properties = append(o.properties, slices.DeleteFunc(slices.Clone(own), func(p Property) bool { return !isOwn(p) })...)
		o.script.spend(p.Place, len(others)+len(own))
	}
	if o.Class == "linegeometry" { // which conductor the other was last at is not copied
		o.add(Property{Place: p.Place, Name: "cond", Text: "1"})
	}
	if !o.Enabled() {
		o.add(Property{Place: p.Place, Name: "enabled", Text: "yes"})
	}
}
