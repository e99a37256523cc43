// Package script runs the OpenDSS command language. It knows no physics: the result is a list of
// objects, each with the assignments made to it in order, since in OpenDSS their order matters.
package script

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// maxSteps bounds assignments and batch matches, which like and batchedit can multiply.
const maxSteps, maxPerObject = 2_000_000, 10_000

// Script is the state that a master file leaves.
type Script struct {
	Circuit string
	// Objects are in order of definition.
	Objects     []*Object
	Coordinates map[string][2]float64
	// Notes has pairs of a topic and what it concerns.
	Notes [][2]string

	// Loads grow by GrowthPercent in each Year after the first.
	Year          int
	GrowthPercent float64

	// MostSolved is the largest factor on the loads at any solution, and MostGenerated the largest ever set on the generators.
	MostSolved, MostGenerated float64
	// LastYearSolved is the highest Year of any solution.
	LastYearSolved int
	// Multipliers and Growths have the LoadMult and the growth of each solution.
	Multipliers, Growths []float64
	// DurationCurves name the shapes whose points are load multipliers.
	DurationCurves []Property
	// Unmultiplied is set by a mode of solution that ignores LoadMult, and Random by one that draws the loads by lot.
	Unmultiplied, Random bool

	FrequencyHz, LoadMultiplier float64
	VoltageBasesKV              []float64
	ControlsOff                 bool

	leaveOut  omit.List
	allocator Allocator
	// allocations is how many rounds AllocateLoads takes.
	allocations int

	byName     map[[2]string]*Object
	vocabulary map[string][]string
	variables  map[string]string
	active     *Object
	// copied is set if the last command had a like, which in OpenDSS makes the original the active object.
	copied bool
	// activeClass is that of a name given without one.
	activeClass string
	earthModel  int
	defaultHz   float64
	// solvedAt is the option that solves the circuit at other than its own frequency, if any.
	solvedAt *Property

	// read says, by Order, which assignments have been consumed.
	read                  []bool
	consulted, controls   []*Object
	inert                 map[string]bool
	builds, solves, steps int
	files                 reading
	quit                  bool
	// err is the first problem of the command or the object in hand, and problems has those before.
	err      error
	problems files.Problems
	// stopped is set once further errors would only follow from those.
	stopped bool
}

// Run runs a master file and everything that it redirects to. Problems that leave the rest readable are kept for Err.
func Run(path string, leaveOut omit.List, allocator Allocator) (*Script, error) {
	s := &Script{leaveOut: leaveOut, allocator: allocator, allocations: 2, defaultHz: 60, inert: inertClasses(), vocabulary: map[string][]string{
		"commands": strings.Fields(commandNames), "options": strings.Fields(optionNames),
	}}
	s.clear()
	if err := s.runFile(path); err != nil {
		return nil, err
	}
	if s.Err() == nil && s.Circuit == "" {
		return nil, fmt.Errorf("%s: no circuit is defined; name the master file, which has a New Circuit line", path)
	}
	if p := s.solvedAt; p != nil {
		p.Failf("the circuit's own frequency is %g Hz; give another with Set DefaultBaseFrequency, before New Circuit", s.FrequencyHz)
	}
	s.Next(nil)
	if s.stopped || s.Circuit == "" {
		return nil, s.Err()
	}
	return s, nil
}

// Err returns the problems so far, including any met while reading values.
func (s *Script) Err() error { return errors.Join(s.problems.Err(), s.err) }

// Next ends the work on one command or object. If that failed, the object is marked as flawed.
func (s *Script) Next(o *Object) {
	if s.err == nil {
		return
	}
	if o != nil {
		o.Flawed = true
	}
	s.problems.Add(s.err)
	s.err, s.stopped = nil, s.stopped || s.problems.Full() || s.steps > maxSteps || s.files.isSpent()
}

// Tentatively reads what the circuit does not need, and says whether it could. If not, the script has no more problems than before.
func (s *Script) Tentatively(read func()) bool {
	before, consulted := s.err, len(s.consulted)
	read()
	for _, o := range s.consulted[consulted:] {
		o.consulted = false
	}
	could := s.err == nil
	s.err, s.consulted = before, s.consulted[:consulted]
	return could
}

// Stopped says that no more should be read.
func (s *Script) Stopped() bool { return s.stopped }

// Growth is what the years so far have done to each load.
func (s *Script) Growth() float64 { return math.Pow(1+s.GrowthPercent/100, float64(max(s.Year-1, 0))) }

// Note tells the user something about one item.
func (s *Script) Note(topic, item string) {
	if note := [2]string{topic, item}; !slices.Contains(s.Notes[max(0, len(s.Notes)-1):], note) { // each row of a file may repeat it
		s.Notes = append(s.Notes, note)
	}
}

// Find returns an object, or nil.
func (s *Script) Find(class, name string) *Object { return s.byName[[2]string{class, name}] }

func (s *Script) failf(at Place, format string, args ...any) { s.failForf("", at, format, args...) }

