package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// After a blackout, only the relays' disks can show that the agents' have lost a hold. So an operator has one store its epoch first.
// Old disks may hear only the spares, and give them the relays. So where there are spares, one of those must store it too.

// witnessRetry is the least time between two requests to the relays, while none answers.
const witnessRetry = 250 * time.Millisecond

// witnesses has the newest epoch that the relays' nodes were asked to store.
type witnesses struct {
	asked uint64
	askAt node.Time
	// kept has the newest that each of them has stored.
	kept map[node.ID]uint64
}

func (w *witnesses) anyKeeps(epoch uint64, among func(node.ID) bool) bool {
	for id, kept := range w.kept {
		if kept >= epoch && among(id) {
			return true
		}
	}
	return false
}

// Keep tells an operator that an epoch is stored, or else asks for that. The operator repeats its question.
// An answer with no term has the operator store the epoch itself.
func (l *Leader) Keep(now node.Time, operator node.ID, epoch uint64) {
	w, st, certified := &l.witnesses, l.leases.stints, l.log.certificate.Epoch
	serving, spares := witnessesInReach(now, l.leases)
	suffices := func(id node.ID) bool { return !st.anyPaired() || w.kept[id.Twin()] >= epoch }
	keptByAny := w.anyKeeps(epoch, func(node.ID) bool { return true })
	switch {
	case epoch > certified: // a later leader has it
	case w.anyKeeps(epoch, suffices):
		l.link.Send(now, operator, &wire.Keep{Term: l.term, Epoch: epoch})
	case len(serving) == 0, keptByAny && len(spares) == 0:
		l.link.Send(now, operator, &wire.Keep{Epoch: epoch})
	case w.asked == 0 || w.anyKeeps(w.asked, suffices) || now >= w.askAt:
		l.deferral.NeedRelays()
		l.lull.stir(now)
		st.callSpares(now) // a spare follows a leader only once it has been called
		w.asked, w.askAt = certified, now+witnessRetry+l.leases.relayTrip
		for _, id := range slices.Concat(serving, spares) {
			l.link.Send(now, id, &wire.Keep{Term: l.term, Epoch: certified})
		}
	}
}

// witnessesInReach lists the nodes that serve their relays and are not silent, and the spares of those likewise.
func witnessesInReach(now node.Time, le *leases) (serving, spares []node.ID) {
	st := le.stints
	for r := range le.relays {
		relay := &le.relays[r]
		if le.zone.Relays[r].IsFuse() || relay.Silent(now, le.alarm) {
			continue
		}
		serving = append(serving, relay.ID)
		if twin := relay.ID.Twin(); st.paired(r) && !st.spareOf(r).owesFor(now, peer.LeastSilence, le.link.Patience(twin)) {
			spares = append(spares, twin)
		}
	}
	return serving, spares
}

// hear takes in a message from either node of a relay.
func (w *witnesses) hear(from node.ID, body codec.Value, term uint64) {
	if k, ok := body.(*wire.Keep); ok && k.Term == term && k.Epoch <= w.asked {
		if w.kept == nil {
			w.kept = map[node.ID]uint64{}
		}
		w.kept[from] = max(w.kept[from], k.Epoch)
	}
}
