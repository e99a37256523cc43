package commands

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
)

func TestPlanAndVerifyGiveEachModesLongestTime(t *testing.T) {
	const grid = "../planning/planner/modes/testdata/canyon.toml"
	dir := t.TempDir()
	verify := []string{"verify", grid, "--groups", filepath.Join(dir, "groups.csv")}
	for _, said := range []string{exitsWith(t, 0, "plan", grid, "--out", dir), exitsWith(t, 0, verify...)} {
		require.Regexp(t, `canyon +normal +1\.08 s\n +canyon +fast-trip +0\.34 s\n`, said)
		require.Contains(t, said, "It gives up line fuses")
	}
	for _, text := range []string{textOf(t, filepath.Join(dir, figures.FileName)), exitsWith(t, 0, append(verify, "--json")...)} {
		var modes figures.Clearing
		require.NoError(t, json.Unmarshal([]byte(text), &modes))
		require.Equal(t, figures.ModeTime{
			Feeder: "canyon", Mode: "fast-trip", LongestS: 0.34, GivesUp: []string{"line fuses", "transformer fuses", "inrush", "reclosing"},
		}, modes.Times[1])
		require.Empty(t, modes.NoFastTrip)
	}
}

func TestTheSummaryNamesWhatFallsShortOfAFastTrip(t *testing.T) {
	dir := t.TempDir()
	exitsWith(t, 0, "plan", smallGrid("fast-trip-recloses"), "--out", dir)
	var modes figures.Clearing
	require.NoError(t, json.Unmarshal([]byte(textOf(t, filepath.Join(dir, figures.FileName))), &modes))
	require.Len(t, modes.NoFastTrip, 1)
	require.Contains(t, modes.NoFastTrip[0].Cause, "no faster than normal's")
	require.Len(t, modes.Reclosing, 1)
	require.Equal(t, "pole-7", modes.Reclosing[0].Relay)
	require.Contains(t, modes.Reclosing[0].Remedy, "a second setting group")
}
