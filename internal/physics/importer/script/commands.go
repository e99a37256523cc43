package script

import (
	"regexp"
	"slices"
	"strings"
)

// The earth models, as EarthModel returns them.
const (
	Carson = iota
	FullCarson
	Deri
)

// EarthModel reads the name of an earth model.
func (p Property) EarthModel() int { return p.Choice("carson", "fullcarson", "deri") }

// execute runs one line.
func (s *Script) execute(at Place, line string) {
	if rest, more := strings.CutPrefix(line, "~"); more {
		line = "~ " + rest
	}
	fields := split(line)
	if len(fields) == 0 {
		return
	}
	if fields[0].name != "" {
		s.assign(at, s.substitute(at, fields))
		return
	}
	commands := s.vocabulary["commands"]
	index := expand(strings.ToLower(fields[0].text), commands)
	if index < 0 {
		s.failf(at, "%.40q is not an OpenDSS command", fields[0].text)
		return
	}
	command, args := commands[index], s.substitute(at, fields[1:])
	switch command {
	case "more", "m", "~":
		s.more(at, args)
	case "set", "solve":
		s.setOptions(at, args)
	case "clear", "clearall":
		s.clear()
	case "quit":
		s.quit = true
	case "var":
		for _, f := range args {
			s.variables["@"+strings.TrimPrefix(f.name, "@")] = f.text
		}
	case "new", "edit", "select", "enable", "disable", "open", "close", "batchedit",
		"redirect", "compile", "cd", "buscoords", "latlongcoords", "setbusxy":
		if len(args) == 0 {
			s.failf(at, "%s needs a name after it", command)
			return
		}
		s.executeOn(at, command, args[0].text, args[1:])
	default:
		if listed(command, unmodelledCommands) {
			s.failf(at, "the command %s changes the circuit and is not supported; run it in OpenDSS, then import what Save Circuit writes", command)
		}
	}
}

// executeOn runs a command whose first argument is an object or a file.
func (s *Script) executeOn(at Place, command, target string, args []field) {
	switch command {
	case "redirect", "compile":
		s.redirect(at, target, command == "compile")
	case "cd":
		s.changeFolder(at, target)
	case "buscoords", "latlongcoords":
		s.readCoordinates(at, target, command == "latlongcoords")
	case "setbusxy":
		s.place(append([]field{{text: target}}, args...), false)
	case "new":
		if class, name, _ := strings.Cut(strings.ToLower(target), "."); name != "" {
			s.edit(at, s.define(at, class, name), args)
		} else {
			s.failf(at, "New needs class.name, not %.40q", target)
		}
	case "edit":
		s.edit(at, s.object(at, target), args)
	case "select":
		s.active = s.object(at, target)
	case "batchedit":
		s.batchEdit(at, target, args)
	case "enable", "disable":
		enabled := []field{{"enabled", map[string]string{"enable": "yes", "disable": "no"}[command]}}
		if class, all := strings.CutSuffix(target, ".*"); all {
			s.batchEdit(at, class+"..*", enabled)
		} else {
			s.edit(at, s.object(at, target), enabled)
		}
	case "open", "close":
		s.operate(at, s.object(at, target), command == "open", args)
	}
}

// substitute replaces @variables.
func (s *Script) substitute(at Place, fields []field) []field {
	for i, f := range fields {
		if !strings.Contains(f.text, "@") {
			continue
		}
		words := strings.Fields(f.text)
		for j, word := range words {
			name, _, _ := strings.Cut(word, ".") // a bus's nodes may follow
			if value, ok := s.variables[strings.ToLower(name)]; ok {
				if s.spend(at, len(value)); s.err == nil {
					words[j] = value + word[len(name):]
				}
			}
		}
		fields[i].text = strings.Join(words, " ")
	}
	return fields
}

