package search

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

const cluttered = `seed = 3
duration = "12s"
grid = {feeders = 1, relays = 8, sites = 2, seed = 2, profile = "mixed", fire_risk = 1}
event = [
  {kind = "churn", rate = 5, for = "4s"},
  {kind = "kill", target = "agent", at = "2.345s", for = "123ms"},
  {kind = "mode", at = "1.0123s", for = "2.2345s"},
  {kind = "pause", target = "site", count = 2, at = "5s", for = "1s"},
]`

// `--shrink` drops events and optional keys, and rounds times, for as long as the same verdict breaks first. `story.txt` then
// tells the failures, orders and moves, a line for each, up to the breach.
func TestAFailureShrinksToItsCauseAndIsTold(t *testing.T) {
	search, options := new(Search), sim.Options{Quick: true, Control: history.Unordered}
	symptom := func(text string) string { return Symptom(search.play(t.Context(), text, options)) }
	require.Equal(t, "P1 Unproven:", symptom(cluttered))
	shrunk, err := Shrink(cluttered, func(text string) bool { return symptom(text) == "P1 Unproven:" })
	require.NoError(t, err)
	require.Contains(t, shrunk, "event = [\n  {at = \"1s\", kind = \"mode\", for = \"2s\"},\n]")

	options.Dir = t.TempDir()
	r, err := search.play(t.Context(), shrunk, options)
	require.NoError(t, err)
	require.NoError(t, Tell(options.Dir, r))
	story, err := os.ReadFile(filepath.Join(options.Dir, StoryFile))
	require.NoError(t, err)
	require.Regexp(t, `(?s)^ +1.000 s  the operator orders F1 to fast-trip\n.*logs entering fast-trip.*goes to group.*P1 BREAKS in F1: [^\n]*Unproven[^\n]*\n$`, string(story))
}

func TestAnEventKeepsItsDrawsWhenOthersAreDropped(t *testing.T) {
	search := new(Search)
	changes := func(text string) int {
		r, err := search.Try(t.Context(), text)
		require.NoError(t, err)
		return r.Activity.Changes
	}
	text := strings.Replace(cluttered, `{kind = "churn", rate = 5,`, `{kind = "outage", fraction = 0}, {kind = "churn", rate = 100,`, 1)
	drawn := changes(text)
	shrunk, err := Shrink(text, func(text string) bool { return changes(text) == drawn })
	require.NoError(t, err)
	require.Contains(t, shrunk, "event = [\n  {kind = \"churn\", for = \"4s\", draw = 2, rate = 100},\n]")
}
