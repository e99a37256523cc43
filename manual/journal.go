package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/manual/page"
)

const (
	journalIndex  = "journal/README.md"
	replacedTests = "journal/replaced-tests.md"
)

var (
	// testName ends in an ellipsis if it is only the start of one.
	testName    = regexp.MustCompile(`\bTest[A-Z]\w*…?`)
	replacedRow = regexp.MustCompile("(?m)^\\| `(Test\\w+)` \\| ([^|]+)")
	// finding matches the entries that report a measurement or a check, and decide nothing.
	finding = regexp.MustCompile(`^(figures-|audit-|leads-|second-reading|larkspur-on|ten-times|scale\.|mutants|model-checking|other-solvers|device-leads|.*-long-tail)`)
)

// replacements gives what the journal says has become of each test that is gone.
func replacements(module fs.FS) (map[string]string, error) {
	text, err := fs.ReadFile(module, replacedTests)
	now := map[string]string{}
	for _, row := range replacedRow.FindAllStringSubmatch(string(text), -1) {
		now[row[1]] = row[2]
	}
	return now, err
}

func indexJournal(module fs.FS) (string, error) {
	replaced, problems := replacements(module)
	names, _ := fs.Glob(module, "journal/*.md") // only a bad pattern fails
	var decisions, findings, bugs [][]string
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == journalIndex }) {
		row, err := indexEntry(module, name, replaced)
		switch base := path.Base(name); {
		case err != nil:
			problems = errors.Join(problems, err)
		case strings.HasPrefix(base, "bug-"):
			bugs = append(bugs, row)
		case finding.MatchString(base):
			findings = append(findings, row)
		default:
			decisions = append(decisions, row)
		}
	}
	var w page.Writer
	header := []string{"Entry", "Tests that it names"}
	page.Section("The journal",
		page.Text("Each entry tells of a problem, what was tried, and what was chosen. It describes the code of its day. "+
			"A design that lost may be a patch beside it, and a test that is gone has a [replacement](replaced-tests.md)."),
		page.Section("Decisions", page.Table(header, decisions)),
		page.Section("Measurements and checks", page.Table(header, findings)),
		page.Section("Bugs", page.Table(header, bugs)))(&w)
	return page.Notice + w.String(), problems
}

func indexEntry(module fs.FS, name string, replaced map[string]string) ([]string, error) {
	text, err := fs.ReadFile(module, name)
	if err != nil {
		return nil, err
	}
	first, _, _ := strings.Cut(string(text), "\n")
	title, titled := strings.CutPrefix(first, "# ")
	if !titled {
		return nil, fmt.Errorf("%s: the first line must be a title", name)
	}
	tests := slices.DeleteFunc(testName.FindAllString(string(text), -1), func(test string) bool { return replaced[test] != "" })
	slices.Sort(tests)
	return []string{"[" + title + "](" + path.Base(name) + ")", page.Code(slices.Compact(tests)...)}, nil
}