// failForf is failf for a problem that goes if an item is left out.
func (s *Script) failForf(item string, at Place, format string, args ...any) {
	if s.err == nil {
		s.err = omit.Offer(fmt.Errorf("%s: %s", at, fmt.Sprintf(format, args...)), item)
	}
}

func (s *Script) clear() {
	s.Circuit, s.Objects, s.active, s.VoltageBasesKV, s.ControlsOff = "", nil, nil, nil, false
	s.Coordinates, s.byName, s.variables = map[string][2]float64{}, map[[2]string]*Object{}, map[string]string{}
	s.LoadMultiplier, s.Year, s.LastYearSolved, s.GrowthPercent, s.earthModel = 1, 0, 0, 2.5, Deri
	s.FrequencyHz, s.solvedAt, s.consulted, s.controls, s.Notes = s.defaultHz, nil, nil, nil, nil
	s.MostSolved, s.MostGenerated, s.Multipliers, s.Growths, s.DurationCurves = 0, 0, nil, nil, nil
	s.Unmultiplied, s.Random = false, false
	s.read = append(s.read, true) // no assignment has Order 0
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

func (s *Script) requireClass(at Place, class string) {
	if len(s.propertiesOf(class)) == 0 && !s.inert[class] && !listed(class, unmodelledClasses) {
		s.failf(at, "%.40q is not a class of OpenDSS object", class)
	}
}

// define starts an object. Defining one again edits it, as in OpenDSS.
func (s *Script) define(at Place, class, name string, fields []field) {
	if class == "circuit" {
		if s.Circuit != "" {
			s.failf(at, "a second circuit is defined without Clear before it")
		}
		s.Circuit, class, name, fields = name, "vsource", "source", append([]field{{name: "bus1", text: "sourcebus"}}, fields...)
	}
	s.requireClass(at, class)
	object := s.Find(class, name)
	if object == nil {
		object = &Object{Place: at, Class: class, Name: name, EarthModel: s.earthModel, FrequencyHz: s.FrequencyHz, script: s, since: s.solves}
		object.terminals.builds = s.builds
		object.LeftOut = object.Item() != "" && s.leaveOut.Find(object.Item()) != ""
		s.byName[[2]string{class, name}], s.Objects = object, append(s.Objects, object)
		if object.isGear() || class == "regcontrol" {
			s.controls = append(s.controls, object)
		}
		s.spend(at, 6)
	} else if slices.Contains(s.propertiesOf(class), "enabled") {
		s.Note("these are defined again, which edits the first", fmt.Sprintf("%s at %s", object, at))
	}
	s.edit(at, object, fields)
}

// edit makes one command's assignments. A bare value goes to the property after the last one.
func (s *Script) edit(at Place, object *Object, fields []field) {
	s.active, s.activeClass, s.copied, object.frozen = object, object.Class, false, nil
	s.spend(at, len(fields))
	if object.LeftOut {
		return
	}
	names, index := s.propertiesOf(object.Class), -1
	if len(names) == 0 {
		s.editOther(at, object, fields)
		return
	}
	for i, f := range fields {
		if index++; f.name != "" {
			index = expand(object.oldName(f.name), names)
		}
		if index < 0 || index >= len(names) {
			s.failForf(object.Item(), at, "%s has no property for %.60q", object, strings.TrimPrefix(f.name+"="+f.text, "="))
			return
		}
		p := Property{Place: at, Name: names[index], Text: f.text, owner: object, folder: s.files.folder}
		p.requireWhole(f, fields[i+1:])
		switch p.Name {
		case "like":
			object.like(p)
			continue
		case "linecode", "xfmrcode":
			p.Code = s.Named(p, p.Name).freeze()
		case "spacing":
			p.Code = s.Named(p, "linespacing").freeze()
		case "yearly", "daily", "duty":
			if shape := s.Find("loadshape", p.Word()); shape != nil {
				if p.Code = shape.freeze(); object.isCopy && shape.InActualUnits() {
					s.Note(PartialCopy, object.String())
				}
			}
		}
		object.setGear(object.add(p))
	}
	if last := len(object.properties) - 1; last >= 0 {
		object.properties[last].Ends = true
	}
	object.driveGear(at)
}

// editOther edits an object whose properties are not read. Few of them can matter.
func (s *Script) editOther(at Place, object *Object, fields []field) {
	if object.Class == "energymeter" {
		s.editMeter(at, object, fields)
	}
	for _, f := range fields {
		p := Property{Place: at, Name: f.name, Text: f.text, owner: object}
		switch {
		case len(f.name) > 1 && strings.HasPrefix("enabled", f.name):
			p.Name = "enabled"
			object.add(p)
		case object.Class == "energymeter" && f.name != "" && strings.HasPrefix("action", f.name) && strings.IndexAny(p.Word(), "ar") == 0:
			p.Failf("it allocates loads or reduces the circuit, %s", saveFirst)
		}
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
