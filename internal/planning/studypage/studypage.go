// Package studypage writes a plan as a coordination study: one HTML file with each feeder's
// one-line diagram, time-current plots and coordination table.
package studypage

import (
	_ "embed" // the page's script
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// FileName is the study's name in a plan's directory.
const FileName = "study.html"

var (
	//go:embed pair.js
	pairScript string
	//go:embed study.js
	script string
)

// PairScript defines the functions that draw a pair from an Atlas's data.
func PairScript() string { return pairScript }

// Section is a table that goes ahead of the feeders, such as the gain. Its first row holds the headings.
type Section struct {
	Heading, Text string
	Rows          [][]string
}

func (s Section) addTo(doc *page.Page) {
	if len(s.Rows) > 1 {
		doc.Heading(s.Heading)
		doc.Text(s.Text)
		doc.Table(s.Rows)
	}
}

// Write saves the study of a grid's plan.
func Write(path string, g *grid.Grid, p *plan.Plan, sections ...Section) error {
	packed := make([]page.Packed, len(p.Zones))
	parts := g.Parts()
	spots := make([]spotCheck, len(parts))
	s := newStudy(g, p)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		workers.Go(func() (err error) {
			spots[i], err = s.describe(part, packed)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	all := spotCheck{leastS: math.Inf(1)}
	for _, spot := range spots {
		all.merge(spot)
	}

	doc := page.New("Coordination study: " + g.Name)
	doc.Text(fmt.Sprintf("%s, %s, %s and %s. Plan %s.", words.Count(len(g.Feeders), "feeder"), words.Count(len(g.Relays), "relay"),
		words.Count(len(g.Sites), "site"), words.Count(len(g.Transfers), "load transfer"), p.Digest))
	if all.count > 0 {
		doc.Verdict(all.leastS >= 0.3-1e-9, all.String())
	}
	for _, section := range sections {
		section.addTo(doc)
	}
	basis(&g.Limits).addTo(doc)
	doc.Heading("Feeders")
	doc.Slot("feeder")
	refusals(p).addTo(doc)
	doc.Heading("Approval")
	doc.Table([][]string{{"", "Name", "Date", "Signature"}, {"Prepared", blank, blank, blank}, {"Checked"}, {"Approved"}})

	var names []string
	for i, zone := range p.Zones {
		names = append(names, zone.Name)
		doc.Data(fmt.Sprint("zone", i), packed[i])
	}
	index, err := page.Pack(names)
	if err != nil {
		return err
	}
	doc.Data("index", index)
	return doc.Save(path, pairScript+script)
}

// blank leaves room to write on paper.
const blank = "                                        "

func refusals(p *plan.Plan) Section {
	s := Section{Heading: "Refused transfers", Text: "No settings cover these, so they are never permitted.", Rows: [][]string{{"Transfer", "Reason"}}}
	for i := range p.Sites {
		if site := &p.Sites[i]; site.Refused != "" {
			s.Rows = append(s.Rows, []string{site.Name, site.Refused})
		}
	}
	return s
}

func basis(l *grid.Limits) Section {
	return Section{
		Heading: "Basis",
		Text: "The coordination table is proven for every state in which each site gives anything from nothing up to its cap. " +
			"A relay's highest group is its default, which holds in every state.",
		Rows: [][]string{
			{"Margin", "Longest time as primary", "As backup", "Fault resistance", "Load", "Source voltage"},
			{
				"0.3 s", fmt.Sprintf("%g s", l.PrimaryS), fmt.Sprintf("%g s", l.BackupS),
				fmt.Sprintf("up to %g Ω between phases, %g Ω to ground", l.PhaseFaultOhm, l.GroundFaultOhm),
				fmt.Sprintf("%.0f%% to %.0f%% of peak", 100*l.MinLoad, 100*l.MaxLoad), fmt.Sprintf("%g to %g pu", l.MinSourcePU, l.MaxSourcePU),
			},
		},
	}
}

// spotCheck sums up the margins of the faults that the plots mark.
type spotCheck struct {
	count  int
	leastS float64
	where  string
}

func (s *spotCheck) merge(other spotCheck) {
	if s.count += other.count; other.count > 0 && other.leastS < s.leastS {
		s.leastS, s.where = other.leastS, other.where
	}
}

func (s spotCheck) String() string {
	return fmt.Sprintf("In the %d solved faults that these plots mark, the least margin is %.3f s: %s.", s.count, s.leastS, s.where)
}
