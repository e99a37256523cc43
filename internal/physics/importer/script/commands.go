package script

import (
	"regexp"
	"strings"
)

// The earth models, as EarthModel returns them.
const (
	Carson = iota
	FullCarson
	Deri
)

const saveFirst = "so run it in OpenDSS, then import what Save Circuit writes"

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
	case "set":
		s.setOptions(at, args)
	case "solve", "solveall":
		s.setOptions(at, args)
		s.solve(at)
		s.LastYearSolved = max(s.LastYearSolved, s.Year)
		s.MostSolved = max(s.MostSolved, s.LoadMultiplier*s.Growth())
		s.Multipliers, s.Growths = append(s.Multipliers, s.LoadMultiplier), append(s.Growths, s.Growth())
	case "allocateloads":
		s.allocateLoads(at)
	case "calcvoltagebases", "_solvenocontrol", "_solvedirect", "_solvepflow":
		s.builds++
	case "reset":
		if len(args) == 0 || strings.HasPrefix(strings.ToLower(args[0].text), "c") {
			s.resetGear(at)
		}
	case "clear", "clearall":
		s.clear()
	case "quit":
		s.quit = true
	case "var":
		for i, f := range args {
			Property{Place: at, Name: f.name, Text: f.text, owner: &Object{Class: "command", Name: "var", script: s}}.requireWhole(f, args[i+1:])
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
		if !isHarmless("command", command) {
			s.failf(at, "the command %s changes the circuit and is not supported, %s", command, saveFirst)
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
			s.define(at, class, name, args)
		} else {
			s.failf(at, "New needs class.name, not %.40q", target)
		}
	case "edit":
		s.edit(at, s.object(at, target), args)
	case "select":
		s.edit(at, s.object(at, target), nil)
	case "batchedit":
		s.batchEdit(at, target, args)
	case "enable", "disable":
		enabled := []field{{name: "enabled", text: map[string]string{"enable": "yes", "disable": "no"}[command]}}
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
	if !dotted {
		class, name = s.activeClass, class
	}
	if class == "circuit" {
		s.failf(at, "OpenDSS passes over a command on %.40s; name Vsource.source", reference)
	}
	object := s.Find(class, name)
	if object == nil {
		if !s.inert[class] { // OpenDSS has built-in shapes and spectra
			s.failf(at, "%.60s has not been defined", reference)
		}
		return &Object{Class: class, Name: name, script: s}
	}
	return object
}

// A line that continues a `like` edits the copy, with a note. OpenDSS edits the original.
//
//reference:opendss Where it differs from OpenDSS
func (s *Script) more(at Place, fields []field) {
	if s.active == nil {
		s.failf(at, "a continuation with no object before it")
		return
	}
	if s.copied {
		s.Note("a line that continues a like edits the copy here, and the original in OpenDSS, so it gives these other values", s.active.String())
	}
	s.edit(at, s.active, fields)
}

// assign runs a line such as Line.L1.length=2, or length=2 for the last object.
func (s *Script) assign(at Place, fields []field) {
	if dot := strings.LastIndexByte(fields[0].name, '.'); dot >= 0 {
		s.active, s.copied, fields[0].name = s.object(at, fields[0].name[:dot]), false, fields[0].name[dot+1:]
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
	s.requireClass(at, class)
	s.spend(at, len(s.Objects)/8)
	for _, object := range s.Objects {
		if s.err == nil && object.Class == class && matcher.MatchString(object.Name) {
			s.edit(at, object, fields)
		}
	}
}
