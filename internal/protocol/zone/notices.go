package zone

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// notices is the state of a leader's notices.
type notices struct {
	// epoch is the last that went out.
	epoch uint64
	// message is kept here so that sending one costs no allocation.
	message wire.Notice
}

// notify tells each relay that is already on its group of the newest epoch.
func (l *Leader) notify(now node.Time) {
	n := &l.notices
	if n.epoch < l.certificate.Epoch {
		if !l.reached(now, l.pace.NoticesAt()) {
			return
		}
		n.epoch = l.certificate.Epoch
		l.pace.Noticed(now)
	}
	for r := range l.relays {
		if relay := &l.relays[r]; relay.Answered && !relay.lost && relay.told < l.certificate.Epoch &&
			l.only(r, l.certificate.Groups[r]) {
			relay.told = l.certificate.Epoch
			l.proof.Notice(r, &n.message)
			l.link.SendBrief(now, relay.ID, l.term, &n.message)
		}
	}
}
