package cim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// object is an instance of a class. Its values go by their names without the class, which exporters do not agree on.
type object struct {
	*document
	class, id  string
	line       int
	values     map[string]*property
	references []*property
	links      map[string][]*object
	// isRead says that the draft has something from it.
	isRead bool
}

type property struct {
	name, value         string
	line                int
	isReference, isRead bool
	// hasMultiplier is set if the value is nested, with a multiplier other than none.
	hasMultiplier bool
	// rival is another value for the same name.
	rival *property
}

func (o *object) add(p *property) {
	name := afterDot(p.name)
	switch first := o.values[name]; {
	case p.isReference:
		o.references = append(o.references, p)
	case p.value == "":
	case first == nil:
		o.values[name] = p
	case name == "b0ch" && p.value == "0": // OpenDSS writes g0ch under this name
	case first.value != p.value:
		first.rival = p
	}
}

func (o *object) name() string {
	if p := o.values["name"]; p != nil {
		return p.value
	}
	return o.id
}

func (o *object) String() string { return o.class + "." + o.name() }

func (o *object) place() string { return fmt.Sprintf("%s:%d", o.path, o.line) }

// failf records the first error of the equipment that is being read, since any others would follow from it.
func (o *object) failf(format string, args ...any) {
	if !o.flawed {
		o.problems.Add(omit.Offer(fmt.Errorf("%s: %.100s: %s", o.place(), o, fmt.Sprintf(format, args...)), o.item))
	}
	o.flawed = true
}

func (o *object) has(name string) bool { return o.values[name] != nil }

func (o *object) text(name string) string {
	o.isRead = true
	p := o.values[name]
	if p == nil {
		return ""
	}
	p.isRead = true
	if p.rival != nil {
		o.failf("%s is %.40q on line %d, and %.40q on line %d", name, p.value, p.line, p.rival.value, p.rival.line)
	}
	if p.hasMultiplier {
		o.failf("%s has a multiplier of its own; give the plain value, in volts, watts, ohms, siemens or metres", name)
	}
	return p.value
}

func (o *object) numberOr(name string, usual float64) float64 {
	const largest = 1e15
	text := o.text(name)
	if text == "" {
		return usual
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || !(math.Abs(value) <= largest) {
		o.failf("%s must be a number, not %.40q", name, text)
		return usual
	}
	return value
}

func (o *object) number(name string) float64 {
	if !o.has(name) {
		o.failf("%s is missing", name)
	}
	return o.numberOr(name, 0)
}

func (o *object) positive(name string) float64 {
	value := o.number(name)
	if value <= 0 {
		o.failf("%s must be above zero", name)
		return 1
	}
	return value
}

// pair is a complex number whose parts may be missing.
func (o *object) pair(re, im string) complex128 { return complex(o.numberOr(re, 0), o.numberOr(im, 0)) }

// wholePair is pair for a number that needs both parts if it has either.
func (o *object) wholePair(re, im string) complex128 {
	z := o.pair(re, im)
	for _, names := range [][2]string{{re, im}, {im, re}} {
		if z != 0 && !o.has(names[1]) {
			o.failf("it has %s, and %s is missing", names[0], names[1])
		}
	}
	return z
}

func (o *object) flag(name string, usual bool) bool {
	text := o.text(name)
	value, err := strconv.ParseBool(cmp.Or(text, strconv.FormatBool(usual)))
	if err != nil {
		o.failf("%s must be true or false, not %.40q", name, text)
	}
	return value
}

// choice is the first of some values, if none is given.
func (o *object) choice(name string, values ...string) string {
	text := cmp.Or(o.text(name), values[0])
	if !slices.Contains(values, text) {
		o.failf("its %s is %.40q, and only these are supported: %s", name, text, strings.Join(values, ", "))
		return values[0]
	}
	return text
}

// phases reads a code such as ABN or s12N. N is grid.Neutral, and the legs of a centre tap are A and B.
func (o *object) phases(name string) (nodes []grid.Node) {
	known := map[rune]grid.Node{'A': grid.A, 'B': grid.B, 'C': grid.C, 'N': grid.Neutral, '1': grid.A, '2': grid.B}
	text := o.text(name)
	for _, letter := range strings.ReplaceAll(text, "s", "") {
		if known[letter] == grid.Ground || slices.Contains(nodes, known[letter]) {
			nodes = nil
			break
		}
		nodes = append(nodes, known[letter])
	}
	if nodes == nil {
		o.failf("%s must name phases, not %.40q", name, text)
		return []grid.Node{grid.A}
	}
	return nodes
}

func (o *object) phase(name string) grid.Node {
	nodes := o.phases(name)
	if len(nodes) > 1 {
		o.failf("%s must name one phase", name)
	}
	return nodes[0]
}

// all lists the objects of some classes that are associated with this one.
func (o *object) all(classes ...string) (others []*object) {
	o.isRead = true
	for _, class := range classes {
		others = append(others, o.links[class]...)
	}
	return others
}

// parts is all for a class of which equipment has only a few, in the order of a number of theirs.
func (o *object) parts(class, number string) []*object {
	const most = 16
	if len(o.links[class]) > most {
		o.failf("it has more than %d of %s", most, class)
		return nil
	}
	parts := o.all(class)
	for _, part := range parts {
		part.numberOr(number, 0)
	}
	slices.SortStableFunc(parts, func(a, b *object) int { return cmp.Compare(a.numberOr(number, 0), b.numberOr(number, 0)) })
	return parts
}

// optional is the one associated object of some classes, or nil.
func (o *object) optional(classes ...string) *object {
	others := o.all(classes...)
	if len(others) == 0 {
		return nil
	}
	if len(others) > 1 {
		o.failf("it has both %.100s and %.100s", others[0], others[1])
	}
	return others[0]
}

// one is optional for an object that must be there. If it is not, an empty one stands in.
func (o *object) one(classes ...string) *object {
	other := o.optional(classes...)
	if other == nil {
		o.failf("it has no %s in this file", strings.Join(classes, " or "))
		return &object{document: o.document}
	}
	return other
}

// named lists what an object refers to under a name, where the class would not tell.
func (o *object) named(name string) (others []*object) {
	for _, reference := range o.references {
		if other := o.byID[reference.value]; other != nil && afterDot(reference.name) == name {
			others = append(others, other)
		}
	}
	return others
}
