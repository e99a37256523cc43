package script

import (
	"slices"
	"strconv"
)

// Allocator does one round of AllocateLoads on the circuit as it stands, through Assign.
type Allocator func(*Script) error

// Assign edits a property as a command would.
func (o *Object) Assign(name string, value float64) {
	o.script.edit(o.Place, o, []field{{name: name, text: strconv.FormatFloat(value, 'g', -1, 64)}})
}

// allocateLoads counts as one solution, since no feeder carries what its rounds guess on the way.
func (s *Script) allocateLoads(at Place) {
	s.LoadMultiplier = 1
	s.builds++
	notes := len(s.Notes)
	for range s.allocations {
		s.Notes = s.Notes[:notes] // each round has the same
		s.spend(at, 4*len(s.Objects))
		if s.Err() != nil {
			return
		}
		// What is read now may yet be edited or disabled.
		read, consulted := slices.Clone(s.read), len(s.consulted)
		err := s.allocator(s)
		copy(s.read, read)
		for _, o := range s.consulted[consulted:] {
			o.consulted = false
		}
		s.consulted = s.consulted[:consulted]
		if err != nil && s.Err() == nil {
			s.failf(at, "the loads cannot be allocated, %s: %v", saveFirst, err)
		}
	}
	s.execute(at, "solve")
}

// Metered gives what an energy meter watches, and the peak amps that it states for each phase.
func (o *Object) Metered() (element *Object, terminal int, peakA []float64) {
	terminal = 1
	for _, p := range o.properties {
		switch p.Name {
		case "element":
			element = o.script.object(p.Place, p.Text)
		case "terminal":
			terminal = p.Int(1, 3)
		case "peakcurrent":
			peakA = p.Numbers()
		}
	}
	return element, terminal, peakA
}

// editMeter keeps the properties that an allocation needs.
func (s *Script) editMeter(at Place, meter *Object, fields []field) {
	names, index := []string{"element", "terminal", "action", "option", "kvanormal", "kvaemerg", "peakcurrent", "zonelist"}, -1
	for _, f := range fields {
		index++
		if f.name != "" {
			index = expand(f.name, names)
		}
		if index < 0 || index >= len(names) {
			index = len(names)
			continue
		}
		meter.add(Property{Place: at, Name: names[index], Text: f.text, folder: s.files.folder}).Replace()
	}
}
