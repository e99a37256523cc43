package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
)

// Renewals, their reports and notices are nearly all that a relay's link carries, so they have a brief
// layout too. It has no term, and rounds each time to the safe side. A field can be added at its end.

func (r *Reader) readBrief(body []byte, base link.Base) codec.Value {
	if len(body) == 0 {
		return nil
	}
	v, ok := kind(body[0]).new().(link.Abridger)
	if r.abridged = (link.Abridged{Message: v, Base: base}); !ok || r.scratch.DecodeRecord(body, &r.abridged) != nil {
		return nil
	}
	return v
}

// BriefFields implements link.Abridger, for a grant with no certificate that restores nothing, from a log that knows no relay to be out.
func (m *Grant) BriefFields(c *codec.Codec, base link.Base) {
	kindGrant.fields(c)
	m.Term = base.Term
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Group)
	roundedDown(c, &m.Lease)
	var age time.Duration
	if m.Lease > 0 {
		age = max(0, base.Echo-m.Stamp)
	}
	if roundedUp(c, &age); m.Lease > 0 {
		m.Stamp = base.Echo - age
	}
	codec.Whole(c, &m.Stay)
	codec.Whole(c, &m.From)
	codec.Flags(c, &m.Routine, &m.Fire, &m.Restores)
}

// BriefFields implements link.Abridger, for a report with no pass, stays, choices or doubt.
func (m *RelayReport) BriefFields(c *codec.Codec, base link.Base) {
	kindRelayReport.fields(c)
	m.Term = base.Term
	codec.Whole(c, &m.Answered)
	near(c, &m.Epoch, base.Term)
	codec.Whole(c, &m.Group)
	roundedUp(c, &m.Remaining)
	m.flags(c)
	roundedDown(c, &m.Assured)
	codec.Whole(c, &m.Stay)
	roundedUp(c, &m.Until)
}

// BriefFields implements link.Abridger.
func (m *Notice) BriefFields(c *codec.Codec, base link.Base) {
	kindNotice.fields(c)
	m.Term = base.Term
	near(c, &m.Epoch, base.Term)
	codec.Whole(c, &m.Leader)
	codec.Whole(c, &m.Group)
	codec.Plain(c, &m.Vouchers, agentVoucher)
	codec.Flags(c, &m.Ordered)
}

// near leaves out the high bits that an epoch shares with a term, since both count from one base.
func near(c *codec.Codec, epoch *uint64, term uint64) {
	rest := *epoch ^ term
	codec.Whole(c, &rest)
	*epoch = rest ^ term
}

func roundedDown(c *codec.Codec, d *time.Duration) {
	ms := d.Milliseconds()
	codec.Whole(c, &ms)
	c.Require(ms < 1<<40)
	*d = time.Duration(ms) * time.Millisecond
}

func roundedUp(c *codec.Codec, d *time.Duration) {
	*d += time.Millisecond - 1
	roundedDown(c, d)
}
