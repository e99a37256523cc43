package report

import (
	"cmp"
	_ "embed" // the page's script
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/page"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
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
	Name   string       `json:"name"`
	Groups []TrackGroup `json:"groups"`
	Moves  []Move       `json:"moves,omitempty"`
}

// TrackGroup names a group as the plan does.
type TrackGroup struct {
	// Role is what the legend calls it. Use, if set, says more.
	Role string `json:"role"`
	Use  string `json:"use"`
}

// NewTrack returns one with no moves, for a relay of a zone.
func NewTrack(z *plan.Zone, relay int) Track {
	planned := &z.Relays[relay]
	t := Track{Name: planned.Name}
	for g := 1; g < len(planned.Ladder); g++ {
		t.Groups = append(t.Groups, TrackGroup{Role: fmt.Sprint("normal: leased group ", g)})
	}
	t.Groups = append(t.Groups, TrackGroup{Role: "normal: default"})
	for i, use := range z.Uses(relay) {
		group := TrackGroup{Role: use}
		if !slices.ContainsFunc(new(planned.Others[i].Elements())[:], func(e *protection.Element) bool { return e.PickupA > 0 }) {
			group = TrackGroup{Role: "does not trip", Use: use + "; does not trip"}
		}
		t.Groups = append(t.Groups, group)
	}
	return t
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

// plotted is how many kinds of sample the settle-time plot shows.
const plotted = 4

// series is one curve of the settle-time plot.
type series struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	Steps []Step `json:"steps"`
}

// listed is a violation among those of all the promises.
type listed struct {
	Violation
	Promise string `json:"promise"`
}

func (r *Report) savePage(path string) error {
	p := page.New("Run report: " + r.Scenario)
	p.Text(r.heading() + ".")
	p.Verdict(r.Broken() == nil, r.conclusion())
	p.Slot("worst")
	p.Table(r.verdictRows())
	p.Table(append([][]string{{"The run", ""}}, r.factRows()...))
	p.Table(r.wordRows())

	var violations []listed
	marks := map[string][]Mark{}
	for _, f := range r.Findings() {
		for _, v := range slices.Concat(f.Examples, f.Later) {
			violations = append(violations, listed{v, f.Name})
			marks[v.Zone] = append(marks[v.Zone], Mark{FromS: v.AtS, ToS: v.AtS + v.ForS, Kind: violationMark, Relay: -1, Text: f.Name + ": " + v.What})
		}
	}
	slices.SortStableFunc(violations, func(a, b listed) int { return cmp.Compare(a.AtS, b.AtS) })
	if len(violations) > 0 {
		p.Heading("Violations")
		p.Slot("violations")
	}
	p.Heading("Settle time")
	p.Table(r.waitRows())
	p.Slot("settle")
	p.Table(r.switchRows())
	if len(r.Timelines) > 0 {
		p.Heading("Groups over time")
		p.Slot("timeline")
	}
	if r.Faults.Count > 0 {
		p.Heading("Faults on the true grid")
		p.Table(r.clearingRows())
		p.Table(r.modeRows())
		p.Table(r.gainRows())
		p.Table(marginRows("Least margins (s)", r.Faults.Tightest))
		p.Table(marginRows("Margin that a breach of the table would have left (s)", r.Faults.Undercuts))
	}
	if err := r.addData(p, violations, marks); err != nil {
		return err
	}
	return p.Save(path, script)
}

// worst is the moment of least margin, if a margin was broken. Otherwise it is the violation that lasted longest.
func (r *Report) worst(violations []listed) listed {
	broken := slices.Clone(r.Faults.Undercuts)
	for _, m := range r.Faults.Tightest {
		if slices.ContainsFunc(violations, func(v listed) bool { return v.Zone == m.Zone && v.AtS == m.AtS }) {
			broken = append(broken, m)
		}
	}
	if len(broken) == 0 || r.Promises.P1.Violations == 0 {
		return slices.MaxFunc(violations, func(a, b listed) int { return cmp.Compare(a.ForS, b.ForS) })
	}
	m := slices.MinFunc(broken, func(a, b Margin) int { return cmp.Compare(a.MarginS, b.MarginS) })
	return listed{Violation{AtS: m.AtS, Zone: m.Zone, What: m.String()}, "P1"}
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

func (r *Report) addData(p *page.Page, violations []listed, marks map[string][]Mark) error {
	index := struct {
		Series     []series `json:"series,omitempty"`
		Zones      []string `json:"zones,omitempty"`
		First      string   `json:"first"`
		DurationS  float64  `json:"duration"`
		Violations []listed `json:"violations,omitempty"`
		Worst      *listed  `json:"worst,omitempty"`
	}{First: r.SettleMs.WorstZone, DurationS: r.DurationS, Violations: violations}
	if len(violations) > 0 {
		index.First, index.Worst = violations[0].Zone, new(r.worst(violations))
	}
	for _, w := range r.waits() {
		if len(w.Steps) > 0 && !strings.HasPrefix(w.name, " ") && len(index.Series) < plotted {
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