// object finds class.name, or a name in the class last used. If there is none it fails the script.
func (s *Script) object(at Place, reference string) *Object {
	class, name, dotted := strings.Cut(strings.ToLower(reference), ".")
	if !dotted && s.active != nil {
		class, name = s.active.Class, class
	}
	if class == "circuit" {
		class, name = "vsource", "source"
	}
	object := s.Find(class, name)
	if object == nil {
		if !listed(class, inertClasses) { // OpenDSS has built-in shapes and spectra
			s.failf(at, "%.60s has not been defined", reference)
		}
		return &Object{Class: class, Name: name, script: s}
	}
	return object
}

func (s *Script) more(at Place, fields []field) {
	if s.active == nil {
		s.failf(at, "a continuation with no object before it")
		return
	}
	s.edit(at, s.active, fields)
}

// assign runs a line such as Line.L1.length=2, or length=2 for the last object.
func (s *Script) assign(at Place, fields []field) {
	if dot := strings.LastIndexByte(fields[0].name, '.'); dot >= 0 {
		s.active, fields[0].name = s.object(at, fields[0].name[:dot]), fields[0].name[dot+1:]
	}
	s.more(at, fields)
}

func (s *Script) batchEdit(at Place, target string, fields []field) {
	class, pattern, _ := strings.Cut(target, ".")
	class = strings.ToLower(class)
	matcher, err := regexp.Compile("(?i)" + pattern)
	if err != nil || len(pattern) > 200 {
		s.failf(at, "%.40q is not a regular expression of up to 200 characters", pattern)
		return
	}
	if len(s.propertiesOf(class)) == 0 && !listed(class, inertClasses+" "+unmodelledClasses) {
		s.failf(at, "%.40q is not a class of OpenDSS object", class)
	}
	s.spend(at, len(s.Objects)/8)
	for _, object := range s.Objects {
		if s.err == nil && object.Class == class && matcher.MatchString(object.Name) {
			s.edit(at, object, fields)
		}
	}
}

// operate opens or closes a terminal.
func (s *Script) operate(at Place, object *Object, open bool, args []field) {
	numbers := []int{1, 0} // terminal, conductor
	for i, f := range args[:min(len(args), 2)] {
		numbers[i] = Property{Place: at, Name: []string{"term", "cond"}[i], Text: f.text, owner: object}.Int(0, 99)
	}
	if numbers[1] != 0 && object.Int("phases", 3, 99) > 1 {
		s.failf(at, "%s: opening or closing one conductor of several is not supported", object)
	}
	object.Opened = slices.DeleteFunc(object.Opened, func(terminal int) bool { return terminal == numbers[0] })
	if open {
		object.Opened = append(object.Opened, numbers[0])
	}
}

func (s *Script) setOptions(at Place, fields []field) {
	names, index := s.vocabulary["options"], -1
	for _, f := range fields {
		if index++; f.name != "" {
			index = expand(f.name, names)
		}
		if index < 0 || index >= len(names) {
			s.failf(at, "%.40q is not an OpenDSS option", f.name)
			return
		}
		s.setOption(Property{Place: at, Name: names[index], Text: f.text, owner: &Object{Class: "option", Name: "set", script: s}})
	}
}

func (s *Script) setOption(p Property) {
	switch p.Name {
	case "defaultbasefrequency", "basefrequency":
		s.FrequencyHz = p.Positive()
	case "loadmult":
		s.LoadMultiplier = p.Number()
	case "year":
		s.Year = p.Int(0, 10_000)
	case "%growth":
		s.GrowthPercent = p.Number()
	case "voltagebases":
		s.VoltageBasesKV = p.Numbers()
	case "controlmode":
		s.ControlsOff = strings.HasPrefix(p.Word(), "o")
	case "earthmodel":
		s.earthModel = p.EarthModel()
	case "datapath":
		s.changeFolder(p.Place, p.Text)
	case "element", "object":
		s.active = s.object(p.Place, p.Text)
	case "allocationfactors", "cfactors":
		s.batchEdit(p.Place, "load..*", []field{{strings.TrimSuffix(p.Name, "s"), p.Text}})
	case "cktmodel":
		if strings.HasPrefix(p.Word(), "p") {
			p.Failf("positive-sequence models are not supported")
		}
	case "allowduplicates", "longlinecorrection":
		if p.Bool() {
			p.Failf("not supported")
		}
	}
}
