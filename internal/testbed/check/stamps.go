package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges what a zone does while one of its relays shows another plan's stamp.

const wrongSettings = "wrong_settings"

const (
	// readingOutlived is how long after a reading a selection may leave, besides the write bound.
	readingOutlived = 2 * time.Second
	// leasesEnded allows for the slowest reading of a relay that tells of no change, a round of renewals, and then a lease.
	leasesEnded = 3 * plan.LongestLease
	// stampLogged allows for that reading, and an epoch.
	stampLogged = plan.LongestLease + 2*time.Second
)

// judgeStamp requires that no group is selected in a relay that shows the wrong stamp.
func (r *relay) judgeStamp(rec *history.Record) {
	p := r.zone.part
	for _, f := range p.failures {
		if f.Kind != wrongSettings || !slices.Contains(f.Nodes, rec.Node) || r.miswritten.since(f.since) {
			continue
		}
		p.verdicts[invariants].Checked++
		if rec.Cause == node.CauseGrant && p.now > f.since+readingOutlived+2*r.WriteBound {
			r.zone.violate(invariants, p.now, "%s was put on group %d, though it showed another plan's stamp", r, rec.Group)
		}
	}
}

// watchStamps takes in any failure. As a wrong stamp ends, it requires that its zone has given up its leases, unless another
// may have hidden it. Once it has been read, no silence or election can.
func (p *part) watchStamps(f failure, count int) {
	if f.Kind != wrongSettings {
		p.otherFailures += count
		onlySilences := slices.Contains([]string{"kill", "pause", "partition"}, f.Kind)
		for i := range p.failures {
			shown := &p.failures[i]
			shown.hidden = shown.hidden || !onlySilences || f.since < shown.since+stampLogged
		}
		return
	}
	if count > 0 {
		p.failures[len(p.failures)-1].hidden = p.otherFailures > 0
	}
	if count > 0 || p.now-f.since < leasesEnded || f.hidden || !healthy(p.header.Network) {
		return
	}
	for _, id := range f.Nodes {
		if wrong := p.relay(id); wrong != nil {
			wrong.judgeLeasesBeside()
		}
	}
}

func (r *relay) judgeLeasesBeside() {
	z, p := r.zone, r.zone.part
	p.verdicts[invariants].Checked++
	for i := range z.relays {
		if other := &z.relays[i]; other.leased() {
			z.violate(invariants, p.now, "%s was still leased, though %s showed another plan's stamp", other, r)
		}
	}
}
