package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Place is a line of a file.
type Place struct {
	File string
	Line int
}

func (p Place) String() string { return fmt.Sprintf("%s:%d", p.File, p.Line) }

// Property is one assignment to an object. Reading a bad value gives a harmless one and fails the script.
type Property struct {
	Place
	// Name is spelled in full, in lower case.
	Name, Text string
	// Code is the code, shape or object to be copied that the property names, as it stood then.
	Code *Object
	// Order counts the script's assignments, and Builds the times that the circuit's matrix was built before this one.
	Order, Builds int
	// Ends marks the last assignment of a command, after which OpenDSS works out the values that depend on others.
	Ends bool

	owner *Object
	// folder is where a file that it names is sought.
	folder string
}

// Failf fails the script at this property.
func (p Property) Failf(format string, args ...any) {
	p.owner.script.failForf(p.owner.Item(), p.Place, "%s: %s=%.60s: %s", p.owner, p.Name, p.Text, fmt.Sprintf(format, args...))
}

// Replace counts the assignment as read, because something else takes its place. Reading its value does the same.
func (p Property) Replace() { p.owner.script.read[p.Order] = true }

// NoteEmpty names an assignment that gives nothing, as when a template was not filled in.
func (p Property) NoteEmpty() {
	p.owner.script.Note("these values are empty, so they count as not given", fmt.Sprintf("%s (%s)", p.owner, p.Name))
}

// requireWhole refuses a number that a comma or a space has cut in two, whose rest would go to the next property.
//
// A number that a comma or a space cuts in two is refused, as in `kw=1,200`, `Set LoadMult=1,5` or `mult=(0,4 1,95)`. So is an array
// with more values than places. An empty array or `units` gets a note.
//
//reference:opendss What is refused
func (p Property) requireWhole(f field, rest []field) {
	if f.name == "" || len(rest) == 0 || listed(p.Name, "bus1 bus2 bus npts") || isHarmless(p.owner.Class, p.Name) {
		return
	}
	if f.mayBeCutFrom(rest[0]) {
		p.Failf("OpenDSS would give the %s after it to the next property; %s, or name that property", rest[0].text, writeWhole)
	}
}

// Number reads a number, or arithmetic in reverse Polish notation.
func (p Property) Number() float64 {
	p.Replace()
	value, err := evaluate(p.Text)
	if err != nil {
		p.Failf("%v", err)
	}
	return value
}

// Positive reads a number above zero.
func (p Property) Positive() float64 {
	value := p.Number()
	if value <= 0 {
		p.Failf("must be above zero")
		return 1
	}
	return value
}

// Int reads a whole number from least to most.
func (p Property) Int(least, most int) int {
	value := p.Number()
	if value < float64(least) || value > float64(most) || value != math.Trunc(value) {
		p.Failf("must be from %d to %d, and whole", least, most)
		return least
	}
	return int(value)
}

// Bool reads yes, no, true or false, by its first letter.
func (p Property) Bool() bool {
	if word := p.Word(); word == "" || !strings.Contains("ytnf", word[:1]) {
		p.Failf("must be yes or no")
	}
	return strings.IndexAny(p.Word(), "yt") == 0
}

// Choice returns the index of the first choice that the value begins, or that begins the value.
func (p Property) Choice(choices ...string) int {
	word := p.Word()
	for i, choice := range choices {
		if word != "" && (strings.HasPrefix(choice, word) || strings.HasPrefix(word, choice)) {
			return i
		}
	}
	p.Failf("must be one of %s", strings.Join(choices, ", "))
	return 0
}

// initial returns the choice that has the value's first letter, which is all that OpenDSS reads of some.
func (p Property) initial(choices ...string) string {
	for _, choice := range choices {
		if strings.HasPrefix(p.Word(), choice[:1]) {
			return choice
		}
	}
	p.Failf("must be a word such as %s", strings.Join(choices, ", "))
	return ""
}

// Word is the value as a name: in lower case, since names are the same in any case.
func (p Property) Word() string {
	p.Replace()
	return strings.ToLower(strings.TrimSpace(p.Text))
}

// List splits an array into its items.
func (p Property) List() (items []Property) {
	p.Replace()
	for _, field := range split(p.Text) {
		if field.name != "" {
			p.Failf("arrays read from files are not supported")
		}
		item := p
		item.Text = field.text
		items = append(items, item)
	}
	return items
}

// AtMost is List for an array with a place for each of count things. OpenDSS drops any more.
func (p Property) AtMost(count int, things string) []Property {
	items := p.List()
	if len(items) == 0 {
		p.NoteEmpty()
	}
	if len(items) > count {
		p.Failf("it has %d values, but the number of %s is %d; give that number first", len(items), things, count)
	}
	return items[:min(len(items), count)]
}

// Numbers reads an array of numbers.
func (p Property) Numbers() (values []float64) {
	if hasDecimalCommas(split(p.Text)) {
		p.Failf("OpenDSS would cut its numbers at their commas; %s", writeWhole)
	}
	for _, item := range p.List() {
		values = append(values, item.Number())
	}
	return values
}

// Complex reads [real, imaginary].
func (p Property) Complex() complex128 {
	parts := p.Numbers()
	if len(parts) != 2 {
		p.Failf("must be two numbers, [r, x]")
		return 1
	}
	return complex(parts[0], parts[1])
}

// Matrix reads a symmetric matrix, whole or as its lower triangle, with bars between the rows.
func (p Property) Matrix(order int) [][]float64 {
	matrix := make([][]float64, order)
	for i := range matrix {
		matrix[i] = make([]float64, order)
	}
	rows := strings.Split(strings.TrimRight(p.Text, "| \t"), "|")
	if len(rows) > order || len(rows) < order && p.Name != "cmatrix" { // a neutral may have no capacitance
		p.Failf("has %d rows, but there are %d phases; give the phases first, and put | between rows", len(rows), order)
		return matrix
	}
	for i, text := range rows {
		row := p
		row.Text = text
		values := row.Numbers()
		if len(values) <= i || len(values) > order {
			p.Failf("row %d has %d values", i+1, len(values))
			return matrix
		}
		for j, value := range values {
			matrix[i][j], matrix[j][i] = value, value
		}
	}
	return matrix
}

func parseNumber(text string) (float64, bool) {
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil && !math.IsNaN(value) && !math.IsInf(value, 0)
}
