package check

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file judges the hold that a zone places itself while too few nodes have confirmed its agents' disks.

// unconfirmedLog is that hold's subject.
var unconfirmedLog = node.Operator(0)

// judgeUnconfirming requires that the zone has standbys, and that most of its agents have had to recover since the epoch before.
func (z *zone) judgeUnconfirming() {
	p, recovered := z.part, 0
	for i := range z.agents {
		if a := &z.agents[i]; len(z.epochs) < 2 || a.recovering || a.recoveredAt >= z.epochs[len(z.epochs)-2].at-p.slack {
			recovered++
		}
	}
	p.verdicts[invariants].Checked++
	hasStandbys := slices.ContainsFunc(p.pairList, func(pr *pair) bool { return pr.relay.zone == z })
	if !hasStandbys || recovered < node.Majority(z.Agents) {
		z.violate(invariants, p.now, "Needless: the zone held itself for its disks, though it has no standbys, or only %d agents had restarted", recovered)
	}
}

// judgeConfirming requires that the hold ends once every node runs and is in reach.
func (z *zone) judgeConfirming() {
	h, p := &z.holds, z.part
	if !slices.Contains(h.logged, unconfirmedLog) || !z.overdue(h.loggedAt[unconfirmedLog]) {
		return
	}
	if !slices.ContainsFunc(p.pairList, func(pr *pair) bool {
		return pr.relay.zone == z && (pr.sides[0].lost.since(p.now-Patience) || pr.sides[1].lost.since(p.now-Patience))
	}) {
		z.violate(invariants, p.now, "Stuck: the zone was still held for its disks, though both nodes of each relay were in reach")
		h.loggedAt[unconfirmedLog] = p.now
	}
}
