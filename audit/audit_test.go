package main

import (
	"go/build"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/live"
)

// TestAudit shares one build of the program among the parts of the short audit.
func TestAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes long: give -short=false")
	}
	b, err := newBench(t.Context(), filepath.Join(t.ArtifactDir(), "bench"))
	require.NoError(t, err)
	t.Run("live", func(t *testing.T) {
		t.Parallel()
		testLive(t, b)
	})
	for part, excused := range map[live.Part][]string{
		live.Failures: nil, live.Operations: timedOperations, live.Modes: timedModes, live.Switchgear: timedModes, live.Amendments: timedAmendments, live.Centres: timedCentres,
		live.Standbys: append([]string{"standby takes over"}, timedCentres...),
	} {
		t.Run(string(part)+" served", func(t *testing.T) {
			t.Parallel()
			playShortAs(t, b.audit(part, true), slices.Concat(timed, excused))
		})
	}
	t.Run("operations", func(t *testing.T) {
		t.Parallel()
		testOperations(t, b)
	})
	t.Run("modes", func(t *testing.T) {
		t.Parallel()
		testModes(t, b)
	})
	t.Run("switchgear", func(t *testing.T) {
		t.Parallel()
		testSwitchgear(t, b)
	})
	t.Run("amendments", func(t *testing.T) {
		t.Parallel()
		testAmendments(t, b)
	})
	t.Run("centres", func(t *testing.T) {
		t.Parallel()
		testCentres(t, b)
	})
	t.Run("history of modes", func(t *testing.T) {
		t.Parallel()
		dir, stream := forgeHistory(t, b, "modes", modeForgeries)
		testLateOrders(t, dir, stream)
	})
	t.Run("history of standing orders", func(t *testing.T) {
		t.Parallel()
		dir, stream := forgeHistory(t, b, "orders", orderForgeries)
		testForgedSideSteps(t, dir, stream)
	})
	t.Run("history of ties on a fire day", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "fire-ties", fireTieForgeries)
	})
	t.Run("history of bypasses", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "bypass", []forgery{{"mode order", `"k":"bypassed"`, `"k":"load"`}})
	})
	t.Run("history of relays that boot slowly", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "slow-boot", []forgery{{"mode reached", `^(\{"t":2\d{10},"k":)"active"(.*"cause":"grant")`, `$1"load"$2`}})
	})
	t.Run("history of tabulated curves", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "curves", []forgery{{"P1 curve", `"operate_s":`, `"operate_s":1`}, {"P1 margin", `("ahead":"[^"]*","phase_a":)`, `${1}9`}})
	})
	t.Run("history of a fast trip among fuses", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "fuses", []forgery{{"P1 margin", `("ahead":"[^"]*","phase_a":)`, `${1}9`}})
	})
	t.Run("history of a fuse with a band", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "band", []forgery{{"P1 margin", `("ahead":"[^"]*","phase_a":)`, `${1}9`}})
	})
	t.Run("history of an amendment", func(t *testing.T) {
		t.Parallel()
		forgeHistory(t, b, "amendment", []forgery{{"P2 acknowledged", `("k":"saved","n":"s2".*"seq":)`, `${1}9`}})
	})
	t.Run("history", func(t *testing.T) {
		t.Parallel()
		testHistory(t, b)
	})
	t.Run("rollout", func(t *testing.T) {
		t.Parallel()
		testRolloutHistory(t, b)
	})
	for control := range controls {
		t.Run(control, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, b.catch(t.Context(), "sim", control))
		})
	}
}

func TestTheAuditImportsNothingOfTheProduct(t *testing.T) {
	for _, folder := range []string{".", "../deployed", "../loopback"} {
		require.NoError(t, filepath.WalkDir(folder, func(path string, entry os.DirEntry, err error) error {
			if err != nil || !entry.IsDir() || path == "scenarios" {
				return err
			}
			imported, err := build.ImportDir(path, 0)
			require.NoError(t, err)
			require.NotContains(t, strings.Join(imported.Imports, " "), "epochrelay/internal", path)
			return nil
		}))
	}
}
