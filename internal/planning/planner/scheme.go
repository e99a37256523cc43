package planner

import (
	"errors"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Scheme is a way of adapting. The running system is the same for each.
type Scheme string

// The schemes.
const (
	// Leases has permits, and orders fallback by leases. It relies on relays' taking the pulses that they accept.
	Leases Scheme = "leases"
	// Independent has permits, and makes every group compatible with its primaries' defaults, so an early fallback harms nobody.
	Independent Scheme = "independent"
	// Fixed coordinates every group for every state, which leaves the default alone. It has no modes.
	Fixed Scheme = "fixed"
	// Modes leases nothing, and makes every transfer a mode, so it needs no relay to have a heartbeat.
	Modes Scheme = "modes"
	// trust believed each site's last report. Only a plan of an earlier version has it.
	trust Scheme = "trust"
)

// Schemes lists those that a plan can be made by.
func Schemes() []Scheme { return []Scheme{Leases, Independent, Fixed, Modes} }

// inherit takes the running plan's scheme unless another is given. Groups that were made in another way are not kept.
//
// `--keep`, `--after` and `amend` keep the running plan's scheme and its `--every-group`, unless `--scheme` is given. But pairs are
// ordered only if it is: `leases` is followed by `independent`. An earlier version's `trust` is followed only by a scheme that is
// named. A scenario that plans its own grid uses `leases`.
//
//reference:planning Schemes and kept settings
func (options *Options) inherit() error {
	running, was := options.After.Plan, options.After.scheme()
	if was == trust && options.Scheme == "" {
		return errors.New("the running plan's scheme is trust, which is no longer offered; name the new plan's with --scheme")
	}
	cautious := options.Cautious && options.Scheme == ""
	if options.Scheme == "" {
		options.Scheme, options.EveryGroup = was, options.EveryGroup || running.EveryGroup
	}
	recorded := running.Scheme != ""
	options.Afresh = options.Afresh || options.Scheme != was || recorded && options.EveryGroup != running.EveryGroup
	if cautious && was == Leases {
		options.Scheme = Independent
	}
	// An amendment may have left ordered pairs in a plan of any scheme.
	options.After = new(*options.After)
	options.After.unordered = options.Scheme != Leases
	return nil
}

// scheme is the running plan's. Where the plan does not say, it is the safest one that could have made it.
//
// A plan from `verify` or from an earlier version records no scheme. It counts as `trust` if it believes sites that could wait, as
// `leases` if it has an ordered pair, and otherwise as `independent`.
//
//reference:planning Schemes and kept settings
func (r *Running) scheme() Scheme {
	if r.Plan.Scheme != "" {
		return Scheme(r.Plan.Scheme)
	}
	for _, site := range r.Grid.Sites {
		believed := func(planned plan.Site) bool { return planned.Name == site.Name && planned.Control == plan.Report }
		if site.Control != grid.Report && slices.ContainsFunc(r.Plan.Sites, believed) {
			return trust
		}
	}
	if slices.ContainsFunc(r.Plan.Zones, hasOrderedPair) {
		return Leases
	}
	return Independent
}

func hasOrderedPair(zone *plan.Zone) bool {
	return slices.ContainsFunc(zone.Pairs, func(pair plan.Pair) bool { return pair.Ordered })
}

// DoubtOrderedPairs marks the zones that have any as outdated, and counts them. A table does not show whether anybody chose such
// pairs, and earlier releases made them unasked.
//
// A feeder that `verify` proves with ordered pairs raises `ProofOutdated`, unless `--ordered-pairs` accepts them.
//
//reference:planning Schemes and kept settings
func DoubtOrderedPairs(p *plan.Plan) (zones int) {
	for _, zone := range p.Zones {
		if hasOrderedPair(zone) {
			zone.Outdated = true
			zones++
		}
	}
	return zones
}
