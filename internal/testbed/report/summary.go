package report

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// shownExamples is how many violations of each promise the summary prints.
const shownExamples = 3

// Write leaves the report, as JSON and as a page, in a run's directory.
func Write(dir string, r *Report) error {
	if err := files.Stream(filepath.Join(dir, history.ReportFile), files.Public, r.JSON); err != nil {
		return err
	}
	return r.savePage(filepath.Join(dir, history.PageFile))
}

// JSON writes report.json.
func (r *Report) JSON(w io.Writer) error { return files.WriteIndented(w, r) }

// Summary prints the report for people.
func (r *Report) Summary(w io.Writer) {
	var text strings.Builder
	text.WriteString(r.heading() + "\n")
	for _, rows := range [][][]string{r.verdictRows(), r.waitRows(), r.switchRows(), r.clearingRows(), r.modeRows(), r.gainRows(), r.factRows()} {
		if len(rows) < 2 {
			continue
		}
		text.WriteString("\n")
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		for _, row := range rows {
			_, _ = fmt.Fprintln(table, strings.Join(row, "\t"))
		}
		_ = table.Flush() // A strings.Builder never fails.
	}
	for _, f := range r.Findings() {
		for _, v := range f.Examples[:min(shownExamples, len(f.Examples))] {
			fmt.Fprintf(&text, "\n%s %s", f.Name, v)
		}
	}
	_, _ = fmt.Fprintln(w, text.String()+"\n"+r.conclusion())
}

// conclusion claims no more than the run has shown.
func (r *Report) conclusion() string {
	var untested string
	if all := slices.Concat(r.Untested, r.UntestedParts); len(all) > 0 {
		untested = " Not tested: " + strings.Join(all, ", ") + "."
	}
	switch {
	case r.Broken() != nil:
		return "A promise was broken." + untested
	case untested != "":
		return "No promise was broken." + untested
	}
	return "Every promise held. A run judges P1 to P6."
}

func (r *Report) heading() string {
	clock := "real"
	if r.Virtual {
		clock = "virtual"
	}
	text := fmt.Sprintf("%s, seed %d: %s, %s, %s, %.1f s of %s time", r.Scenario, r.Seed,
		words.Count(r.Size.Zones, "feeder"), words.Count(r.Size.Relays, "relay"), words.Count(r.Size.Sites, "site"), r.DurationS, clock)
	if r.Control != "" {
		text += ", with the deliberately wrong control " + r.Control
	}
	if w := r.Window; w.FromS > 0 || w.ToS < r.DurationS || w.Zone != "" {
		text += strings.TrimSpace(fmt.Sprintf("; figures for %.1f to %.1f s %s", w.FromS, w.ToS, w.Zone))
	}
	return text
}

func (r *Report) verdictRows() [][]string {
	rows := [][]string{{"Promise", "Verdict", "Checks", "Violations"}}
	for _, f := range r.Findings() {
		verdict := "held"
		switch {
		case f.Violations > 0:
			verdict = "BROKEN"
		case f.Checked == 0 && f.Verdict == &r.Invariants:
			continue
		case f.Checked == 0:
			verdict = "not put to the test"
		case f.Undecided > 0:
			verdict = fmt.Sprintf("held (%d undecided)", f.Undecided)
		}
		rows = append(rows, []string{f.Name + ": " + f.Says, verdict, fmt.Sprint(f.Checked), fmt.Sprint(f.Violations)})
	}
	return rows
}

func milliseconds(ms float64) string {
	if ms == Infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f", ms)
}

type namedWaits struct {
	name string
	Waits
}

func (r *Report) waits() []namedWaits {
	return []namedWaits{
		{"a relay is on its new group", r.SettleMs.Switching},
		{"  blocked samples included", r.SettleMs.WithBlocked},
		{"a whole feeder has moved", r.SettleMs.Feeder},
		{"  blocked samples included", r.SettleMs.FeederWithBlocked},
		{"a relay holds the new epoch", r.SettleMs.All},
		{"a change is saved", r.SaveMs},
		{"a site may rise", r.PermitMs},
		{"a transfer may go ahead", r.TransferPermitMs},
		{"a cut-off relay is on its default", r.FallbackMs},
		{"a healed relay is current", r.HealMs},
	}
}

