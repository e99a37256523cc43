package modes

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A mode is called a fast trip only if it is proven to be fast. This file decides what a feeder gets otherwise, and says why.

// TripsOnce says whether a group does not reclose, by the modes that it serves: it is marked so, or they are all for fire.
//
// A group that serves only `fast-trip`, `fast-trip-head` or `no-reclose` does not reclose. Neither does one that lists `one-shot`,
// such as `bridge one-shot`.
//
//reference:modes Your own groups
func TripsOnce(names []string) bool {
	allForFire := len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !plan.ForFire(name) && !plan.IsFireDay(name) })
	return allForFire || slices.Contains(names, plan.OneShot)
}

func (c *change) forFire() bool { return c.kind == plan.Ordered && plan.ForFire(c.name) }

// haste is the most that a change may give up, by its name.
func (c *change) haste() haste {
	switch {
	case !c.forFire():
		return careful
	case c.name == plan.NoReclose:
		return brisk
	}
	return headlong
}

// lacksFastTrip says whether a change was to be its feeder's fast trip, and is not.
func (c *change) lacksFastTrip() bool {
	return c.name == plan.FastTrip && c.refused != "" || c.renamed
}

// with returns the same world for a mode of another haste.
func (w *world) with(haste haste) *world {
	other := *w
	other.haste, other.verdicts = haste, map[question]*proof.Failure{}
	return &other
}

// hasLineFuses says whether any fuse lies beyond a relay.
func (w *world) hasLineFuses() bool {
	return slices.ContainsFunc(w.Posts, func(post *bounds.Post) bool { return post.Parent != nil && w.melts(post) && !w.melts(post.Parent) })
}

// feedsFuses says whether any fuse lies beyond one of a feeder's relays, as another feeder's may across a tie.
func (w *world) feedsFuses(feeder int) bool {
	return slices.ContainsFunc(w.Posts, func(post *bounds.Post) bool {
		for by := post.Parent; by != nil && w.melts(post); by = by.Parent {
			if !w.melts(by) && w.relay(by).Feeder == feeder {
				return true
			}
		}
		return false
	})
}

// reclosing counts the devices that reclose at the ends of some paths.
func (w *world) reclosing(p paths) int {
	ends := p.last()
	return len(slices.DeleteFunc(slices.Clone(w.Posts), func(post *bounds.Post) bool { return !ends[w.place(post)][0].Recloses() }))
}

func (c *change) givenUpForFire() (what []string) {
	if c.base != nil {
		what = c.base.givenUpForFire()
		if !slices.Contains(what, plan.LineFuses) && c.ending != nil && c.ending.feedsFuses(c.base.feeder) {
			what = slices.Insert(what, 0, plan.LineFuses)
		}
		return what
	}
	w := c.ordered
	if w.haste == headlong && w.hasLineFuses() {
		what = append(what, plan.LineFuses)
	}
	if w.haste != careful {
		what = append(what, "transformer fuses", "inrush")
	}
	if w.reclosing(c.paths) == 0 {
		what = append(what, "reclosing")
	}
	return what
}

// stopsReclosing says whether a change deserves the name no-reclose.
func (p *part) stopsReclosing(c *change) bool {
	return plan.CutsReclosing(len(c.order), c.ordered.reclosing(c.paths), c.ordered.reclosing(p.still()))
}

// forFire designs a fast trip. A feeder that can have none stops reclosing instead, if it can.
func (d *designer) forFire(c *change) *proof.Failure {
	failure := d.fastTrip(c)
	if failure == nil && c.fast() {
		return nil
	}
	c.shortfall = d.whyNotFast(c, failure)
	if c.name == plan.FastTrip && d.noReclose(c) {
		return nil
	}
	return &proof.Failure{Problem: c.shortfall.Cause}
}

// noReclose turns a change into one that stops reclosing, and reports whether it could. Its relays trip as fast as the line
// fuses let them, if that is well worth what it gives up. Otherwise they keep normal's curves.
//
// In `no-reclose`, relays keep normal's curves without their fast shots. They are made faster only if that saves a fifth of the mean
// time, and the mode then gives up transformer fuses and inrush.
//
//reference:modes Fast trips
func (d *designer) noReclose(c *change) bool {
	const worthwhile = 0.8
	bare := change{name: plan.NoReclose, kind: c.kind, feeder: c.feeder, shortfall: c.shortfall, renamed: true}
	hasty, plain := bare, bare
	hasty.ordered, plain.ordered = c.ordered.with(brisk), c.ordered.with(careful)
	if d.fastTrip(&hasty) == nil && d.stopsReclosing(&hasty) {
		if s := &hasty.speed; s.longestS <= s.normalS && s.meanS < worthwhile*s.normalMeanS {
			*c = hasty
			return true
		}
	}
	if d.adopt(&plain, d.lockingOut(plain.ordered)) != nil || !d.stopsReclosing(&plain) {
		return false
	}
	*c = plain
	return true
}

// lockingOut takes each recloser that can move to a copy of its normal default that trips once.
func (d *designer) lockingOut(w *world) paths {
	p := d.still()
	for _, post := range w.Posts {
		if r := w.place(post); d.movable(r) && d.normal[r].Recloses() {
			p[r] = append(p[r], d.oneShot(r))
		}
	}
	return p
}

