package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file judges the hold that a zone places itself while too few nodes have confirmed its agents' disks.
//
// Only a simulation has standbys. No API is a witness there, and no supervisor releases this hold.
// So nothing but an answer from both nodes of every relay that has two may spare the zone the hold, or end it.

// unconfirmedLog is that hold's subject.
var unconfirmedLog = node.Operator(0)

// confirmation follows what the hold rests on.
type confirmation struct {
	// allDown holds while none of the zone's agents has a process.
	allDown spell
	// askedAt is when the leader that placed the hold was elected. It asks every node afresh.
	askedAt time.Duration
	// lostLogs is holds.lost as of the epoch before.
	lostLogs int
}

// judgeConfirmation takes the newest epoch, before its holds are logged. It requires the hold after all agents have been down,
// and lets it end, only as the paired nodes can have answered.
func (z *zone) judgeConfirmation(e *epoch) {
	c, p := &z.confirmation, z.part
	wasHeld, sameLog := slices.Contains(z.holds.logged, unconfirmedLog), c.lostLogs == z.holds.lost && len(z.epochs) > 1
	c.lostLogs = z.holds.lost
	if e.Unconfirmed && !wasHeld {
		c.askedAt = z.elected
		if e.term < z.term {
			c.askedAt = z.electedBefore
		}
	}
	// An agent that knows of no standby waits for none.
	if e.Unconfirmed || !sameLog || p.header.Unaware {
		return
	}
	if wasHeld {
		p.verdicts[invariants].Checked++
		if id := z.unheardSince(c.askedAt - p.transit); id != 0 {
			z.violate(invariants, p.now, "Unconfirmed: the hold for the zone's disks ended, though %s had been out of reach since it was placed", id)
		}
	} else if c.allDown.since(z.epochs[len(z.epochs)-2].at) {
		p.verdicts[invariants].Checked++
		if id := z.unheardSince(c.allDown.edge); id != 0 {
			z.violate(invariants, p.now, "Unconfirmed: the zone started from its disks with no hold, though %s had been out of reach since", id)
		}
	}
}

// pairedNodes lists both nodes of each of the zone's relays that has two.
func (z *zone) pairedNodes() (sides []*side) {
	for _, pr := range z.part.pairList {
		if pr.relay.zone == z {
			sides = append(sides, &pr.sides[0], &pr.sides[1])
		}
	}
	return sides
}

// unheardSince returns a paired node that has been dead, frozen or cut off ever since a moment, or 0.
func (z *zone) unheardSince(moment time.Duration) node.ID {
	for _, s := range z.pairedNodes() {
		if s.lost.on && s.lost.edge <= moment {
			return s.id
		}
	}
	return 0
}

// judgeUnconfirming requires that the zone has standbys, and that most of its agents have had to recover since the epoch before.
func (z *zone) judgeUnconfirming() {
	p, recovered := z.part, 0
	for i := range z.agents {
		if a := &z.agents[i]; len(z.epochs) < 2 || a.recovering || a.recoveredAt >= z.epochs[len(z.epochs)-2].at-p.slack {
			recovered++
		}
	}
	p.verdicts[invariants].Checked++
	if len(z.pairedNodes()) == 0 || recovered < node.Majority(z.Agents) {
		z.violate(invariants, p.now, "Needless: the zone held itself for its disks, though it has no standbys, or only %d agents had restarted", recovered)
	}
}

// judgeConfirming requires that the hold ends once every node runs and is in reach.
func (z *zone) judgeConfirming() {
	h, p := &z.holds, z.part
	if !slices.Contains(h.logged, unconfirmedLog) || !z.overdue(h.loggedAt[unconfirmedLog]) {
		return
	}
	if !slices.ContainsFunc(z.pairedNodes(), func(s *side) bool { return s.lost.since(p.now - Patience) }) {
		z.violate(invariants, p.now, "Stuck: the zone was still held for its disks, though both nodes of each relay were in reach")
		h.loggedAt[unconfirmedLog] = p.now
	}
}
