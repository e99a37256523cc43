// Package script runs the OpenDSS command language. It knows no physics: the result is a list of
// objects, each with the assignments made to it in order, since in OpenDSS their order matters.
package script

import (
	"fmt"
	"slices"
	"strings"
)

// maxSteps bounds assignments and batch matches, which like and batchedit can multiply.
const maxSteps = 4_000_000

// Object is one thing that a script defined.
type Object struct {
	Place
	// Class and Name are in lower case.
	Class, Name string
	Properties  []Property
	// EarthModel is the option's value when the object was defined.
	EarthModel int
	// Opened holds the terminals, from 1, that the Open command left open.
	Opened []int

	script *Script
	frozen *Object
}

func (o *Object) String() string { return o.Class + "." + o.Name }

// Failf fails the script at the object's definition.
func (o *Object) Failf(format string, args ...any) {
	o.script.failf(o.Place, "%s: %s", o, fmt.Sprintf(format, args...))
}

// Last returns the last assignment to any of the named properties.
func (o *Object) Last(names ...string) (Property, bool) {
	for _, p := range slices.Backward(o.Properties) {
		if slices.Contains(names, p.Name) {
			return p, true
		}
	}
	return Property{}, false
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
	p, set := o.Last("enabled")
	return !set || p.Bool()
}

// Script is the state that a master file leaves.
type Script struct {
	Circuit string
	// Objects are in order of definition.
	Objects     []*Object
	Coordinates map[string][2]float64
	Notes       []string

	// Loads grow by GrowthPercent in each Year after the first.
	Year          int
	GrowthPercent float64

	FrequencyHz, LoadMultiplier float64
	VoltageBasesKV              []float64
	ControlsOff                 bool

	byName     map[[2]string]*Object
	vocabulary map[string][]string
	variables  map[string]string
	active     *Object
	earthModel int
	steps      int
	files      reading
	quit       bool
	err        error
}

// Run runs a master file and everything that it redirects to.
func Run(path string) (*Script, error) {
	s := &Script{FrequencyHz: 60, vocabulary: map[string][]string{
		"commands": strings.Fields(commandNames), "options": strings.Fields(optionNames),
	}}
	s.clear()
	if err := s.runFile(path); err != nil {
		return nil, err
	}
	if s.err == nil && s.Circuit == "" {
		return nil, fmt.Errorf("%s: no circuit is defined; name the master file, which has a New Circuit line", path)
	}
	return s, s.err
}

// Err returns the first problem, including any met while reading values.
func (s *Script) Err() error { return s.err }

// Find returns an object, or nil.
func (s *Script) Find(class, name string) *Object { return s.byName[[2]string{class, name}] }

func (s *Script) failf(at Place, format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("%s: %s", at, fmt.Sprintf(format, args...))
	}
}

func (s *Script) clear() {
	s.Circuit, s.Objects, s.active, s.VoltageBasesKV, s.ControlsOff = "", nil, nil, nil, false
	s.Coordinates, s.byName, s.variables = map[string][2]float64{}, map[[2]string]*Object{}, map[string]string{}
	s.LoadMultiplier, s.Year, s.GrowthPercent, s.earthModel = 1, 0, 2.5, Deri
}

func (s *Script) spend(at Place, steps int) {
	if s.steps += steps; s.steps > maxSteps {
		s.failf(at, "the model needs more than the limit of %d assignments", maxSteps)
	}
}

func (s *Script) propertiesOf(class string) []string {
	names, known := s.vocabulary["class "+class]
	if !known {
		names = properties(class)
		s.vocabulary["class "+class] = names
	}
	return names
}

// define starts an object. Defining one again edits it, as in OpenDSS.
func (s *Script) define(at Place, class, name string) *Object {
	if class == "circuit" {
		if s.Circuit != "" {
			s.failf(at, "a second circuit is defined without Clear before it")
		}
		s.Circuit, class, name = name, "vsource", "source"
	}
	if len(s.propertiesOf(class)) == 0 && !listed(class, inertClasses) && !listed(class, unmodelledClasses) {
		s.failf(at, "%.40q is not a class of OpenDSS object", class)
	}
	object := s.Find(class, name)
	if object == nil {
		object = &Object{Place: at, Class: class, Name: name, EarthModel: s.earthModel, script: s}
		s.byName[[2]string{class, name}], s.Objects = object, append(s.Objects, object)
		s.spend(at, 4)
	} else if slices.Contains(s.propertiesOf(class), "enabled") {
		s.Notes = append(s.Notes, fmt.Sprintf("%s: %s is defined again, which edits the one at %s", at, object, object.Place))
	}
	return object
}

// Inert reports whether the object's class cannot change a fault current.
func (o *Object) Inert() bool { return listed(o.Class, inertClasses) }

// edit makes one command's assignments. A bare value goes to the property after the last one.
func (s *Script) edit(at Place, object *Object, fields []field) {
	s.active, object.frozen = object, nil
	s.spend(at, len(fields))
	names, index := s.propertiesOf(object.Class), -1
	for _, f := range fields {
		if len(names) == 0 { // of other classes, only whether they are enabled matters
			if len(f.name) > 2 && strings.HasPrefix("enabled", f.name) {
				object.Properties = append(object.Properties, Property{Place: at, Name: "enabled", Text: f.text, owner: object})
			}
			continue
		}
		if index++; f.name != "" {
			index = expand(f.name, names)
		}
		if index < 0 || index >= len(names) {
			s.failf(at, "%s has no property for %.60q", object, strings.TrimPrefix(f.name+"="+f.text, "="))
			return
		}
		p := Property{Place: at, Name: names[index], Text: f.text, owner: object}
		switch p.Name {
		case "like":
			s.copyFrom(s.Named(p, object.Class), p)
			continue
		case "linecode", "xfmrcode":
			p.Code = s.Named(p, p.Name).freeze()
		}
		object.Properties = append(object.Properties, p)
	}
}

// Named returns the object of the given class that a property names. If there is none,
// it fails the script and returns an empty one.
func (s *Script) Named(p Property, class string) *Object {
	if object := s.Find(class, p.Word()); object != nil {
		return object
	}
	p.Failf("no %s of that name has been defined", class)
	return &Object{Class: class, script: s}
}

func (o *Object) freeze() *Object {
	if o.frozen == nil {
		frozen := *o
		o.frozen = &frozen
	}
	return o.frozen
}

// cursors name, for each class, the property that says which part later ones apply to.
var cursors = map[string]string{"transformer": "wdg", "autotrans": "wdg", "xfmrcode": "wdg", "linegeometry": "cond"}

// copyFrom gives an object everything of another but its connections.
func (s *Script) copyFrom(other *Object, like Property) {
	isOwn := func(p Property) bool { return listed(p.Name, "bus1 bus2 bus buses enabled") }
	object := like.owner
	var merged []Property
	for _, p := range other.Properties {
		if !isOwn(p) {
			p.owner = object
			merged = append(merged, p)
		}
	}
	// Which winding or conductor the other was last at is not copied.
	if cursor := cursors[object.Class]; cursor != "" {
		merged = append(merged, Property{Place: like.Place, Name: cursor, Text: "1", owner: object})
	}
	for _, p := range object.Properties {
		if isOwn(p) || p.Name == "wdg" { // a bus belongs to the winding named before it
			merged = append(merged, p)
		}
	}
	object.Properties = merged
	s.spend(like.Place, len(merged))
}
