package search_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plantSeeds = flag.String("plant", "", "build each planted bug, and search this many `seeds` for it")

// bug is a change to one of the protocol's files, and the promise that it breaks.
// It exists only in the build of this test.
type bug struct {
	name, breaks, file, right, wrong string
}

var oversleep = bug{"sleep-past-the-deadline", "P4", "relay/relay.go", "next = deadline\n", ""}

var bugs = []bug{
	{"acknowledge-before-the-sync", "P2", "replica/disk.go", "if w.idle() {\n\t\tr.deliver", "if w.idle() || !r.leads && r.lead != 0 {\n\t\tr.deliver"},
	{"ignore-a-failed-sync", "P2", "replica/disk.go", "if w.failing {", "if w.failing = false; w.failing {"},
	{"vote-after-a-wipe", "P[23]", "replica/recovery.go", "if answered == len(r.others) ||", "if answered > 0 ||"},
	{"keep-own-log-on-recovery", "P2", "replica/recovery.go", "if a.state.moreUpToDate(best) {", "if false {"},
	{"skip-the-stagger", "P1", "switching/rule.go", "z.relays[primary].earliest - z.relays[backup].stagger", "z.relays[primary].earliest"},
	{"primary-slows-first", "P1", "switching/rule.go", "if g > relay.on && !z.backupsAllow(now, t, r, g) {", "if false {"},
	{"new-leader-forgets-old-leases", "P1", "switching/zone.go", "latest: now + node.AtMost(r.Hold),", "latest: now - r.Stagger,"},
	{"forget-unanswered-grants", "P1", "switching/zone.go", "return g.number <= report.Answered", "return true"},
	{"lease-from-receipt", "P4", "relay/relay.go", "g.Stamp+min(g.Hold, r.spec.Hold)", "now+min(g.Hold, r.spec.Hold)"},
	{"obey-an-older-grant", "P1", "relay/relay.go", "body.Number > r.answered", "body.Number != r.answered"},
	{"switch-during-a-pickup", "P5", "relay/relay.go", "state.Busy || state.Pending || g.Group", "state.Pending || g.Group"},
	{"fall-back-during-a-pickup", "P5", "relay/relay.go", "case state.Busy && now < deadline+r.spec.Stagger:", "case false:"},
	{"restart-on-the-default", "P1", "relay/relay.go", "if spec.Primary {", "if false {"},
	{"restart-unrestricted", "P1", "site/site.go", "p.deadline = now + plan.Promise", "p.deadline = now"},
	{"honour-a-void-permit", "P1", "site/site.go", "g.WishNumber == s.wishNumber && g.Permit", "g.Permit"},
	{"one-zone-permits-alone", "P1", "site/site.go", "limit = min(limit, p.cap)", "limit = min(limit, s.zones[0].cap)"},
	{"trust-a-lapsing-promise", "P1", "agent/sites.go", "s.promised >= now+l.horizon", "s.promised >= now"},
	{"restarted-site-is-a-duplicate", "Convergence", "agent/sites.go", "(m.Boot != status.Boot || report.Seq > status.Seq)", "report.Seq > status.Seq"},
	{"renew-without-a-majority", "P4", "agent/contact.go", "confirmed := l.replica.Confirmed()", "confirmed := node.Never"},
	{"ahead-without-the-followers", "P3", "relay/relay.go", "r.ahead.grant = body", "r.adopt(c.Epoch)\nr.choose(now, body.Group, node.CauseGrant)"},
	{"ahead-of-the-rule", "P1", "agent/ahead.go", "l.move(now, r, c.Groups[r])", "(offer{c.Groups[r], l.zone.Relays[r].Hold})"},
	{"ahead-of-a-newer-grant", "P1", "relay/relay.go", "r.take(now, node.Agent(r.leader.Zone, g.Certificate.Leader), g)", "r.obey(now, g)"},
	{"move-a-new-boot-without-a-stamp", "P[13]", "agent/grants.go", " || !relay.usable.set && relay.report.Epoch == 0 {", " {"},
	{"believe-any-alert", "P2", "agent/sites.go", "o.Boot == status.Boot && o.Seq > status.Seq", "o.Seq > 0"},
	oversleep,
	{"no-allowance-for-a-slow-clock", "P4", "../planning/plan/timing.go", "LongestHold = 4900", "LongestHold = 5000"},
}

// planted returns the path of a bug's file, and its text with the bug in.
func (b *bug) planted(t *testing.T) (path, text string) {
	path, err := filepath.Abs(filepath.Join("..", "..", "protocol", b.file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), b.right), "%s: %s must have %q once", b.name, b.file, b.right)
	return path, strings.Replace(string(source), b.right, b.wrong, 1)
}

// build returns the program with the bug in.
func (b *bug) build(t *testing.T, dir string) string {
	path, text := b.planted(t)
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: filepath.Join(dir, "bug.go")}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "bug.go"), []byte(text), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	program := filepath.Join(dir, "epochrelay")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "../../../cmd/epochrelay").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func TestBugsCanStillBePlanted(t *testing.T) {
	for _, b := range bugs {
		b.planted(t)
	}
}

func TestPlantedBugsAreFound(t *testing.T) {
	if *plantSeeds == "" {
		t.Skip("it builds the program once for each bug; run it with -plant 10000")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			dir := t.TempDir()
			program := b.build(t, dir)
			output, _ := exec.CommandContext(t.Context(), program, "search", "--seeds", *plantSeeds, "--most-failures", "3", "--out", dir).Output()
			found := regexp.MustCompile(`(?m)^seed (\d+): (.*; )?` + b.breaks + ` broken.*`).FindSubmatch(output)
			require.NotNil(t, found, "%.900s", output)
			t.Logf("%s", found[0])

			output, err := exec.CommandContext(t.Context(), "go", "run", "../../../cmd/epochrelay", "search", "--seed", string(found[1]), "--seeds", "1", "--out", dir).CombinedOutput()
			require.NoError(t, err, "the seed fails without the bug too:\n%.300s", output)
		})
	}
}

// The model relay's watchdog makes up for a wait for a core, and must make up for nothing else.
func TestTimerBugsAreFoundInRealTime(t *testing.T) {
	if *plantSeeds == "" {
		t.Skip("it builds the program; run it with -plant 10000")
	}
	dir := t.TempDir()
	scenario := filepath.Join(dir, "cut.toml")
	require.NoError(t, os.WriteFile(scenario, []byte(`seed = 3
duration = "11s"
grid = {feeders = 2, relays = 12, sites = 6, seed = 7}
event = [{kind = "churn", rate = 10, for = "9s"}, {kind = "partition", at = "1500ms", for = "8s", target = "relay", count = 100}]
`), 0o600))
	output, _ := exec.CommandContext(t.Context(), oversleep.build(t, dir), "run", scenario, "--out", filepath.Join(dir, "run")).Output()
	require.Regexp(t, "P4 at .* without contact", string(output))
}
