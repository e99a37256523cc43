package check

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// fallback is one of a zone's. A starved process says so only when it runs again, so the cause is settled at the end.
type fallback struct {
	relay *relay
	// since is the earliest that the lease can have been granted.
	since, at time.Duration
	failed    bool
	elected   bool
}

// lateness is a Late record.
type lateness struct {
	node     node.ID
	what     string
	from, to time.Duration
}

func (p *part) noteLate(r *history.Record) {
	if role := r.Node.Role(); role == node.RoleRelay || role == node.RoleAgent {
		if z := p.zone(r.Node.Zone()); z != nil {
			z.late = append(z.late, lateness{r.Node, r.Text, r.At - r.Late, r.At})
		}
	}
}

func (r *relay) noteFallback() {
	z, now := r.zone, r.zone.part.now
	since := now - r.Lease - r.Stagger
	z.fallbacks = append(z.fallbacks, fallback{
		relay: r, since: since, at: now, elected: z.elected >= since,
		failed: z.troubled.since(since) || z.gone.since(since) || r.away.since(since) || r.impaired.since(since) || r.local.since(since),
	})
}

// explain gives the first of the causes that the history shows during the lease.
func (z *zone) explain(f fallback) (cause report.FallbackCause, detail string) {
	var worst lateness
	for _, l := range z.late {
		if l.from < f.at && l.to > f.since && l.to-l.from > worst.to-worst.from && (l.node.Role() == node.RoleAgent || l.node.Index() == f.relay.index) {
			worst = l
		}
	}
	switch {
	case f.failed:
		return report.AfterFailure, ""
	case worst.node != 0:
		return report.LateProcess, fmt.Sprintf("%s took %s %v late; the heartbeat is %v, and the lease %v",
			worst.node, worst.what, (worst.to - worst.from).Round(time.Millisecond), f.relay.Timeout, f.relay.Lease)
	case f.elected:
		return report.NewLeader, ""
	case !healthy(z.part.header.Network):
		return report.PoorNetwork, ""
	}
	return report.Unexplained, ""
}

func (z *zone) explainFallbacks() {
	var explained report.Fallbacks
	for _, f := range z.fallbacks {
		cause, detail := z.explain(f)
		explained.Count(cause, 1)
		explained.Listed = append(explained.Listed, report.Fallback{AtS: (f.at - z.part.zero).Seconds(), Zone: z.Name, Relay: f.relay.Name, Cause: cause, Detail: detail})
	}
	z.fallbacks, z.late = nil, nil
	figures.MergeFallbacks(&z.part.figures.Fallbacks, explained)
}
