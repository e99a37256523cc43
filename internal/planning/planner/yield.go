package planner

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A large link takes minutes over a weak fault, and a relay that waits for it is blind to its own. Where that leaves
// a feeder no plan, some of its fuses yield: relays wait for them only so long. This file chooses which, and how long.
// The choice does not bear on safety, since the part is then bounded and proven with it.

// waitShares are the waits that are tried, as shares of the primary's limit, the shortest first.
func waitShares() []float64 { return []float64{0.125, 0.25, 0.5, 0.75} }

// waiting returns a part with other waits for its fuses.
func waiting(part *grid.Part, waitS func(fuse *grid.Relay) float64) *grid.Part {
	marked := *part
	for _, index := range part.Relays {
		fuse := &part.Grid.Relays[index]
		if !study.Melts(fuse) || waitS(fuse) == fuse.WaitS {
			continue
		}
		if marked.Grid == part.Grid {
			marked.Grid = new(*part.Grid)
			marked.Grid.Relays = slices.Clone(part.Grid.Relays)
		}
		marked.Grid.Relays[index].WaitS = waitS(fuse)
	}
	return &marked
}

// shorterWait is the one that allows all that either does. A wait of 0 has no end.
func shorterWait(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// withBands returns a part in which the fuses yield as a plan has them, too.
func withBands(part *grid.Part, p *plan.Plan) *grid.Part {
	return waiting(part, func(fuse *grid.Relay) float64 {
		if planned := plannedFor(p, fuse); planned != nil && planned.Band != nil {
			return shorterWait(fuse.WaitS, planned.Band.WaitS)
		}
		return fuse.WaitS
	})
}

// withNeededBands is withBands, but only on the feeders that still have no plan without any.
//
// A plan that keeps settings keeps the bands only of feeders that still have no plan without any. During a rollout, the bands of
// both plans apply.
//
//reference:planning Large fuses
func withNeededBands(part *grid.Part, p *plan.Plan) *grid.Part {
	banded := withBands(part, p)
	if banded.Grid == part.Grid {
		return part
	}
	wide, err := fromWidest(part)
	if err != nil {
		return part // bounding the part gives the same error
	}
	wide.spareFeeders()
	needy := map[int]bool{}
	for _, fuse := range slices.Concat(lineFuses(wide.Part)...) {
		needy[fuse.Feeder] = needy[fuse.Feeder] || study.Yields(fuse)
	}
	return waiting(banded, func(fuse *grid.Relay) float64 {
		if needy[fuse.Feeder] {
			return fuse.WaitS
		}
		return 0
	})
}

// lineFuses lists, for each relay that has any, the fuses with only fuses between them and it.
func lineFuses(part *grid.Part) (lists [][]*grid.Relay) {
	tree, err := part.Tree()
	if err != nil {
		return nil // bounding the part gives the same error
	}
	relays, beyond := part.Grid.Relays, make([][]*grid.Relay, len(tree.Sections))
	for s, section := range slices.Backward(tree.Sections) {
		switch {
		case section.Relay == grid.None:
		case study.Melts(&relays[section.Relay]):
			beyond[section.Parent] = append(append(beyond[section.Parent], beyond[s]...), &relays[section.Relay])
		case len(beyond[s]) > 0:
			lists = append(lists, beyond[s])
		}
	}
	return lists
}

func among(fuses []*grid.Relay) func(*grid.Relay) bool {
	names := map[string]bool{}
	for _, fuse := range fuses {
		names[fuse.Name] = true
	}
	return func(fuse *grid.Relay) bool { return names[fuse.Name] }
}

// yieldingAll returns a part in which every line fuse yields as much as any may.
func yieldingAll(part *grid.Part) *grid.Part {
	isLineFuse := among(slices.Concat(lineFuses(part)...))
	return waiting(part, func(fuse *grid.Relay) float64 {
		if isLineFuse(fuse) {
			return shorterWait(fuse.WaitS, waitShares()[0]*part.Grid.Limits.PrimaryS)
		}
		return fuse.WaitS
	})
}

// narrowing takes back what fuses yield, for as long as a study passes. It does not solve the network again,
// since the study's duties cover those of any narrower band.
type narrowing struct {
	*study.Study
	passes func(*study.Study) bool
}

// fromWidest starts a narrowing from a part's normal topology, with every line fuse yielding.
func fromWidest(part *grid.Part) (narrowing, error) {
	s, err := bounds.Study(yieldingAll(normalOnly(part)))
	return narrowing{s, hasPlan(defaultsOnly(part))}, err
}

func defaultsOnly(part *grid.Part) optimiser.Options {
	return optimiser.Options{FixedOnly: true, Others: modes.Room(part.Grid)}
}

func hasPlan(choices optimiser.Options) func(*study.Study) bool {
	return func(s *study.Study) bool { return attempt(s, choices).err == nil }
}

// spareFeeders takes back all the bands of each feeder that passes without them.
func (n *narrowing) spareFeeders() {
	for _, feeder := range n.Part.Feeders {
		n.try(onFeeder(feeder), 0)
	}
}

// try gives another wait to some of the fuses that yield, and reports whether that stands.
func (n *narrowing) try(is func(*grid.Relay) bool, waitS float64) bool {
	narrower := *n.Study
	narrower.Part = waiting(n.Part, func(fuse *grid.Relay) float64 {
		if study.Yields(fuse) && is(fuse) {
			return waitS
		}
		return fuse.WaitS
	})
	if narrower.Part.Grid != n.Part.Grid && !n.passes(&narrower) {
		return false
	}
	n.Study = &narrower
	return true
}

func onFeeder(feeder int) func(*grid.Relay) bool {
	return func(fuse *grid.Relay) bool { return fuse.Feeder == feeder }
}

// narrow has each relay wait in full for as many of its fuses as it can, the smallest first, and then longer for the rest.
//
// Each relay waits in full for as many of its fuses as it can, from the smallest up. For the rest, a feeder gets the longest wait
// that will do: three quarters, a half, a quarter or an eighth of `primary_s`.
//
//reference:planning Large fuses
func (n *narrowing) narrow() {
	size := func(fuse *grid.Relay) float64 { return fuse.Fixed.Phase.CurveFrom(n.Part.Grid.Limits.PrimaryS) }
	for _, fuses := range lineFuses(n.Part) {
		var sizes []float64
		for _, fuse := range fuses {
			sizes = append(sizes, size(fuse))
		}
		slices.Sort(sizes)
		sizes = slices.Compact(sizes)
		isOwn := among(fuses)
		for good, bad := -1, len(sizes); bad-good > 1; {
			middle := (good + bad) / 2
			stands := n.try(func(fuse *grid.Relay) bool { return isOwn(fuse) && size(fuse) <= sizes[middle] }, 0)
			if stands {
				good = middle
			} else {
				bad = middle
			}
		}
	}
	for _, feeder := range n.Part.Feeders {
		for _, share := range waitShares()[1:] {
			stands := n.try(onFeeder(feeder), share*n.Part.Grid.Limits.PrimaryS)
			if !stands {
				break
			}
		}
	}
}

// on returns the part with the waits that have been reached, and its own transfers.
func (n *narrowing) on(part *grid.Part) *grid.Part {
	marked := *part
	marked.Grid = n.Part.Grid
	return &marked
}

// mayYield says whether a part is refused, and has a line fuse.
func mayYield(part *grid.Part, err error) bool {
	_, refused := errors.AsType[*Refusal](err)
	return refused && len(lineFuses(part)) > 0
}

// findBands takes a part that has been bounded, and refused. It returns the part with the narrowest bands found that give it
// a plan, and a narrowing from the widest on the feeders that need any. If not even those would do, it returns their refusal and no part.
func findBands(part *grid.Part) (narrowest *grid.Part, wide narrowing, refused outcome) {
	choices := defaultsOnly(part)
	wide, _ = fromWidest(part) // its states have been solved before
	refused = attempt(wide.Study, choices)
	refused.err = refused.verdict(wide.Study)
	if refused.err != nil {
		return nil, wide, refused
	}
	if len(part.Feeders) > 1 {
		wide.spareFeeders()
	}
	choices.Hasty = true
	wide.passes = hasPlan(choices)
	narrow := wide
	narrow.narrow()
	return narrow.on(part), wide, outcome{}
}

// orYielding solves a part, and if it is refused, solves it again with fuses that yield.
func orYielding(part *grid.Part, solve func(*grid.Part) outcome) outcome {
	if strict := solve(part); !mayYield(part, strict.err) {
		return strict
	}
	narrowest, wide, refused := findBands(part)
	if narrowest == nil {
		return refused
	}
	if o := solve(narrowest); o.err == nil {
		return o
	}
	return solve(wide.on(part))
}
