// Package switching holds what a leader knows of its relays, and the one rule that decides
// every grant, renewal and permit.
//
// For each relay it keeps the groups that it may be on, and bounds on its deadline. A grant
// widens them before it is sent; only an answer, or the passing of the latest deadline,
// narrows them. Silence proves nothing.
package switching

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// maxUnanswered bounds the grants remembered one by one; older ones are merged.
const maxUnanswered = 8

// Zone is one leader's knowledge, for one term.
type Zone struct{ relays []relay }

// neighbour is the other relay of an ordered pair.
type neighbour struct{ pair, relay int }

// span is a range of groups. One that covers nothing has low above high.
type span struct{ low, high plan.Group }

func (s span) with(o span) span { return span{min(s.low, o.low), max(s.high, o.high)} }

type grant struct {
	number uint64
	groups span
	latest node.Time
}

type relay struct {
	fallback           plan.Group
	lease, stagger     time.Duration
	primaries, backups []neighbour

	// on is the group last confirmed in this term and boot, or Inactive.
	on         plan.Group
	may        span
	unanswered []grant
	// Its deadline lies between earliest and latest.
	earliest, latest node.Time
	// stuck is set if its device cannot be trusted to fall back, and out while it is bypassed.
	stuck, out bool
	// pinned is set while its lease is kept up for a backup's sake. Left alone, it does fall back.
	pinned bool
}

// fallenBack is when a sound device has left its lease.
func (r *relay) fallenBack() node.Time { return r.latest + r.stagger + 1 }

// lapsed reports whether it must have fallen back.
func (r *relay) lapsed(now node.Time) bool { return !r.stuck && now > r.latest+r.stagger }

// lowest is the fastest group that it may be on.
func (r *relay) lowest(now node.Time) plan.Group {
	if r.lapsed(now) {
		return r.fallback
	}
	return r.may.low
}

// highest is the slowest group that it may be on before its deadline.
func (r *relay) highest() plan.Group { return r.may.high }

// New returns the knowledge of a leader elected no later than now. An earlier leader used
// only stamps from before the election, which bounds every lease that it gave.
func New(now node.Time, zone *plan.Zone) *Zone {
	z := &Zone{relays: make([]relay, len(zone.Relays))}
	for i := range z.relays {
		r := &zone.Relays[i]
		z.relays[i] = relay{
			fallback: r.Default(), lease: r.Lease, stagger: node.AtMost(r.Stagger),
			may: span{1, r.Default()}, latest: now + node.AtMost(r.Lease),
		}
	}
	for i := range zone.Pairs {
		if p := &zone.Pairs[i]; p.Ordered {
			z.relays[p.Backup].primaries = append(z.relays[p.Backup].primaries, neighbour{i, p.Primary})
			z.relays[p.Primary].backups = append(z.relays[p.Primary].backups, neighbour{i, p.Backup})
		}
	}
	return z
}

// Deadline returns the bounds on a relay's deadline.
func (z *Zone) Deadline(r int) (earliest, latest node.Time) {
	return z.relays[r].earliest, z.relays[r].latest
}

// OnDefault is when a relay is sure to have no lease, if it is granted none. A pinned one is always granted more.
func (z *Zone) OnDefault(r int) node.Time {
	switch relay := &z.relays[r]; {
	case relay.may.low == relay.fallback:
		return 0
	case relay.stuck || relay.pinned:
		return node.Never
	default:
		return relay.fallenBack()
	}
}

// Only reports whether the relay can be on no other group than g before its deadline.
func (z *Zone) Only(r int, g plan.Group) bool { return z.relays[r].may == span{g, g} }

// Granted notes a grant about to be sent, and the latest deadline that it can give.
func (z *Zone) Granted(now node.Time, r int, number uint64, g plan.Group, latest node.Time) {
	relay := &z.relays[r]
	node.Assert(g != plan.Inactive && g <= relay.fallback, "a grant names a group of the ladder")
	node.Assert(latest <= now+node.AtMost(relay.lease), "no lease is longer than the plan's")
	if u := relay.unanswered; len(u) == maxUnanswered {
		u[1].groups, u[1].latest = u[1].groups.with(u[0].groups), max(u[1].latest, u[0].latest)
		relay.unanswered = slices.Delete(u, 0, 1)
	}
	relay.unanswered = append(relay.unanswered, grant{number, span{g, g}, latest})
	if relay.lapsed(now) {
		// It has fallen back, and a new lease must not bring its old groups back to life.
		relay.may = span{relay.fallback, relay.fallback}
		relay.on = plan.Inactive
	}
	relay.may, relay.latest = relay.may.with(span{g, g}), max(relay.latest, latest)
}

// SetOut says whether a relay is bypassed.
func (z *Zone) SetOut(r int, out bool) { z.relays[r].out = out }

// Distrust notes that a relay's lease may never end.
func (z *Zone) Distrust(r int) { z.relays[r].stuck = true }

// Distrusted reports whether a relay cannot be trusted to fall back.
func (z *Zone) Distrusted(r int) bool { return z.relays[r].stuck }

// SetPinned says whether a relay's lease is kept up for a backup's sake. A reading of its default also ends that.
func (z *Zone) SetPinned(r int, pinned bool) { z.relays[r].pinned = pinned }

// PinLapses is when a pinned relay has fallen back, unless it is renewed.
func (z *Zone) PinLapses(r int) node.Time {
	if relay := &z.relays[r]; relay.pinned {
		return relay.fallenBack()
	}
	return node.Never
}

// Restarted notes a new boot, which no earlier grant can reach.
func (z *Zone) Restarted(r int) { z.relays[r].on, z.relays[r].unanswered = plan.Inactive, nil }

// Answered takes in a relay's newest report, which answers a grant of this term.
func (z *Zone) Answered(r int, report *wire.RelayReport, m *link.Message) {
	relay := &z.relays[r]
	if report.Unsure {
		relay.on = plan.Inactive // to the rule, this is silence
		return
	}
	if assured := min(report.Assured, relay.lease); assured > 0 {
		relay.earliest = max(relay.earliest, m.SentAfter+node.AtLeast(assured))
	}
	latest := m.Arrived + node.AtMost(min(report.Remaining, relay.lease))
	if relay.on != plan.Inactive {
		latest = min(latest, relay.latest) // a late report must not loosen what is known
	}
	relay.on, relay.latest = report.Group, latest
	if report.Local || report.Group > relay.fallback {
		// No lease binds a person or another mode. Its backups make ready for its default, and nothing waits for it.
		relay.on = relay.fallback
	}
	relay.pinned = relay.pinned && relay.on < relay.fallback
	// A node that restarts may forget its doubt.
	relay.may, relay.stuck = span{relay.on, relay.on}, report.WatchdogFailed || relay.stuck && relay.on < relay.fallback
	relay.unanswered = slices.DeleteFunc(relay.unanswered, func(g grant) bool { return g.number <= report.Answered })
	for _, g := range relay.unanswered {
		relay.may, relay.latest = relay.may.with(g.groups), max(relay.latest, g.latest)
	}
}