// unsolved is the shortfall of a feeder whose modes cannot be designed at all.
func unsolved(err error) *plan.Shortfall {
	if errors.Is(err, errShared) {
		return &plan.Shortfall{Cause: err.Error(), Remedy: "give all the relays and fuses of that tree the same feeder"}
	}
	return &plan.Shortfall{Cause: err.Error(), Remedy: "correct the grid"}
}

// whyNotFast explains a change that has failed, or has been proven and is no fast trip.
func (p *part) whyNotFast(c *change, failure *proof.Failure) *plan.Shortfall {
	w := c.ordered
	causes, remedies := p.pins(w)
	movable := slices.ContainsFunc(w.Posts, func(post *bounds.Post) bool { return p.movable(w.place(post)) })
	var own plan.Shortfall
	switch {
	case !movable:
		own = plan.Shortfall{Cause: "none of its devices can change group", Remedy: "give it a relay with setting groups, and plan with a scheme other than fixed"}
	case failure != nil:
		own = plan.Shortfall{Cause: "no groups could be proven for it, since " + oneLine(failure), Remedy: failure.Advice}
	default:
		own = c.tooSlow()
	}
	if len(remedies) == 0 {
		remedies = []string{own.Remedy}
	}
	return &plan.Shortfall{Cause: strings.Join(append([]string{own.Cause}, causes...), "; "), Remedy: strings.Join(remedies, "; ")}
}

func oneLine(f *proof.Failure) string {
	text := strings.TrimSpace(f.Relay + " " + f.Problem)
	if f.Fault != "" {
		text += " (" + f.Fault + ")"
	}
	return text
}

// pins explains the relays of a world that cannot change group.
func (p *part) pins(w *world) (causes, remedies []string) {
	for _, pin := range [...]plan.Pin{plan.BlindForLong, plan.OneGroup, plan.FixedSettings} {
		var names []string
		for _, post := range w.Posts {
			if relay := w.relay(post); slices.Contains(pinsOf(relay), pin) && !w.melts(post) {
				names = append(names, relay.Name)
			}
		}
		if len(names) > 0 {
			why := pin.Explain(names...)
			causes, remedies = append(causes, why.Cause), append(remedies, why.Remedy)
		}
	}
	return causes, remedies
}

func (c *change) tooSlow() plan.Shortfall {
	s := &c.speed
	if s.longestS <= plan.AtOnceS {
		return plan.Shortfall{
			Cause:  fmt.Sprintf("normal clears every fault within %g s already, and sees faults as faint", s.normalS),
			Remedy: "none is needed, since normal is as fast",
		}
	}
	name, bar := c.ordered.relay(s.slowest).Name, fmt.Sprintf("over the %.3g s that a fast trip may take here", plan.FastTripLimitS(s.normalS))
	if s.longestS >= s.normalS {
		bar = fmt.Sprintf("no faster than normal's %g s", s.normalS)
	}
	return plan.Shortfall{
		Cause:  fmt.Sprintf("a fault on the lines of %s could take %g s, which is %s", name, s.longestS, bar),
		Remedy: fmt.Sprintf("give the lines of %s a relay that sees their weakest faults, and can trip sooner", name),
	}
}

// judgeForFire is judge for a mode whose name says what it does. A fast trip that is not one becomes no-reclose if it is that.
func (v *verifier) judgeForFire(c *change) []proof.Failure {
	p := v.pathsOf(c)
	if !slices.ContainsFunc(p, func(path []*Group) bool { return len(path) > 1 }) {
		v.doWithout(c)
		return nil
	}
	if failures := v.judge(c); len(failures) > 0 || c.name != plan.NoReclose && c.fast() {
		return failures
	}
	refusal := proof.Failure{Problem: "the mode stops no device from reclosing", Advice: "give it another name", Transfer: study.Normal}
	if c.name != plan.NoReclose {
		c.shortfall = v.whyNotFast(c, nil)
		c.shortfall.Remedy = "give it faster groups, such as plan finds; failing that, " + c.shortfall.Remedy
		refusal.Problem, refusal.Advice = "the mode is no fast trip: "+c.shortfall.Cause, c.shortfall.Remedy
	}
	mayBeRenamed := c.name == plan.FastTrip && !slices.Contains(v.modesOf(c.feeder), plan.NoReclose)
	if !v.stopsReclosing(c) || c.name != plan.NoReclose && !mayBeRenamed {
		return []proof.Failure{refusal}
	}
	// It says that it gives up no more than it has to.
	c.name, c.renamed = plan.NoReclose, c.name == plan.FastTrip
	var failures []proof.Failure
	for _, haste := range [...]haste{careful, brisk} {
		c.ordered = c.ordered.with(haste)
		if failures = v.judgePaths(c, p); len(failures) == 0 {
			return nil
		}
	}
	return append([]proof.Failure{refusal}, failures...)
}

// doWithout refuses a mode for fire in which the table moves no relay.
func (v *verifier) doWithout(c *change) {
	c.refuse(noGroups)
	c.shortfall = &plan.Shortfall{Cause: noGroups, Remedy: "give its relays groups for " + plan.FastTrip}
	if err := v.solve(c); err != nil {
		c.shortfall = unsolved(err)
	} else if causes, remedies := v.pins(c.ordered); len(causes) > 0 {
		c.shortfall.Cause += "; " + strings.Join(causes, "; ")
		c.shortfall.Remedy += "; " + strings.Join(remedies, "; ")
	}
}
