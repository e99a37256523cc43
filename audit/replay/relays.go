package replay

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// This file checks what relays switch to and when: P3, P5 and the 500 ms of P4.

type relay struct {
	*process
	*spec.Relay
	index, group int
	epoch        uint64
	picked       bool
	// disturbed is when it was last killed, frozen or thawed, or came into service.
	blindUntil, droppedAt, faultedAt, disturbed time.Duration
}

// move is a relay that an epoch sends to another group, because of a change scheduled at a time.
type move struct {
	relay *relay
	epoch uint64
	from  time.Duration
}

const (
	followCalm  = "ms to follow a change, calm zones"
	idleSeconds = "zone-seconds with a relay needlessly on its default"
	followAny   = "ms to follow a change, nothing left out"
)

func (p *part) takeRelay(r *relay, rec *record) bool {
	z := r.zones[0]
	switch rec.K {
	case "adopted":
		p.check("P3 epoch rises", rec.Epoch >= r.epoch, "%s goes from epoch %d to %d", r.name, r.epoch, rec.Epoch)
		r.epoch = rec.Epoch
		p.after(1, func() {
			p.check("P3 certified", z.epochs[rec.Epoch] != nil, "%s holds epoch %d, which nobody certified", r.name, rec.Epoch)
		})
	case "completed":
		return p.takeCertificate(z, rec)
	case "switched":
		p.switchGroup(r, rec)
	case "pickup":
		r.picked = true
		p.pickUp(r, rec.OperateS)
	case "trip":
		p.trip(r)
	case "dropout":
		r.picked, r.droppedAt = false, p.now
	default:
		return false
	}
	if rec.K == "adopted" || rec.K == "switched" {
		p.sweepMoves(z)
	}
	return true
}

func (p *part) switchGroup(r *relay, rec *record) {
	z := r.zones[0]
	if rec.Group != 0 && rec.Group != len(r.Ladder) {
		p.check("P3 epoch rises", rec.Epoch >= r.epoch, "%s holds epoch %d, and switches under %d", r.name, r.epoch, rec.Epoch)
		p.after(1, func() {
			e := z.epochs[rec.Epoch]
			p.check("P3 group named", e != nil && e.signed && int(e.groups[r.index]) == rec.Group, "%s is on group %d, which epoch %d does not certify", r.name, rec.Group, rec.Epoch)
		})
	}
	if r.group != 0 && rec.Group != r.group {
		p.check("P5 pickup", !r.picked && !p.heldUp(r), "%s changes group during a pickup", r.name)
	}
	if since := min(spec.Leaderless(z.outages), r.outage.Since()); since != spec.Never && rec.Group == len(r.Ladder) && r.group != 0 && r.awake {
		p.sheet.Note("s from losing contact to the default", (p.now - since).Seconds())
	}
	if r.group == 0 {
		r.disturbed = p.now + r.SwitchTime
	}
	r.group, r.blindUntil = min(rec.Group, len(r.Ladder)), p.now+r.SwitchTime
	for _, f := range p.faults {
		if w := f.witnesses[r]; w != nil {
			f.judged = false
			p.quicken(w)
		}
	}
	z.touch()
}

func (p *part) expectMoves(z *zone, c *certificate, before *epoch, cause report) {
	for i, r := range z.relays {
		if p.begun && cause.at > 0 && len(before.groups) == len(c.Groups) && i < len(c.Groups) && c.Groups[i] != int(before.groups[i]) && r.Dwell == 0 && r.Budget == 0 {
			z.moves = append(z.moves, move{r, c.Epoch, cause.at})
		}
	}
	p.sweepMoves(z) // across machines this comes late, and a relay may have moved already
}

// sweepMoves ends each move once the relay is on the group of that epoch or a later one.
// One that is given up on, or is already late when the history ends, took for ever.
func (p *part) sweepMoves(z *zone) {
	z.moves = slices.DeleteFunc(z.moves, func(m move) bool {
		r, tookMS := m.relay, 1000*(p.now-m.from).Seconds()
		if e := z.epochs[r.epoch]; e == nil || !e.signed || r.epoch < m.epoch || int(e.groups[r.index]) != r.group {
			if age := p.now - m.from; age < 2*spec.Release && (!p.ended || age <= spec.Follow) {
				return false
			}
			tookMS = math.Inf(1)
		}
		p.sheet.Note(followAny, tookMS)
		if p.calm(z, m.from-spec.Fallback) && z.faultAt < m.from-p.lag {
			p.sheet.Note(followCalm, tookMS)
		}
		return true
	})
}

// noteIdle counts a second in which a relay of a calm zone is on its default and need not be.
func (p *part) noteIdle(z *zone) {
	for _, r := range z.relays {
		if p.begun && p.calm(z, p.now-spec.Fallback) && r.awake && r.group == len(r.Ladder) && r.group > 1 && !p.mixed() {
			r.group--
			idle := z.Conflict(p) == ""
			if r.group++; idle {
				p.sheet.Note(idleSeconds, 1)
				return
			}
		}
	}
}

// Conclude makes the checks that need every stream.
func Conclude(sheet *verdict.Sheet) {
	adapted, idle := sheet.Score("P3 group named").Made > 0, len(sheet.Samples(idleSeconds))
	sheet.Check("adapts", adapted || idle < 10, "no relay ever left its default, in %d zone-seconds in which one could", idle)
	if all := sheet.Samples(followCalm); len(all) >= 100 {
		p99 := all[len(all)*99/100]
		sheet.Check("P4 500 ms", p99 <= 1000*spec.Follow.Seconds(), "the 99th percentile of %d moves in calm zones is %.0f ms", len(all), p99)
	}
}
