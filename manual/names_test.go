package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/manual/page"
)

func filesEnding(t *testing.T, suffix string) []string {
	names, err := page.Files("..", suffix)
	require.NoError(t, err)
	require.NotEmpty(t, names)
	return names
}

// Only the journal may name a test that is gone, and it must then say what has replaced it.
func TestEveryTestThatIsNamedExists(t *testing.T) {
	var tests []string
	declared := regexp.MustCompile(`\nfunc (Test\w+)\(`)
	for _, name := range filesEnding(t, "_test.go") {
		for _, match := range declared.FindAllStringSubmatch(read(t, name), -1) {
			tests = append(tests, match[1])
		}
	}
	exists := func(named string) bool {
		start, shortened := strings.CutSuffix(named, "…")
		return slices.ContainsFunc(tests, func(test string) bool { return test == named || shortened && strings.HasPrefix(test, start) })
	}
	replaced, err := replacements(repository)
	require.NoError(t, err)
	for gone, now := range replaced {
		successors := testName.FindAllString(now, -1)
		if exists(gone) || !slices.ContainsFunc(successors, exists) && !strings.HasPrefix(now, "None: ") {
			t.Errorf("%s: %s must be gone, and have a successor that exists or a reason for none", replacedTests, gone)
		}
	}
	for _, name := range filesEnding(t, ".md") {
		for _, test := range testName.FindAllString(read(t, name), -1) {
			if excused := strings.HasPrefix(name, "journal/") && replaced[test] != ""; !excused && !exists(test) {
				t.Errorf("%s names %s, which does not exist. The journal may, once %s has a row for it", name, test, replacedTests)
			}
		}
	}
}
