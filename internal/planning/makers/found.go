package makers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// Found is what was read from relays, by their names.
type Found map[string][]finding

type finding struct {
	group      int
	name, unit string
	Value
	file string
	line int
	// readAt is zero if the file does not say when it was read.
	readAt time.Time
}

func (f *finding) place() string { return fmt.Sprintf("%s:%d", f.file, f.line) }

const readAt = "read_at"

// ReadFound reads tables, relays' own listings, and folders of either.
//
// Any number of files or folders may be given. What they say of one relay is put together.
//
//reference:settings What is compared
func ReadFound(paths []string) (Found, error) {
	found := Found{}
	var problems []error
	for _, path := range paths {
		problems = append(problems, found.read(path))
	}
	return found, errors.Join(problems...)
}

func (f Found) read(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return f.readFile(path)
	}
	members, err := os.ReadDir(path)
	for _, member := range members {
		if !strings.HasPrefix(member.Name(), ".") {
			err = errors.Join(err, f.readFile(filepath.Join(path, member.Name())))
		}
	}
	return err
}

func (f Found) readFile(path string) error {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".csv", ".tsv":
		return f.readTable(path)
	case ".txt":
		return f.readListing(path)
	}
	return fmt.Errorf("%s: expected a table (.csv), or a relay's own listing under its name (RELAY.txt)", path)
}

// A CSV table has the columns `relay`, `group`, `setting` and `value`. A `unit`, if it is given, must be the exported one.
//
//reference:settings What is compared
func (f Found) readTable(path string) error {
	const mostBytes = 256 << 20
	text, err := files.ReadTextUpTo(path, mostBytes)
	if err != nil {
		return err
	}
	table, err := sheet.Parse(path, text, "relay", "group", "setting", "value")
	if err != nil {
		return err
	}
	return table.Each(func(row sheet.Row) {
		row.Text("feeder") // only a label
		relay := row.Name("relay")
		found := finding{name: row.Name("setting"), unit: row.Text("unit"), Value: Value{Word: row.Text("value")}, file: path, line: row.Line}
		if row.Filled("group") {
			found.group = row.Int("group")
		}
		if looksNumeric(found.Word) {
			found.Value = number(row.Number("value"))
		}
		if row.Filled(readAt) {
			if found.readAt, err = parseTime(row.Text(readAt)); err != nil {
				row.Failf(readAt, "%v", err)
			}
		}
		if row.Filled("value") { // an empty cell is a value that is missing
			f[relay] = append(f[relay], found)
		}
	})
}

var (
	groupHeading = regexp.MustCompile(`(?i)^(?:\[[SL]?(\d+)\]|\[?(?:selogic |settings? )?group *(\d+)[\]:]?)$`)
	// otherHeading is a section that is no group's, or a prompt, after which another group may be listed.
	otherHeading = regexp.MustCompile(`^(\[.*\]$|=[=+]?>)`)
	assigned     = regexp.MustCompile(`([\w.]+)\s*:?=`)
	quoted       = regexp.MustCompile(`^([\w.]+),"(.*)"`)
)

// readListing reads NAME = VALUE or NAME := VALUE, several to a line, or NAME,"VALUE", under headings that give the group.
func (f Found) readListing(path string) error {
	text, err := files.ReadText(path)
	if err != nil {
		return err
	}
	var listed []finding
	at := finding{file: path}
	for line := range strings.Lines(text) {
		at.line++
		line = strings.TrimFunc(line, func(r rune) bool { return r <= ' ' }) // a terminal's capture has control characters
		if heading := groupHeading.FindStringSubmatch(line); heading != nil {
			at.group, _ = strconv.Atoi(heading[1] + heading[2]) // one too large is no group of any plan
			continue
		}
		if otherHeading.MatchString(line) {
			at.group = 0
			continue
		}
		for _, pair := range pairs(line) {
			at.name, at.Value = pair[0], parse(pair[1])
			if fold(at.name) == readAt {
				if at.readAt, err = parseTime(pair[1]); err != nil {
					return fmt.Errorf("%s: %s: %w", at.place(), readAt, err)
				}
			} else if pair[1] != "" {
				listed = append(listed, at)
			}
		}
	}
	if listed == nil {
		return fmt.Errorf(`%s: no line has a setting, as NAME = VALUE or NAME,"VALUE"; a table must be saved as .csv`, path)
	}
	relay := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	f[relay] = append(f[relay], listed...)
	return nil
}

// pairs gives the names and values on a line. Each value runs up to the next name.
func pairs(line string) (pairs [][2]string) {
	if pair := quoted.FindStringSubmatch(line); pair != nil {
		return [][2]string{{pair[1], strings.TrimSpace(pair[2])}}
	}
	values := assigned.Split(line, -1)
	for i, name := range assigned.FindAllStringSubmatch(line, -1) {
		pairs = append(pairs, [2]string{name[1], strings.TrimSpace(values[i+1])})
	}
	return pairs
}

var looksNumeric = regexp.MustCompile(`^[+-]?[.,]?\d[\d.,]*([eE][+-]?\d+)?$`).MatchString

// parse reads a number with a decimal point, or else a word.
func parse(text string) Value {
	if n, err := strconv.ParseFloat(text, 64); err == nil && looksNumeric(text) {
		return number(n)
	}
	return Value{Word: text}
}

func parseTime(text string) (time.Time, error) {
	at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1))
	if err != nil {
		return at, fmt.Errorf("%q is not a time with its zone, such as 2027-06-01T14:30:00-07:00", text)
	}
	return at, nil
}
