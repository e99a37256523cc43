package check

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file checks the certificates that relays put together before their leader does.

// certificate returns a recent certificate, whether a leader or only a relay has held it, or nil.
func (z *zone) certificate(number uint64) *epoch {
	if e := z.epoch(number); e != nil {
		return e
	}
	return z.completed[number]
}

// oneContent compares a certificate with any earlier one of its epoch (P3).
func (z *zone) oneContent(e *epoch) {
	z.part.verdicts[p3].Checked++
	if first := z.certificate(e.number); first != nil && (first.entry != e.entry || !slices.Equal(first.Groups, e.Groups)) {
		z.violate(p3, z.part.now, "epoch %d was certified with two contents, in terms %d and %d", e.number, first.term, e.term)
	}
}

// complete checks that a relay's certificate is a majority's, and that its entry is on their disks.
func (r *relay) complete(rec *history.Record) {
	z, p := r.zone, r.zone.part
	e := z.readEpoch(rec)
	if e == nil {
		return
	}
	z.oneContent(e)
	if z.certificate(e.number) != nil {
		return
	}
	if !z.signed(e) {
		z.violate(p3, p.now, "%s completed epoch %d, which lacks a majority's signatures", r, e.number)
	}
	if z.completed == nil {
		z.completed = map[uint64]*epoch{}
	}
	z.completed[e.number] = e
	r.noteSent(e)
	if e.number > z.forgotten {
		p.require(p2, z, func() string {
			if !z.onDisk(e) {
				return fmt.Sprintf("%s completed epoch %d before a majority had it on disk", r, e.number)
			}
			return ""
		})
	}
}
