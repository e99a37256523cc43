package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// promise indexes the verdicts, in the order of report.Findings.
type promise int

const (
	p1 promise = iota
	p2
	p3
	p4
	p5
	p6
	convergence
	invariants
	// p4Settle and p4Learn are the 500 ms, for a move and for an epoch, and p4 is the 5 s. The finding P4 has all three.
	p4Settle
	p4Learn
	promises
)

// keptExamples is how many violations of each promise report.json describes. A page has them all.
const keptExamples = 20

type verdicts [promises]report.Verdict

// violate counts a violation that began at a moment, and has lasted until now.
func (z *zone) violate(of promise, since time.Duration, format string, args ...any) {
	z.violateFor(of, since, max(0, z.part.now-since), format, args...)
}

// violateOn counts a violation that goes on, and returns what is to be called whenever it is seen again.
func (z *zone) violateOn(of promise, since time.Duration, format string, args ...any) (goesOn func()) {
	v := &z.part.verdicts[of]
	example := len(v.Examples)
	z.violate(of, since, format, args...)
	return func() {
		if example < len(v.Examples) {
			v.Examples[example].ForS = (z.part.now - since).Seconds()
		}
	}
}

// violateFor counts one that is found after its end.
func (z *zone) violateFor(of promise, at, lasted time.Duration, format string, args ...any) {
	v := &z.part.verdicts[of]
	v.Violations++
	if len(v.Examples) < keptExamples || z.part.options.Timelines {
		// The scenario's time zero may be yet to come, so this is the time since launch for now.
		v.Examples = append(v.Examples, report.Violation{AtS: at.Seconds(), ForS: lasted.Seconds(), Zone: z.Name, What: fmt.Sprintf(format, args...)})
	}
}

// promptness counts one kind of sample on a healthy network, for the 500 ms of P4.
type promptness struct {
	count, late int
	first       *relay
	firstAt     time.Duration
}

func (p *promptness) add(r *relay, at time.Duration, o figures.Outcome) {
	late := o.Took > settleWithin+r.zone.part.slack
	if o.Unfinished && !late {
		return // The run ended too soon to tell.
	}
	p.count++
	if late {
		if p.late++; p.first == nil {
			p.first, p.firstAt = r, at
		}
	}
}

func (p *promptness) merge(other *promptness) {
	p.count, p.late = p.count+other.count, p.late+other.late
	if p.first == nil {
		p.first, p.firstAt = other.first, other.firstAt
	}
}

func (p *promptness) judge(in *part, of promise, which string) {
	in.verdicts[of].Checked += p.count
	if 100*p.late > p.count {
		p.first.zone.violateFor(of, p.firstAt, 0, "on a healthy network, %d of %d relays that %s took over %v, %s among them",
			p.late, p.count, which, settleWithin, p.first)
	}
}

// gather adds up the parts' verdicts.
func (c *Checker) gather(r *report.Report) {
	for of, finding := range r.Findings() {
		*finding.Verdict = c.total(promise(of))
	}
	r.P4Parts = report.P4Parts{Fallback: r.Promises.P4, Settle: c.total(p4Settle), Learn: c.total(p4Learn)}
	r.Promises.P4 = c.total(p4, p4Settle, p4Learn)
}

func (c *Checker) total(of ...promise) (total report.Verdict) {
	for _, p := range c.parts {
		for _, promise := range of {
			v := &p.verdicts[promise]
			total.Checked += v.Checked
			total.Violations += v.Violations
			total.Undecided += v.Undecided
			for _, example := range v.Examples {
				example.AtS -= p.zero.Seconds()
				total.Examples = append(total.Examples, example)
			}
		}
	}
	slices.SortStableFunc(total.Examples, func(a, b report.Violation) int { return cmp.Compare(a.AtS, b.AtS) })
	first := min(keptExamples, len(total.Examples))
	total.Examples, total.Later, total.Held = total.Examples[:first:first], total.Examples[first:], total.Violations == 0
	if !c.options.Timelines || len(total.Later) == 0 {
		total.Later = nil
	}
	return total
}

// listUntested names the promises, and the parts of the others, that the run gave no occasion to break.
//
// It takes faults to test P5 and P1's margin, and a move in a healthy zone to test P4's 500 ms. It takes a leased relay that is
// cut off to test the fallback, and an outage of over 15 s to test P6.
//
//reference:report Checking a run
func (c *Checker) listUntested(r *report.Report, f *figures.Set) {
	r.Untested = []string{}
	for _, finding := range r.Findings()[:convergence] {
		if finding.Checked == 0 && finding.Held {
			r.Untested = append(r.Untested, finding.Name)
		}
	}
	part := func(of *report.Verdict, checked int, name string) {
		if of.Checked > 0 && checked == 0 {
			r.UntestedParts = append(r.UntestedParts, name)
		}
	}
	part(&r.Promises.P1, f.Margins, "P1's margin in a fault")
	part(&r.Promises.P4, r.P4Parts.Fallback.Checked, "P4's fallback in 5 s")
	part(&r.Promises.P4, r.P4Parts.Settle.Checked, "P4's 500 ms")
}
