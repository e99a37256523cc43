package planted_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	// A search from the first seed shows that the draws still reach each bug, at about ten times the cost.
	// Run it after changing them. journal/planted-cases.md has the figures.
	fromScratch = flag.Bool("search", false, "with -plant, find each bug by the search, and not by its shrunk case")
	rewrite     = flag.Bool("rewrite", false, "with -plant, shrink and keep each case that the search has had to find")
	firstSeed   = flag.Int("seed", 0, "where that search starts")
	mostSeeds   = flag.Int("seeds", 20_000, "give a planted bug up after this many seeds")
)

// caseSeeds is how many seeds a shrunk case is given. Any change of timing in the protocol deals its own anew.
const caseSeeds = 200

func (b bug) casePath() string { return filepath.Join("testdata", b.name+".toml") }

// hunt returns the scenario in which a program breaks a verdict, or nil. Given one, it tries only that, on one core.
func hunt(t *testing.T, program, breaks string, given []byte, seeds int, flags ...string) []byte {
	command := exec.CommandContext(t.Context(), program, append(flags, "-breaks", breaks, "-seeds", fmt.Sprint(seeds))...)
	if given != nil {
		command.Args, command.Stdin, command.Env = append(command.Args, "-given"), bytes.NewReader(given), append(os.Environ(), "GOMAXPROCS=1")
	}
	var says strings.Builder
	command.Stderr = &says
	found, err := command.Output()
	if command.ProcessState.ExitCode() == 1 {
		return nil
	}
	require.NoError(t, err, says.String())
	t.Logf("%s, after %v of processor time", strings.TrimSpace(says.String()), command.ProcessState.UserTime())
	return found
}

// find returns a scenario that shows the bug. If its shrunk case no longer does, the search must.
func (b bug) find(t *testing.T, program string) []byte {
	if shrunk, err := os.ReadFile(b.casePath()); err == nil && !*fromScratch {
		if found := hunt(t, program, b.breaks, shrunk, caseSeeds); found != nil {
			return found
		}
		t.Log("its case no longer shows it; -rewrite saves the search that follows")
	}
	found := hunt(t, program, b.breaks, nil, *mostSeeds, fmt.Sprint("-shrink=", *rewrite), fmt.Sprint("-seed=", *firstSeed), "-operation="+b.operation)
	require.NotNil(t, found, "the search has a hole: %d seeds do not break %s", *mostSeeds, b.breaks)
	if *rewrite {
		require.NoError(t, os.WriteFile(b.casePath(), found, 0o644))
	}
	return found
}

// With `-plant -search`, the search must find each bug, from seed 0 or from `-seed`. Most break a promise, and a few keep a
// zone from converging. The hardest break only an invariant, by a bound that is wrong by less than a lease's slack.
func TestTheSearchFindsEachBug(t *testing.T) {
	var sound string
	if *plant {
		sound = build(t, "./planted/hunt")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			overlay(t, b.changes...)
			slow(t)
			found := b.find(t, build(t, "./planted/hunt", b.changes...))
			require.Empty(t, string(hunt(t, sound, `\w+`, found, 1)), "it fails without the bug too")
		})
	}
}

// Each bug must break the verdict that is listed beside it, in a scenario that passes without the bug. Its shrunk case, in
// `planted/testdata`, gets 200 seeds. If that no longer shows the bug, the search must find it, and `-rewrite` shrinks it anew.
func TestEachShrunkCaseHasItsBug(t *testing.T) {
	cases, err := filepath.Glob("testdata/*.toml")
	require.NoError(t, err)
	var paths []string
	for _, b := range bugs {
		paths = append(paths, b.casePath())
	}
	require.NotEmpty(t, cases)
	require.Subset(t, paths, cases)
}
