package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A relay on a metered link is asked seldom while it has no lease and nothing is going on. Its node repeats any news until it is asked.

// meteredPeriod leaves time for a sweep and for a slow link's answer. It is under two of the gaps between a node's knocks.
const meteredPeriod = node.MeteredSilence - 6*time.Second

// mayBeLeft reports whether a relay need only be asked once in that time.
func (le *leases) mayBeLeft(r int) bool {
	relay, assigned := &le.relays[r], le.log.certificate.Groups[r]
	if !relay.metered {
		return false
	}
	onItsDefault := assigned >= le.zone.Relays[r].Default() && relay.report.Group == assigned
	upToDate := relay.report.Epoch >= le.notices.epoch // only an answer shows that a notice was not lost
	zoneAtRest := le.modes.phase == node.Closed && !le.people.anyLocal()
	awaitsAFasterLink := relay.slow && le.leasable(r) // only its answers can show one
	needsNoLease := onItsDefault && (!relay.chained && !awaitsAFasterLink || le.modes.change != nil)
	return needsNoLease && upToDate && zoneAtRest && !relay.lost
}

// ageing reports whether a relay's last reading may be a minute old, because its link is metered or it is quiet.
func (relay *relayState) ageing() bool { return relay.metered || relay.ages }

// longUnasked reports whether its last reading is older than any other relay's could be.
func (relay *relayState) longUnasked(now node.Time) bool {
	return relay.ageing() && now-relay.freshAt > idlePeriod
}

// readMetered asks each such relay for a report.
func (le *leases) readMetered(now node.Time) {
	for r := range le.relays {
		if relay := &le.relays[r]; relay.longUnasked(now) && !relay.Awaited {
			le.readNow(now, r)
		}
	}
}

// IdleAndMetered lists the relays that are being left alone, and owe no answer.
func (l *Leader) IdleAndMetered() (ids []node.ID) {
	for r := range l.leases.relays {
		if relay := &l.leases.relays[r]; l.Granting() && !relay.Awaited && l.leases.mayBeLeft(r) {
			ids = append(ids, relay.ID)
		}
	}
	return ids
}
