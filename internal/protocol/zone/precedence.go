package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// admit judges the open order by the log's precedents, and reports whether it is to be carried out. If not, it has its outcome.
func (d *desk) admit(ask *wire.Ask) bool {
	if ask.Dating == nil {
		return true
	}
	if first, repeated := d.precedents.WithKey(ask.Dating.Key); repeated {
		d.taking.Outcome, d.taking.Noted = wire.Needless, first.Noted
		return false
	}
	if rival := d.precedents.LastRival(d.taking.From, ledger.TopicOf(ask)); rival > ask.Dating.Seen {
		d.taking.Outcome, d.taking.Noted = wire.Overtaken, rival
		return false
	}
	return true
}

// setPrecedent logs the open order. One that changed nothing counts too, since its client is told that it is so.
func (d *desk) setPrecedent(ask *wire.Ask) {
	if ask.Dating == nil || d.taking.Outcome.Refused() {
		return
	}
	p := ledger.Precedent{Topic: ledger.TopicOf(ask), From: d.taking.From, Epoch: d.log.nextEpoch(), Key: ask.Dating.Key, Noted: d.taking.Noted}
	d.precedents, d.newPrecedents = d.precedents.With(p), append(d.newPrecedents, p)
}
