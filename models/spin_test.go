// Package models_test checks the Promela models of the protocol with spin.
package models_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Verdicts are the names of the models' assertions, apart from holds.
const (
	holds            = "holds"
	reached          = "Reached"
	uncoordinated    = "Uncoordinated"
	invalid          = "Invalid"
	early            = "Early"
	unforeseen       = "Unforeseen"
	overstayed       = "Overstayed"
	undone           = "Undone"
	invented         = "Invented"
	unproven         = "Unproven"
	uncovered        = "Uncovered"
	misplaced        = "Misplaced"
	stuck            = "Stuck"
	unordered        = "Unordered"
	energised        = "Energised"
	stranded         = "Stranded"
	unasked          = "Unasked"
	held             = "Held"
	unfollowed       = "Unfollowed"
	twoLeaders       = "TwoLeaders"
	twoContents      = "TwoContents"
	entryLost        = "EntryLost"
	deposedConfirmed = "DeposedConfirmed"
)

// configuration is a model and its bounds.
type configuration struct{ name, model, defines string }

// check is one search: a configuration, what is changed in it, and the verdict that it must give.
type check struct {
	configuration
	change, verdict string
}

func TestModels(t *testing.T) {
	if os.Getenv("EPOCHRELAY_MODELS") != "1" {
		t.Skip("takes minutes: set EPOCHRELAY_MODELS=1")
	}
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	for _, c := range checks() {
		t.Run(c.model+"/"+strings.TrimSpace(c.name+" "+c.change), func(t *testing.T) {
			t.Parallel()
			verdict, output := c.search(t)
			require.Equal(t, c.verdict, verdict, output)
			t.Logf("%s after %s states", verdict, find(`(\S+) states, stored`, output))
		})
	}
}

// TestEveryRuleIsTakenOut keeps a rule or a situation from being added to a model with no check.
func TestEveryRuleIsTakenOut(t *testing.T) {
	for _, path := range []string{"switching/state", "apis/model", "aside/model", "armed/model", "standby/model", "pairing/model", "rights/model", "vouching/model", "placements/model", "copies/model", "lull/model", "homing/model", "shedding/model", "expiry/model", "countdown/model", "crossing/model", "fireday/model", "waiting/model", "interlock/model", "device/state", "modes/state", "recovery/state", "person/model", "release/model", "overtake/model", "slow/model", "quiet/model", "begin/model", "hold/model", "restore/model", "deferral/model", "order/model", "line/model", "abstain/model", "stamp/model", "route/model", "held/model", "pass/model", "recall/model", "reading/model", "second/model", "outwaited/model"} {
		model := filepath.Dir(path)
		source, err := os.ReadFile(path + ".pml")
		require.NoError(t, err)
		for heading, key := range map[string]string{"Rules": "WITHOUT", "Situations": "REACH"} {
			var defined, checked []string
			for line := range strings.Lines(find(`/\* `+heading+`\. \*/\n((?:#define .*\n)+)`, string(source))) {
				defined = append(defined, strings.Fields(line)[1])
			}
			for _, c := range checks() {
				if name := find(key+`=(\w+)`, c.change); c.model == model && name != "" && c.verdict != holds {
					checked = append(checked, name)
				}
			}
			slices.Sort(checked)
			require.NotEmpty(t, defined)
			require.ElementsMatch(t, defined, slices.Compact(checked), "%s of %s", heading, model)
		}
	}
}

// search visits every state, or stops at the first failed assertion.
func (c check) search(t *testing.T) (verdict, output string) {
	dir := t.TempDir()
	run := func(program string, args ...string) string {
		command := exec.CommandContext(t.Context(), program, args...)
		command.Dir = dir
		out, err := command.CombinedOutput()
		require.NoError(t, err, "%s", out)
		return string(out)
	}
	source, err := filepath.Abs(filepath.Join(c.model, "model.pml"))
	require.NoError(t, err)
	var args []string
	for _, define := range strings.Fields(c.defines + " " + c.change) {
		args = append(args, "-D"+define)
	}
	run("spin", append(args, "-a", source)...)
	compile := func(level, megabytes string) {
		run("gcc", level, "-w", "-DSAFETY", "-DNOREDUCE", "-DNOFAIR", "-DMEMLIM="+megabytes, "-o", "pan", "pan.c")
	}
	verify := func(depth string) string { return run(filepath.Join(dir, "pan"), "-n", "-b", "-w22", depth) }
	const violated = `assertion violated (\w+)`

	// Most assertions fail sooner than the optimiser would end. The small memory ends a search that does not.
	if c.verdict != holds {
		compile("-O0", "80")
		if output = verify("-m200000"); find(violated, output) == c.verdict {
			return c.verdict, output
		}
	}
	compile("-O2", "4096")

	// The verifier takes its whole stack at the start, so it gets a deep one only if it needs it.
	for _, depth := range []string{"-m200000", "-m4000000", "-m20000000"} {
		if output = verify(depth); !strings.Contains(output, "depth limit reached") {
			break
		}
	}
	if strings.Contains(output, "errors: 0") && !strings.Contains(output, "Search not completed") {
		return holds, output
	}
	return find(violated, output), output
}

// find returns what the pattern's one group matches, if anything.
func find(pattern, text string) string {
	if match := regexp.MustCompile(pattern).FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}
