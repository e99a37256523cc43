package zone

import (
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

// What a relay's node has said against a step is logged, since the next leader may never hear that node.

// hazards goes between the log and what the leases know. It has no state of its own.
type hazards struct{ leases *leases }

func (hz hazards) of(r int, kind ledger.HazardKind) ledger.Hazard {
	le := hz.leases
	under := uint64(le.zone.Relays[r].Stamp)
	if kind == ledger.Fence {
		under = uint64(binary.BigEndian.Uint32(le.cfg.Plan[:]))
	}
	return ledger.Hazard{Relay: r, Kind: kind, Under: under}
}

// logged lists those that the next epoch logs. A relay that is out has none, since it is read before it comes back.
func (hz hazards) logged() (all []ledger.Hazard) {
	le := hz.leases
	for r := range le.relays {
		relay := &le.relays[r]
		if le.modes.isOut(r) {
			continue
		}
		if relay.settings == device.OtherSettings {
			all = append(all, hz.of(r, ledger.WrongStamp))
		}
		if relay.fenced {
			all = append(all, hz.of(r, ledger.Fence))
		}
		if (halt{le.modes}).endless(r) {
			kind := ledger.PinnedLease
			if le.known.Distrusted(r) {
				kind = ledger.EndlessLease
			}
			all = append(all, hz.of(r, kind))
		}
	}
	return all
}

// meetHazards takes up the log's, but for those that a change of plan has overtaken.
func (le *leases) meetHazards() {
	for _, h := range le.log.saved.Hazards {
		if h.Relay >= len(le.relays) || le.zone.Relays[h.Relay].IsFuse() || h != (hazards{le}).of(h.Relay, h.Kind) {
			continue
		}
		switch h.Kind {
		case ledger.WrongStamp:
			le.relays[h.Relay].settings = device.OtherSettings
		case ledger.Fence:
			le.relays[h.Relay].fenced = true
		case ledger.EndlessLease:
			le.known.Distrust(h.Relay)
		case ledger.PinnedLease:
			le.known.SetPinned(h.Relay, true)
		}
	}
}