func (r *Report) waitRows() [][]string {
	rows := [][]string{{"Time in ms until", "Samples", "Median", "p99", "Longest", "Blocked", "Unfinished"}}
	for _, w := range r.waits() {
		if w.Count+w.Blocked > 0 {
			rows = append(rows, []string{
				w.name, fmt.Sprint(w.Count), milliseconds(w.P50), milliseconds(w.P99), milliseconds(w.Max),
				fmt.Sprint(w.Blocked), fmt.Sprint(w.Unfinished),
			})
		}
	}
	return rows
}

func (r *Report) clearingRows() [][]string {
	rows := [][]string{{"Mean ms in normal", "Faults", "Adaptive", "Default", "Oracle", "Below the default"}}
	add := func(name string, s Schemes, scale float64) {
		if s.Count > 0 {
			rows = append(rows, []string{
				name, fmt.Sprint(s.Count), milliseconds(s.System * scale), milliseconds(s.Fixed * scale),
				milliseconds(s.Oracle * scale), fmt.Sprintf("%.1f%%", 100*s.Gain()),
			})
		}
	}
	add("to clear, breaker included", r.ClearingS, 1000)
	add("primary operates", r.OperateMs.Primary, 1)
	add("  the slowest 5%", r.OperateMs.Slowest5, 1)
	add("  at a feeder's head", r.OperateMs.FeederHead, 1)
	add("backup would operate", r.OperateMs.Backup, 1)
	return rows
}

func (r *Report) factRows() [][]string {
	var rows [][]string
	add := func(name, format string, values ...any) {
		rows = append(rows, []string{name, fmt.Sprintf(format, values...)})
	}
	if f := r.Faults; f.Count > 0 {
		add("Faults", "%d, of which %d in mid-switch, %d below the margin, %d exposed and %d not picked up",
			f.Count, f.DuringSwitch, f.BelowMargin, f.Exposure, f.Unseen)
		for _, cause := range slices.Sorted(maps.Keys(f.ExposureByCause)) {
			add("Exposure", "%s: %s", cause, words.Count(f.ExposureByCause[cause], "fault"))
		}
		if len(f.Tightest) > 0 {
			m := f.Tightest[0]
			add("Least margin", "at %.3f s in %s, %s", m.AtS, m.Zone, m)
		}
		if len(f.Undercuts) > 0 {
			m := f.Undercuts[0]
			add("Worst breach", "had a fault come at %.3f s in %s, with %s", m.AtS, m.Zone, m)
		}
		if f.MidFaultMinMarginS != nil {
			add("Changing currents", "backups had at least %.3f s left when their primaries tripped", *f.MidFaultMinMarginS)
		}
	}
	if s := r.SettleMs; s.WorstZone != "" {
		add("Slowest feeder", "%s; p99 in ms: %s", s.WorstZone, milliseconds(s.WorstZoneP99))
	}
	g, a, c := r.GroupChanges, r.Activity, r.Cost
	among := fmt.Sprintf(" (%.2f%% for relays with several groups)", 100*r.SwitchableRightShare)
	if r.NoneSwitchable {
		among = ""
	}
	add("Right group", "%.2f%% of the time%s; needlessly on normal's default %.2f%%", 100*r.RightGroupShare, among, 100*r.FallbackShare)
	add("Group changes", "%d (oracle %d), %d of them fallbacks (%d after operating, in pickup); busiest relay %d", g.System, g.Oracle, g.Fallbacks, g.InPickup, g.BusiestRelay)
	if r.Fallbacks.ByCause != nil {
		add("Fallbacks by cause", "%s", r.Fallbacks.summary())
	}
	add("Energy held back", "%.4f%%", 100*r.CurtailedShare)
	add("Activity", "%s, %s, %s, %s, %s", words.Count(a.Changes, "change"), words.Count(a.Transfers, "transfer"),
		words.Count(a.Epochs, "epoch"), words.Count(a.Elections, "election"), words.Count(a.Failures, "injected failure"))
	if c.MessagesPerS > 0 {
		add("Traffic", "%.0f messages a second; %.1f MB a day for each relay, %.1f for the busiest", c.MessagesPerS, c.BytesPerRelayPerDay/1e6, c.BusiestRelayBytesPerDay/1e6)
	}
	if c.PSSMiB > 0 {
		add("Cost", "%d processes, %.2f cores, %.0f MiB; machines: %d", c.Processes, c.CPUCores, c.PSSMiB, c.Machines)
	}
	if r.ClockErrorMs > 0 {
		add("Clock error", "at most %.2f ms between machines", r.ClockErrorMs)
	}
	return rows
}
