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
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// FileName is the study's name in a plan's directory, and UnprovenFileName that of a refusal's.
const (
	FileName         = "study.html"
	UnprovenFileName = "study-unproven.html"
)

var (
	//go:embed pair.js
	pairScript string
	//go:embed settings.js
	settingsScript string
	//go:embed modes.js
	modesScript string
	//go:embed study.js
	script string
)

// PairScript defines the functions that draw a pair from an Atlas's data.
func PairScript() string { return pairScript }

// Section is a table, such as the gain. Its first row holds the headings.
type Section struct {
	Heading, Text string
	Rows          [][]string
	// Ahead puts it before the feeders.
	Ahead bool
}

func (s Section) addTo(doc *page.Page) {
	if len(s.Rows) > 1 {
		doc.Heading(s.Heading)
		doc.Text(s.Text)
		doc.Table(s.Rows)
	}
}

// Write saves the study of a grid's plan.
//
// The study needs JavaScript. It opens with what an import assumed, any feeder that lacks its fast trip, normal's operate times, the
// limits, each source's fault level and each mode's longest clearing time. After the feeders come what the proof leaves out, and
// each change of mode. A table of over 500 rows shows that many, until you search it or choose "Show all".
//
//reference:planning The study
func Write(path string, g *grid.Grid, p *plan.Plan, sections ...Section) error {
	doc := page.New("Coordination study: " + g.Name)
	doc.Text(fmt.Sprintf("%s Plan %s.", size(g), p.Digest))
	if err := addStudy(doc, g, p, sections); err != nil {
		return err
	}
	doc.Heading("Approval")
	doc.Table([][]string{{"", "Name", "Date", "Signature"}, {"Prepared", blank, blank, blank}, {"Checked"}, {"Approved"}})
	return save(doc, path)
}

// WriteUnproven saves the study of a plan that is not sealed, since its settings have some failures.
func WriteUnproven(path string, g *grid.Grid, draft *plan.Plan, failures []proof.Failure) error {
	doc := page.New("Not proven: " + g.Name)
	doc.Text(size(g))
	doc.Verdict(false, fmt.Sprintf("These settings have %s. Do not load them into a relay.", words.Count(len(failures), "failure")))
	failed := Section{Heading: "What fails", Ahead: true, Text: "Choose a relay's pair below to see its curves.", Rows: [][]string{{"Failure"}}}
	for i := range failures {
		failed.Rows = append(failed.Rows, []string{failures[i].String()})
	}
	if err := addStudy(doc, g, draft, []Section{failed}); err != nil {
		return err
	}
	return save(doc, path)
}

func size(g *grid.Grid) string {
	return fmt.Sprintf("%s, %s, %s and %s.", words.Count(len(g.Feeders), "feeder"), words.Count(len(g.Relays), "relay"),
		words.Count(len(g.Sites), "site"), words.Count(len(g.Transfers), "load transfer"))
}

func save(doc *page.Page, path string) error {
	return doc.Save(path, pairScript+settingsScript+modesScript+script)
}

// addStudy leaves out whatever would vouch for a plan that is not sealed.
func addStudy(doc *page.Page, g *grid.Grid, p *plan.Plan, sections []Section) error {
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

	if all.count > 0 && s.proven() {
		doc.Verdict(all.leastS >= all.neededS-1e-4, all.String())
	}
	assumptions(g).addTo(doc)
	shortfalls(p).addTo(doc)
	addSections := func(ahead bool) {
		for _, section := range sections {
			if section.Ahead == ahead {
				section.addTo(doc)
			}
		}
	}
	addSections(true)
	if s.proven() {
		basis(&g.Limits).addTo(doc)
		clearingTimes(p).addTo(doc)
	}
	faultLevels(g).addTo(doc)
	bands(p).addTo(doc)
	doc.Heading("Feeders")
	doc.Slot("feeder")
	addSections(false)
	refusals(p).addTo(doc)

	var names []string
	for _, zone := range p.Zones {
		names = append(names, zone.Name)
	}
	index, err := page.Pack(names)
	if err != nil {
		return err
	}
	doc.Data("index", index)
	for i := range packed {
		doc.Data(fmt.Sprint("zone", i), packed[i])
	}
	return nil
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

// spotCheck sums up the margins of the faults that the plots mark.
//
// The marked faults are solved at the highest source voltage and at peak load, or at the least load in an island. They are no part
// of the proof. The tightest margin among them in `normal` heads the page. In a fuse's band, the margin counts from the end of the
// wait.
//
//reference:planning The study
type spotCheck struct {
	count int
	// leastS is the margin with the least to spare over the neededS of its rule.
	leastS, neededS float64
	where           string
}

func (s *spotCheck) merge(other spotCheck) {
	if s.count += other.count; other.count > 0 && other.leastS-other.neededS < s.leastS-s.neededS {
		s.leastS, s.neededS, s.where = other.leastS, other.neededS, other.where
	}
}

func (s spotCheck) String() string {
	return fmt.Sprintf("In the %d solved faults that these plots mark in normal, the tightest margin is %.3f s, where %.3f s is needed: %s.", s.count, s.leastS, s.neededS, s.where)
}
