package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// After a blackout, only the relays' disks can show that the agents' have lost a hold. So an operator has one store its epoch first.

// witnessRetry is the least time between two requests to the relays, while none answers.
const witnessRetry = 250 * time.Millisecond

// witnesses has the newest epoch that the relays were asked to store, and that one has stored.
type witnesses struct {
	asked, kept uint64
	askAt       node.Time
}

// Keep tells an operator that an epoch is stored, or else asks for that. The operator repeats its question.
func (l *Leader) Keep(now node.Time, operator node.ID, epoch uint64) {
	w, certified := &l.witnesses, l.log.certificate.Epoch
	var inReach []node.ID
	for r := range l.leases.relays {
		if relay := &l.leases.relays[r]; !l.zone.Relays[r].IsFuse() && !relay.Silent(now, l.alarm) {
			inReach = append(inReach, relay.ID)
		}
	}
	switch {
	case epoch > certified: // a later leader has it
	case epoch <= w.kept:
		l.link.Send(now, operator, &wire.Keep{Term: l.term, Epoch: epoch})
	case len(inReach) == 0:
		l.link.Send(now, operator, &wire.Keep{Epoch: epoch})
	case w.asked == w.kept || now >= w.askAt:
		l.deferral.NeedRelays()
		w.asked, w.askAt = certified, now+witnessRetry+l.leases.relayTrip
		for _, relay := range inReach {
			l.link.Send(now, relay, &wire.Keep{Term: l.term, Epoch: certified})
		}
	}
}

func (l *Leader) hearWitness(body codec.Value) {
	if k, ok := body.(*wire.Keep); ok && k.Term == l.term && k.Epoch <= l.witnesses.asked {
		l.witnesses.kept = max(l.witnesses.kept, k.Epoch)
	}
}
