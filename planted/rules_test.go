package planted_test

import (
	"os"
	"path"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// rule is one of the models' rules, the test under internal/protocol that holds it, and the changes that take it out.
type rule struct {
	name, test string
	changes    []change
}

func without(name, test string, changes ...change) rule { return rule{name, test, changes} }

// assumptions are listed with the rules, but no code can keep them.
var assumptions = []string{"MINORITY_LOST"}

var rules = slices.Concat(apiRules, lullRules, withholdRules, agentRules, quietRules, pathRules, reachRules, sheddingRules, relayRules, siteRules, replicaRules, absenceRules, beatRules, asideRules, armedRules, standbyRules, copyRules, crossingRules, fireDayRules, waitingRules, switchingRules, stampRules, standingRules, waiverRules, waveRules, otherRules)

// Without `-plant`, the tests check only that each change still fits the source, and that no rule lacks a test.
func TestEveryRuleOfTheModelsHasATest(t *testing.T) {
	text, err := os.ReadFile("../models/README.md")
	require.NoError(t, err)
	var listed []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([A-Z_]+)` \\|").FindAllSubmatch(text, -1) {
		listed = append(listed, string(row[1]))
	}
	tested := slices.Clone(assumptions)
	for _, r := range rules {
		tested = append(tested, r.name)
	}
	require.NotEmpty(t, listed)
	require.Subset(t, tested, listed)
}

// With `-plant`, each rule of the models is taken out of the code in turn, and the Go test that is listed beside it must fail.
// Changes are made with `go build -overlay`, and the code's own assertions are off.
func TestEachRuleIsMissedByItsTest(t *testing.T) {
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			planted := overlay(t, r.changes...)
			slow(t)
			dir, test := path.Split(r.test)
			output, _ := goCommand(t, "test", planted, "-vet=off", "-run=^Test"+test+"$", "./internal/protocol/"+dir)
			require.Contains(t, output, "--- FAIL: Test"+test)
			require.NotContains(t, output, "panic:", "the test itself must object")
		})
	}
}
