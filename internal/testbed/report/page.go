package report

import (
	"cmp"
	_ "embed" // the page's script
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/page"
)

//go:embed report.js
var script string

// Timeline is what happened in one zone. Times are in seconds.
type Timeline struct {
	Zone   string  `json:"zone"`
	Relays []Track `json:"relays"`
	Marks  []Mark  `json:"marks,omitempty"`
	// UntilS is where it stops: the end of the run, unless it grew too long to keep.
	UntilS float64 `json:"until"`
}

// Track is one relay's groups over time.
type Track struct {
	Name   string `json:"name"`
	Groups int    `json:"groups"`
	Moves  []Move `json:"moves,omitempty"`
}

// Move puts a relay on a group; 0 is inactive, dead or frozen.
type Move struct {
	AtS   float64 `json:"at"`
	Group int     `json:"group"`
}

// The kinds of mark.
const (
	FaultMark     = "fault"
	FailureMark   = "failure"
	violationMark = "violation"
)

// Mark is something that happened to a zone.
type Mark struct {
	FromS float64 `json:"from"`
	ToS   float64 `json:"to"`
	Kind  string  `json:"kind"`
	// Relay indexes the relay concerned, or is -1.
	Relay int    `json:"relay"`
	Text  string `json:"text"`
}

// series is one curve of the settle-time plot.
type series struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	Steps []Step `json:"steps"`
}

func (r *Report) savePage(path string) error {
	p := page.New("Run report: " + r.Scenario)
	p.Text(r.heading() + ".")
	if r.Broken() == nil {
		p.Verdict(true, "Every promise held.")
	} else {
		p.Verdict(false, "A promise was broken.")
	}
	p.Table(r.verdictRows())
	p.Table(append([][]string{{"The run", ""}}, r.factRows()...))

	violations := [][]string{{"Promise", "Time (s)", "Feeder", "What happened"}}
	marks := map[string][]Mark{}
	for _, f := range r.Findings() {
		for _, v := range f.Examples {
			violations = append(violations, []string{f.Name, fmt.Sprintf("%.3f", v.AtS), v.Zone, v.What})
			marks[v.Zone] = append(marks[v.Zone], Mark{FromS: v.AtS, ToS: v.AtS, Kind: violationMark, Relay: -1, Text: f.Name + ": " + v.What})
		}
	}
	first := r.SettleMs.WorstZone
	if len(violations) > 1 {
		first = violations[1][2]
		p.Heading("The first violations")
		p.Table(violations)
	}
	p.Heading("Settle time")
	p.Table(r.waitRows())
	p.Slot("settle")
	if len(r.Timelines) > 0 {
		p.Heading("Groups over time")
		p.Slot("timeline")
	}
	if r.Faults.Count > 0 {
		p.Heading("Faults on the true grid")
		p.Table(r.clearingRows())
		p.Table(marginRows("Least margins (s)", r.Faults.Tightest))
		p.Table(marginRows("Margin that a breach of the table would have left (s)", r.Faults.Undercuts))
	}
	if err := r.addData(p, first, marks); err != nil {
		return err
	}
	return p.Save(path, script)
}

func marginRows(heading string, margins []Margin) [][]string {
	rows := [][]string{{heading, "Time (s)", "Fault", "Primary", "Backup"}}
	for _, m := range margins {
		margin := fmt.Sprintf("%.3f", m.MarginS)
		if m.MarginS == -Infinite {
			margin = "none"
		}
		rows = append(rows, []string{margin, fmt.Sprintf("%.3f", m.AtS), m.Fault, m.Primary.String(), m.Backup.String()})
	}
	return rows
}

func (r *Report) addData(p *page.Page, first string, marks map[string][]Mark) error {
	index := struct {
		Series    []series `json:"series,omitempty"`
		Zones     []string `json:"zones,omitempty"`
		First     string   `json:"first"`
		DurationS float64  `json:"duration"`
	}{First: first, DurationS: r.DurationS}
	for _, w := range r.waits()[:4] {
		if len(w.Steps) > 0 {
			index.Series = append(index.Series, series{w.name, w.Count, w.Steps})
		}
	}
	for i, t := range r.Timelines {
		index.Zones = append(index.Zones, t.Zone)
		marked := *t
		marked.Marks = slices.Concat(t.Marks, marks[t.Zone])
		slices.SortStableFunc(marked.Marks, func(a, b Mark) int { return cmp.Compare(a.FromS, b.FromS) })
		packed, err := page.Pack(marked)
		if err != nil {
			return err
		}
		p.Data(fmt.Sprint("zone", i), packed)
	}
	packed, err := page.Pack(index)
	p.Data("index", packed)
	return err
}
