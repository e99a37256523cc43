package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A relay that needs no lease and has nothing to do is not polled while its node's process vouches for its last report.
// That only shows how recently the relay was on its group. It answers no grant, narrows nothing that the relay may be on,
// and gives no clock stamp. Once the pledge ends or the process falls silent, the relay is asked at once.

const (
	// restingPeriod is how often it is asked all the same, to try its own link.
	restingPeriod = 15 * time.Second
	// vouchedEvery is how often its process is to be heard.
	vouchedEvery = time.Second
)

// Rests keeps the leader's bonds with its relays' nodes.
type Rests struct {
	*tenure
	log    *log
	modes  *modes
	people *people
	leases *leases
	stays  *stays

	member *beat.Member
	at     []rest
}

// rest is the bond with one boot of a relay's node.
type rest struct {
	bond beat.Bond
	boot uint64
	// able is as in its last full report. spared is set while it is not being polled.
	able, spared bool
	// Its pledge is that the relay is still in this stay, as of a reading that is no older than within.
	stay   uint64
	within time.Duration
}

// Join lets the leader's process hear the relays' for it. Call it before the first step.
func (rs *Rests) Join(member *beat.Member) { rs.member = member }

// suits reports whether a relay has nothing to be asked for.
func (rs *Rests) suits(r int) bool {
	le := rs.leases
	relay, assigned := &le.relays[r], rs.log.certificate.Groups[r]
	if !rs.at[r].able || relay.metered || relay.lost {
		return false
	}
	onItsDefault := assigned >= rs.zone.Relays[r].Default() && relay.report.Group == assigned
	upToDate := relay.report.Epoch >= le.notices.epoch // only an answer shows that a notice was not lost
	sound := !relay.report.Unvouched && relay.idle && !relay.report.Busy && !relay.report.Holding
	zoneAtRest := rs.modes.phase == node.Closed && !rs.people.anyLocal()
	return onItsDefault && upToDate && sound && zoneAtRest && (rs.modes.change != nil || !le.leasable(r))
}

func (at *rest) isVouchedFor() bool { return at.bond.Watch.Vouched() && at.bond.IsReliedOn() }

// sweep decides whether a relay is spared its polls until the next sweep. One that suits, but is not, needs a poll to get a pledge.
func (rs *Rests) sweep(now node.Time, r int) (suits, due bool) {
	at := &rs.at[r]
	rs.hearBeat(now, r)
	suits = rs.suits(r)
	at.spared = suits && at.isVouchedFor()
	return suits, !at.spared || now >= rs.leases.relays[r].sent+restingPeriod
}

// lapsed reports, once, that a relay which was spared its polls is no longer vouched for.
func (rs *Rests) lapsed(r int) bool {
	at := &rs.at[r]
	lapsed := at.spared && !at.bond.Watch.Vouched()
	at.spared = at.spared && !lapsed
	return lapsed
}

// word is what a relay's next grant is to say of the bond, if anything.
func (rs *Rests) word(r int) *beat.Word {
	at := &rs.at[r]
	if rs.member == nil || !rs.suits(r) || at.isVouchedFor() {
		return nil
	}
	// The leader pledges that it still counts on this node, which then keeps its line to a relay that has a standby.
	relay := &rs.leases.relays[r]
	serving := relay.ID
	return new(at.bond.Tell(rs.member, serving, beat.Claim{Holds: func() bool { return relay.ID == serving && !relay.lost }}))
}

// hear takes in a relay's message, before its stays are.
func (rs *Rests) hear(m *link.Message, body codec.Value) {
	r := m.From.Index()
	if m.From.Zone() != rs.zone.Index || r >= len(rs.at) {
		return
	}
	at := &rs.at[r]
	rs.hearBeat(m.Arrived, r)
	if m.Boot != at.boot {
		at.bond.End()
		at.boot, at.able = m.Boot, false
	}
	report, ok := body.(*wire.RelayReport)
	if !ok || report.Term != rs.term {
		return
	}
	if meantBrief := m.Brief || report.Stay != 0; meantBrief { // after a long silence the link sends such a one in full
		return
	}
	at.able = report.MayRest || (at.able && !m.Newest) // an overtaken report may be the only full one
	if m.Newest && report.Rest != nil && len(report.Stays) > 0 {
		before := at.bond.Watch
		at.bond.Hear(rs.member, m, *report.Rest, vouchedEvery)
		if at.bond.Watch != before {
			at.stay, at.within = report.Stays[len(report.Stays)-1].Number, report.Within
		}
	}
}

// hearBeat takes in what a relay's process has said of it.
func (rs *Rests) hearBeat(now node.Time, r int) {
	at := &rs.at[r]
	if stood := at.bond.Watch.Stood(now); stood != 0 {
		rs.stays.extend(r, at.boot, at.stay, stood-node.AtMost(at.within))
	}
}

// End withdraws the leader's pledges, once its term is over.
func (rs *Rests) End() {
	for r := range rs.at {
		rs.at[r].bond.End()
	}
}

// HearBeats brings Leader.Heard up to date with what the relays' processes have said.
func (rs *Rests) HearBeats(now node.Time) {
	for r := range rs.at {
		rs.hearBeat(now, r)
	}
}

// Rests returns the leader's.
func (l *Leader) Rests() *Rests { return l.rests }
